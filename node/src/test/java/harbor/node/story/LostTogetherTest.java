package harbor.node.story;

import static harbor.room.Refused.Reason.CATCHING_UP;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.replication.Siblings;
import harbor.node.store.MemoryStore;
import harbor.node.story.TwoHalls.Act;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that lacks the same events cannot make a loss good. Only the east hall has them. */
class LostTogetherTest {
  private static final int MINUTE = 60_000;

  private final TwoHalls story = new TwoHalls(1, false);
  private final Map<Peer, MemoryStore> backups = new HashMap<>();

  @BeforeEach
  void backUp() {
    story.olgaJoins(story.north);
    story.settle();
    for (Peer each : story.servers) backups.put(each, each.disk.copy());
  }

  @Test
  void twoRestoredHomeServersWaitForTheGateway() {
    talkInTheEast();

    restore(story.north);
    restore(story.south);

    expectToWait(story.north, story.south);
  }

  @Test
  void aRestoredHomeServerWaitsBesideOneThatWasOnlyOff() {
    story.lines.cutOff(story.west);
    story.lines.cutOff(story.south);
    story.south.switchOff();
    story.liven(story.east, 20);
    story.venue.pass(MINUTE);
    story.lines.mend();
    story.lines.cutOff(story.east);

    restore(story.north);
    story.lines.restart(story.south, story.south::reboot);

    expectToWait(story.north);
  }

  @Test
  void anEmptiedGatewayWaitsBesideRestoredHomeServers() {
    talkInTheEast();

    restore(story.north);
    restore(story.south);
    story.lines.restart(story.west, () -> story.west.restartWith(new MemoryStore()));

    expectToWait(story.west);
  }

  @Test
  void aNewGatewayWaitsBesideRestoredHomeServers() {
    talkInTheEast();
    restore(story.north);
    restore(story.south);

    Peer spare = story.venue.spare();
    story.lines.connect(spare, story.north);

    story.venue.pass(5 * MINUTE);
    assertThat(spare.replica().status().catchingUp()).isTrue();
    story.lines.mend();
    story.venue.within(MINUTE, () -> !spare.replica().status().catchingUp());
  }

  @Test
  void aHomeServerThatKeptRunningMakesTheLossGoodThoughAHallIsCutOff() {
    talkInTheEast();

    putBackItsStore(story.north);

    story.venue.within(30_000, () -> !story.north.replica().status().catchingUp());
    assertThat(story.made).allMatch(story.north::holds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotAfterARestoreOrAReboot(boolean isRestored) {
    talkInTheEast();
    Peer north = story.north;

    if (isRestored) restore(north);
    else
      story.lines.restart(north, () -> north.restartWith(backups.getOrDefault(north, north.disk)));

    story.venue.pass(5 * MINUTE);
    assertThat(story.made).allMatch(north::holds);
    assertThat(north.replica().status().catchingUp()).isTrue();
    story.lines.mend();
    story.venue.within(MINUTE, () -> !north.replica().status().catchingUp());
  }

  @Test
  void homeServersThatAreOnlyRestartedTogetherVouchForEachOtherAfterwards() {
    talkInTheEast();
    for (Peer home : List.of(story.north, story.south)) story.lines.restart(home, home::reboot);
    story.venue.pass(30_000);

    putBackItsStore(story.north);

    story.venue.within(30_000, () -> !story.north.replica().status().catchingUp());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHomeServerThatRanOnWhileCutOffMakesNoLossGood(boolean keepsItsMarks) {
    talkWhileTheSouthIsCutOff();
    story.lines.mend();
    story.lines.cutOff(story.east);

    if (keepsItsMarks) putBackItsStore(story.north);
    else restore(story.north);

    expectToWait(story.north);
  }

  @Test
  void norAGatewaysLoss() {
    talkWhileTheSouthIsCutOff();
    story.lines.mend();
    List.of(story.south, story.east, story.west)
        .forEach(each -> story.lines.cut(story.north, each));

    putBackItsStore(story.east);

    expectToWait(story.east);
  }

  @Test
  void allGatewaysTogetherDoNotStandForAHomeServerThatIsOutOfReach() {
    List.of(story.east, story.west).forEach(story.lines::cutOff);
    story.liven(story.north, 20);
    story.venue.awaitAgreement(story.north, story.south);
    story.lines.mend();
    List.of(story.north, story.east, story.west)
        .forEach(each -> story.lines.cut(story.south, each));

    putBackItsStore(story.north);

    expectToWait(story.north);
  }

  private void talkWhileTheSouthIsCutOff() {
    story.lines.cutOff(story.west);
    story.lines.cutOff(story.south);
    story.liven(story.east, 20);
    story.venue.awaitAgreement(story.east, story.north);
  }

  /** Its marks stay, and say where its log had ended. */
  private void putBackItsStore(Peer server) {
    story.lines.restart(
        server, () -> server.restartProcessWith(backups.getOrDefault(server, server.disk)));
  }

  /** Both home servers get it, and the hall is then cut off. */
  private void talkInTheEast() {
    story.lines.cutOff(story.west);
    story.liven(story.east, 20);
    story.venue.awaitAgreement(story.east, story.north, story.south);
    story.lines.mend();
    story.lines.cutOff(story.east);
  }

  private void restore(Peer home) {
    story.lines.restart(home, () -> home.restore(backups.getOrDefault(home, home.disk)));
  }

  private void expectToWait(Peer... servers) {
    story.venue.pass(5 * MINUTE);
    for (Peer each : servers) {
      assertThat(story.made).noneMatch(each::holds);
      assertThat(each.replica().status().catchingUp()).as("%s is catching up", each).isTrue();
      assertThat(story.attempt(each, Act.CLOSING).refusals).containsExactly(CATCHING_UP);
      assertThat(each.replica().siblings().state()).isEqualTo(Siblings.State.SERVING);
    }

    story.lines.mend();

    for (Peer each : servers) {
      story.venue.within(MINUTE, () -> !each.replica().status().catchingUp());
      assertThat(story.made).allMatch(each::holds);
    }
  }
}
