package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.erasure.Eraser;
import harbor.node.media.BlobStore;
import harbor.node.media.Media.Standing;
import harbor.node.media.RestoredFiles;
import harbor.room.Action;
import harbor.room.event.BlobId;
import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.Revocation.Reason;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file goes with its message, and comes back only with that. */
class FileErasureTest extends FileStory {
  private Peer home;
  private Peer hall;
  private byte[] blob;
  private RoomEvent message;
  private Path backup;

  @BeforeEach
  void bothServersAndABackupHaveAFile() throws IOException {
    home = home("home");
    hall = dialling(open(conference.gateway("hall")), home);
    hall.act(new Action.Join());
    blob = draw(10_000);
    message = sendHome(hall, blob);
    backup = Files.createDirectory(folder.resolve("backup"));
    backUp(home, backup);
    eraseAfter(1_000, home);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasedFileIsNotFetchedFromANodeThatKnowsOfNoDeletion(boolean restarts) {
    Peer stranger = dialling(open(conference.bystander("stranger")), home);
    millisToFetch(stranger, blob, false);
    stranger.disk.setFull(true);
    deleteBy(hall);
    if (restarts) kill(home);
    conference.pass(60_000);

    requireInVain(home, () -> tap(home, blob));

    assertThat(standingAt(home)).isEqualTo(Standing.REMOVED);
  }

  @Test
  void aDeletedFileIsNotGivenToANodeThatHasOnlyEverHadTheStub() {
    deleteBy(hall);
    Peer late = dialling(open(conference.gateway("late")), home);

    requireInVain(late, () -> tap(late, blob));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupBringsNoFileBackAfterItsErasureOrTheEventsEnd(boolean ends) throws IOException {
    deleteBy(hall);
    if (ends) home.publish(conference.end());
    conference.pass(30_000);
    kill(home);

    RestoredFiles.handOver(backup, folderOf(home));

    requireInVain(home, () -> {});
    assertThat(folderOf(home).resolve("restored")).isEmptyDirectory();
    assertThat(standingAt(home)).isEqualTo(Standing.REMOVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatHasOnlyEverHadTheStubTakesNoFileFromOneThatKnowsOfNoDeletion(boolean isNeighbour) {
    Peer stranger = holderThatHearsNoMore();
    lines.get(1).cut();
    deleteBy(hall);
    kill(home);
    Peer late = dialling(open(conference.gateway("late")), home);

    dialling(stranger, isNeighbour ? late : home);

    assertThat(standingAt(late)).isEqualTo(Standing.IN_USE);
    requireInVain(late, () -> tap(late, blob));
    assertThat(standingAt(late)).isEqualTo(Standing.REMOVED);
  }

  @Test
  void norDoesOneThatCameWhileThatHolderWasInReach() {
    holderThatHearsNoMore();
    deleteBy(hall);

    Peer late = dialling(open(conference.gateway("late")), home);

    requireInVain(late, () -> tap(late, blob));
  }

  @Test
  void norDoesAPhoneThatRestartedBeforeTheErasureAndReachesNoServer() {
    Peer stranger = holderThatHearsNoMore();
    lines.get(1).cut();
    Peer ben = dialling(open(conference.member("ben")), home);
    deleteBy(hall);
    conference.within(60_000, () -> standingAt(ben) == Standing.REMOVED);
    conference.pass(1_000);
    kill(ben);
    lines.get(2).cut();
    eraseAfter(0, ben);

    conference.air.hall(ben, stranger);
    conference.pass(60_000);

    requireInVain(ben, () -> tap(ben, blob));
  }

  /** No node can obey an order that has not reached it, and a stub does not name its file. */
  @Test
  void withNoServerThatEverHadTheMessageAnErasedFileIsCachedForADay() {
    Peer stranger = holderThatHearsNoMore();
    lines.get(1).cut();
    deleteBy(hall);
    Peer late = dialling(open(conference.gateway("late")), home);
    conference.within(60_000, () -> late.holds(message));
    lines.get(2).cut();
    dialling(stranger, late);

    millisToFetch(late, blob, false);

    assertThat(standingAt(late)).isEqualTo(Standing.IN_USE);
    conference.pass(25 * 3_600_000L);
    assertThat(filesOf(late)).isEmpty();
  }

  @Test
  void aServerGivesNobodyFromMemoryWhatItHasErased() {
    dialling(open(conference.bystander("earlier")), home);
    lines.get(1).cut();
    deleteBy(hall);

    Peer late = dialling(open(conference.gateway("late")), home);

    assertThat(requireNonNull(late.replica().history().placed(message.id())).event().isStub())
        .isTrue();
  }

  private Peer holderThatHearsNoMore() {
    Peer stranger = dialling(open(conference.bystander("stranger")), home);
    millisToFetch(stranger, blob, false);
    stranger.disk.setFull(true);
    return stranger;
  }

  @Test
  void aFileFollowsItsTextBack() {
    undoAThiefsDeletion();

    conference.within(120_000, () -> keeps(home, message));
    assertThat(standingAt(home)).isEqualTo(Standing.IN_USE);
  }

  @Test
  void aBackupsFileWaitsForItsTextIfTheDeletionWasUndone() throws IOException {
    lines.get(0).cut();
    undoAThiefsDeletion();
    RestoredFiles.handOver(backup, folderOf(home));
    conference.pass(120_000);

    home.publish(message);

    conference.within(10_000, () -> keeps(home, message));
    assertThat(BlobStore.pinsIn(folderOf(home).resolve("restored"))).isEmpty();
  }

  @Test
  void aFileThatWasForwardedOutlastsItsFirstMessageAlsoOnAPhoneThatRestarts() {
    Peer ben = dialling(open(conference.member("ben")), home);
    eraseAfter(1_000, ben);
    deleteBy(hall);
    conference.within(60_000, () -> standingAt(ben) == Standing.REMOVED);

    RoomEvent forward = sendHome(hall, blob);
    conference.within(60_000, () -> ben.shows(forward));
    kill(ben);

    assertThat(standingAt(ben)).isNotEqualTo(Standing.REMOVED);
    millisToFetch(ben, blob, false);
  }

  @ParameterizedTest(name = "the first is deleted {0} the restart")
  @ValueSource(strings = {"before", "after"})
  void aFileThatWasForwardedBeforeARestartIsNeverCalledDeleted(String when) {
    Peer ben = dialling(open(conference.member("ben")), home);
    RoomEvent forward = sendHome(hall, blob);
    conference.within(60_000, () -> ben.shows(forward));
    if (when.equals("after")) kill(ben);
    Event deletion = hall.act(new Action.Redact(message.id()));
    conference.within(60_000, () -> ben.holds(deletion));
    if (when.equals("before")) kill(ben);

    assertThat(standingAt(ben)).isEqualTo(Standing.IN_USE);
    millisToFetch(ben, blob, false);
  }

  @Test
  void aServerThatIsStillReadingItsHistoryNeitherServesADeletedFileNorCallsItDeleted() {
    eraseAfter(Eraser.USUAL_DELAY_MILLIS, home);
    for (int i = 0; i < 50; i++) Passerby.chatter(conference).forEach(home::publish);
    Event deletion = hall.act(new Action.Redact(message.id()));
    conference.within(60_000, () -> home.holds(deletion));

    assertThat(standingsWhileStarting()).containsExactly(Standing.IN_DOUBT, Standing.REMOVED);
  }

  private Set<Standing> standingsWhileStarting() {
    kill(home);
    Set<Standing> seen = new LinkedHashSet<>();
    for (int i = 0; i < 50; i++) {
      conference.pass(10);
      var unused = of(home).standingOf(BlobId.of(blob), 0).thenAccept(seen::add);
    }
    return seen;
  }

  private void deleteBy(Peer peer) {
    peer.act(new Action.Redact(message.id()));
    conference.within(60_000, () -> filesOf(home).isEmpty());
  }

  private void undoAThiefsDeletion() {
    Peer thief = dialling(new Peer(conference, conference.enrol("olga", Role.ORGANISER)), home);
    thief.act(new Action.Join());
    conference.within(60_000, () -> thief.shows(message));
    deleteBy(thief);
    thief.switchOff();
    home.publish(conference.revoke(thief.device.user(), Reason.STOLEN, Cut.KEEPS_NOTHING));
  }

  private void requireInVain(Peer node, Runnable attempt) {
    for (int second = 0; second < 40; second++) {
      attempt.run();
      conference.pass(1_000);
      assertThat(filesOf(node)).isEmpty();
    }
  }

  private Standing standingAt(Peer node) {
    CompletableFuture<Standing> standing = of(node).standingOf(BlobId.of(blob), 900);
    conference.within(1_000, standing::isDone);
    return standing.join();
  }
}
