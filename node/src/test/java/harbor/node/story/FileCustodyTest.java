package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.Listener;
import harbor.node.delivery.UndeliveredCounts;
import harbor.node.media.BlobStore;
import harbor.node.media.BlobStore.Reservation;
import harbor.node.media.RestoredFiles;
import harbor.node.store.Delivery;
import harbor.room.Action;
import harbor.room.event.BlobId;
import harbor.room.event.Cut;
import harbor.room.event.EventId;
import harbor.room.event.Revocation.Reason;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A confirmed file stays where it was sent, and ends at every home server, whatever fails. */
class FileCustodyTest extends FileStory {
  private static final long MEGABYTE = 1 << 20;
  private static final long DAY_AND_MORE_MILLIS = 25 * 3_600_000L;

  /**
   * @param keepers all that have ever kept it
   */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Sent(Peer origin, RoomEvent message, byte[] blob, Set<Peer> keepers) {}

  @Test
  void aKillBetweenAMessageAndItsPinLosesNoFile() {
    Peer ana = open(conference.member("ana"));
    byte[] blob = draw(1_000);
    of(ana).upload(blob, ana.device.user()).join();
    for (int i = 0; i < 600; i++) ana.post("talk " + i);
    stalledWriters.add(ana);
    RoomEvent message = announce(ana, blob);

    ana.skewMillis = DAY_AND_MORE_MILLIS;
    stalledWriters.clear();
    kill(ana);
    of(ana).upload(draw(100), ana.device.user()).join();
    conference.pass(DAY_AND_MORE_MILLIS);

    assertThat(readAt(ana, blob)).isEqualTo(blob);
    assertThat(keeps(ana, message)).isTrue();
  }

  @Test
  void theLastRoomOfAQuotaIsReservedOnceAndItsRepeatSharesIt() throws IOException {
    Peer ana = open(conference.member("ana"));
    UserId user = ana.device.user();
    byte[] large = draw(8_000_000);
    for (int i = 0; i < 12; i++) send(ana, large);
    BlobStore store = of(ana).store;

    assertThat(store.reserve(new Reservation(user, BlobId.of(large), "first"))).isTrue();
    assertThat(store.reserve(new Reservation(user, BlobId.of(large), "first"))).isTrue();
    assertThatThrownBy(() -> store.reserve(new Reservation(user, BlobId.of(large), "second")))
        .isInstanceOf(BlobStore.Full.class);
    assertThat(keeps(ana, announce(ana, large))).isTrue();
  }

  @Test
  void aMessagesMarkWaitsForItsFile() {
    Peer home = home("home");
    Peer ana = dialling(open(conference.member("ana")), home);
    List<Delivery> told = new ArrayList<>();
    diskBytes.put(home, 0L);
    RoomEvent message = send(ana, draw(1_000));
    ana.replica()
        .listen(
            new Listener() {
              @Override
              public void delivered(EventId id, Delivery delivery) {
                if (id.equals(message.id())) told.add(delivery);
              }
            });

    conference.pass(60_000);
    assertThat(home.holds(message)).isTrue();
    assertThat(told).isEmpty();
    assertThat(ana.deliveryOf(message)).isEqualTo(Delivery.ONLY_ON_THIS_DEVICE);
    diskBytes.clear();
    conference.pass(60_000);

    assertThat(told).containsExactly(Delivery.REACHED_HOME);
    assertThat(ana.deliveryOf(message)).isEqualTo(Delivery.REACHED_HOME);
  }

  @Test
  void aMessageCountsAsUnsentOnceAndUntilItsFileHasLeftOrIsDeleted() {
    Peer home = home("home");
    Peer ana = dialling(open(conference.member("ana")), home);
    diskBytes.put(home, 0L);
    send(ana, draw(1_000));
    RoomEvent mistake = send(ana, draw(1_000));
    assertThat(ana.replica().messagesOnlyHere()).isEqualTo(2);
    ana.act(new Action.Redact(mistake.id()));
    conference.pass(60_000);
    kill(ana);

    assertThat(ana.replica().messagesOnlyHere()).isEqualTo(1);
    assertThat(ana.replica().underway()).isEqualTo(new UndeliveredCounts(1, 1));

    diskBytes.clear();
    conference.within(120_000, () -> ana.replica().messagesOnlyHere() == 0);
    assertThat(ana.replica().underway()).isEqualTo(new UndeliveredCounts(0, 0));
  }

  @Test
  void aWithdrawnMessagesFileDoesNotCountAsUnsent() {
    Peer home = home("home");
    Peer ana = dialling(open(conference.member("ana")), home);
    diskBytes.put(home, 0L);
    send(ana, draw(1_000));
    conference.pass(60_000);
    assertThat(ana.replica().messagesOnlyHere()).isEqualTo(1);

    ana.publish(conference.revoke(ana.device.user(), Reason.STOLEN, Cut.KEEPS_NOTHING));

    assertThat(ana.replica().messagesOnlyHere()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void aFileThatGoesHomeThroughGatewaysIsMarkedSoOnceItIsThere(int gateways, boolean restart) {
    Peer home = home("home");
    List<Peer> chain = new ArrayList<>(List.of(home));
    for (int i = 0; i < gateways; i++)
      chain.add(dialling(open(conference.gateway("hall" + i)), chain.get(i)));
    Peer ana = dialling(open(conference.member("ana")), chain.get(gateways));
    conference.air.hall(ana, chain.get(gateways));
    diskBytes.put(home, 0L);
    RoomEvent message = send(ana, draw(1_000));
    conference.pass(400_000);
    assertThat(home.holds(message)).isTrue();
    assertThat(ana.deliveryOf(message)).isEqualTo(Delivery.LEFT_THIS_DEVICE);

    if (restart) lines.get(gateways).cut();
    diskBytes.clear();
    // Only every fourth search goes beyond the first gateway.
    conference.within(gateways == 1 ? 60_000 : 240_000, () -> keeps(home, message));
    if (restart) chain.forEach(this::kill);
    lines.forEach(Line::mend);

    conference.within(
        restart || gateways > 1 ? 180_000 : 20_000,
        () -> ana.deliveryOf(message) == Delivery.REACHED_HOME);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 400})
  void aTightHomeServerKeepsNoFileFromTheOther(long freeMegabytes) {
    Peer tight = home("tight");
    Peer roomy = dialling(home("roomy"), tight);
    Peer hall = dialling(open(conference.gateway("hall")), tight);
    hall.act(new Action.Join());
    diskBytes.put(tight, freeMegabytes * MEGABYTE);

    RoomEvent message = sendHome(hall, draw(1_000_000));
    assertThat(keeps(roomy, message)).isTrue();
    for (Line line : lines) assertThat(line.fileBytes).isLessThan(1_100_000);

    kill(tight);
    loseDisk(roomy);
    conference.within(300_000, () -> keeps(roomy, message));
  }

  @Test
  void aHomeServerThatLostItsDiskGetsItsFilesBack() {
    Peer home = home("home");
    Peer ana = dialling(open(conference.member("ana")), home);
    RoomEvent message = sendHome(ana, draw(100_000));

    loseDisk(home);

    conference.within(120_000, () -> keeps(home, message));
  }

  @Test
  void aGatewayThatLostItsDiskGetsItsFilesBackBeforeTheHomeServerLosesItsOwn() {
    Peer home = home("home");
    Peer hall = dialling(open(conference.gateway("hall")), home);
    hall.act(new Action.Join());
    RoomEvent message = sendHome(hall, draw(100_000));

    loseDisk(hall);
    conference.pass(90_000);
    loseDisk(home);

    conference.within(120_000, () -> keeps(home, message));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondCopyIsMadeAgainThoughAReaderHasOneOrTheHomeServerRestarts(boolean restarts) {
    Peer home = home("home");
    Peer east = dialling(open(conference.gateway("east")), home);
    Peer west = dialling(open(conference.gateway("west")), home);
    east.act(new Action.Join());
    byte[] blob = draw(100_000);
    RoomEvent message = sendHome(east, blob);
    if (!restarts) millisToFetch(west, blob, false);

    loseDisk(east);
    conference.pass(8_000);
    if (restarts) kill(home);

    conference.within(120_000, () -> keeps(east, message) || keeps(west, message));
  }

  @Test
  void aGatewaysStartCountsThoughItsEnrolmentComesLater() {
    Peer home = home("home");
    Peer old = dialling(open(conference.gateway("old")), home);
    old.act(new Action.Join());
    RoomEvent message = sendHome(old, draw(100_000));
    lines.get(0).cut();

    home.disk.setFull(true);
    Peer fresh = dialling(open(conference.gateway("fresh")), home);
    home.disk.setFull(false);

    conference.within(180_000, () -> keeps(fresh, message));
  }

  @Test
  void aMessageThatWasSentAtTheOnlyServerWaitsForNoSecondOne() {
    Peer home = home("home");
    dialling(open(conference.member("ana")), home);
    home.act(new Action.Join());

    RoomEvent message = send(home, draw(1_000));

    conference.within(60_000, () -> home.deliveryOf(message) == Delivery.REACHED_HOME);
  }

  @Test
  void aPhonesFileGoesOnToASecondServerButNotToEveryHall() {
    Peer home = home("home");
    Peer east = dialling(open(conference.gateway("east")), home);
    Peer west = dialling(open(conference.gateway("west")), home);
    Peer ana = dialling(open(conference.member("ana")), home);

    RoomEvent message = sendHome(ana, draw(100_000));
    conference.pass(300_000);
    List.of(east, west, home).forEach(this::kill);
    conference.pass(300_000);

    assertThat(List.of(east, west)).filteredOn(each -> keeps(each, message)).hasSize(1);
  }

  @Test
  void withNoHomeServerAGatewayThatLostItsDiskIsOfferedTheFileAgain() {
    Peer hall = open(conference.gateway("hall"));
    Peer ana = dialling(open(conference.member("ana")), hall);
    RoomEvent message = send(ana, draw(100_000));
    conference.within(60_000, () -> deliveryAt(ana, message) == Delivery.LEFT_THIS_DEVICE);

    loseDisk(hall);

    conference.within(180_000, () -> keeps(hall, message));
  }

  @Test
  void aDamagedCopyHidesNoGoodOneAndIsReplaced() throws IOException {
    Peer home = home("home");
    Peer east = dialling(open(conference.gateway("east")), home);
    Peer west = dialling(open(conference.gateway("west")), home);
    east.act(new Action.Join());
    byte[] blob = draw(100_000);
    RoomEvent message = sendHome(east, blob);
    Files.write(folderOf(home).resolve(BlobId.of(blob).toString()), draw(blob.length));

    assertThat(millisToFetch(west, blob, false)).isLessThan(60_000);

    assertThat(readAt(home, blob)).isEqualTo(blob);
    assertThat(keeps(home, message)).isTrue();
  }

  @Test
  void aTightDiskStillShowsPicturesAndAFullOneSaysSo() {
    Peer home = home("home");
    Peer ana = dialling(open(conference.member("ana")), home);
    Peer ben = dialling(open(conference.member("ben")), home);
    List<byte[]> blobs = Stream.generate(() -> draw(6_000_000)).limit(7).toList();
    blobs.forEach(each -> sendHome(ana, each));

    diskBytes.put(ben, 100 * MEGABYTE);
    assertThatThrownBy(() -> want(ben, blobs.get(0), false).getNow(0))
        .hasCauseInstanceOf(BlobStore.Full.class);
    diskBytes.put(ben, 400 * MEGABYTE);
    blobs.forEach(each -> millisToFetch(ben, each, false));

    assertThat(lines.get(1).fileBytes).isLessThan(43_000_000);
    assertThat(filesOf(ben)).hasSize(5);
  }

  @Test
  void unsentUploadsAreLimitedAndGiveWayToOtherPeoplesFiles() {
    Peer hall = open(conference.gateway("hall"));
    UserId mal = new UserId(50);
    for (int i = 0; i < 13; i++) of(hall).upload(draw(8_000_000), mal).join();
    assertThatThrownBy(of(hall).upload(draw(8_000_000), mal)::join).hasMessageContaining("100 MB");
    diskBytes.put(hall, 612 * MEGABYTE);

    BlobId bens = of(hall).upload(draw(8_000_000), new UserId(51)).join();
    of(hall).upload(draw(8_000_000), mal).join();

    assertThat(of(hall).store.has(bens)).isTrue();
    assertThat(filesOf(hall)).hasSize(13);
  }

  @Test
  void aRunningNodeTakesTheFilesOfABackup() throws IOException {
    Peer ana = open(conference.member("ana"));
    Peer hall = open(conference.gateway("hall"));
    byte[] blob = draw(1_000);
    List<RoomEvent> messages = Stream.generate(() -> send(ana, blob)).limit(20).toList();

    RestoredFiles.handOver(folderOf(ana), folderOf(hall));

    conference.within(10_000, () -> messages.stream().allMatch(each -> keeps(hall, each)));
    assertThat(readAt(hall, blob)).isEqualTo(blob);
    assertThat(folderOf(hall).resolve("restored")).isEmptyDirectory();
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void afterAnyFaultsThatLeaveOneCopyEveryHomeServerHasEveryFile(long seed) {
    conference = new Conference(seed);
    List<Peer> homes = List.of(home("first"), home("second"));
    dialling(homes.get(1), homes.get(0));
    List<Peer> nodes = new ArrayList<>(homes);
    nodes.add(dialling(open(conference.gateway("east")), homes.get(0)));
    nodes.add(dialling(open(conference.gateway("west")), homes.get(1)));
    nodes.add(dialling(open(conference.bystander("ana")), homes.get(0)));
    nodes.forEach(each -> each.act(new Action.Join()));
    List<Sent> sent = new ArrayList<>();
    long dueBytes = 0;

    // Some draws keep the senders full or stopped for most of that.
    for (int step = 0; step < (sent.size() > 5 ? 60 : 120); step++) {
      Peer node = pick(nodes);
      switch (conference.random.nextInt(10)) {
        case 0 -> kill(node);
        case 1 -> pick(lines).cut();
        case 2 -> lines.forEach(Line::mend);
        case 3 -> diskBytes.put(node, 0L);
        case 4 -> diskBytes.clear();
        case 5 -> dueBytes += loseDiskUnlessLastCopy(node, nodes, sent);
        default -> dueBytes += tryToSend(node, sent);
      }
      for (int tick = conference.random.nextInt(100); tick >= 0; tick--) {
        conference.pass(200);
        for (Sent each : sent) requireTrueMark(each, nodes, homes);
      }
    }
    lines.forEach(Line::mend);
    diskBytes.clear();

    conference.within(
        600_000,
        () -> sent.stream().allMatch(each -> keepersOf(each, homes).size() == homes.size()));
    assertThat(sent).hasSizeGreaterThan(5);
    for (Sent each : sent)
      for (Peer home : homes) assertThat(readAt(home, each.blob)).isEqualTo(each.blob);
    for (Line line : lines) assertThat(line.fileBytes).as("%s", line).isLessThan(2 * dueBytes);
  }

  /** The first home server never has room, and is the only way to the other for half of them. */
  @ParameterizedTest
  @MethodSource("seeds")
  void withDeletionsRestoresAndATightHomeServerEachFileEndsAtHomeOrNowhere(long seed)
      throws IOException {
    conference = new Conference(seed);
    Peer tight = home("tight");
    Peer roomy = dialling(home("roomy"), tight);
    Peer east = dialling(open(conference.gateway("east")), tight);
    Peer west = dialling(open(conference.gateway("west")), roomy);
    Peer ana = dialling(open(conference.bystander("ana")), tight);
    List<Peer> nodes = List.of(tight, roomy, east, west, ana);
    nodes.forEach(each -> each.act(new Action.Join()));
    diskBytes.put(tight, seed % 2 * 400 * MEGABYTE);
    Path backup = Files.createDirectory(folder.resolve("backup"));
    List<Sent> sent = new ArrayList<>();
    List<Sent> deleted = new ArrayList<>();

    for (int step = 0; step < 80; step++) {
      Peer node = pick(nodes);
      eraseAfter(conference.random.nextInt(120_000), node);
      switch (conference.random.nextInt(12)) {
        case 0 -> kill(node);
        case 1 -> pick(lines).cut();
        case 2 -> lines.forEach(Line::mend);
        case 3 -> backUp(roomy, backup);
        case 4 -> RestoredFiles.handOver(backup, folderOf(pick(List.of(roomy, east, west))));
        case 5, 6 -> tryToDelete(sent, deleted);
        default -> tryToSend(node, sent);
      }
      for (Sent each : deleted) tap(pick(nodes), each.blob);
      for (int tick = conference.random.nextInt(100); tick >= 0; tick--) {
        conference.pass(200);
        for (Sent each : sent) requireTrueMark(each, nodes, List.of(roomy));
        for (Sent each : deleted) nodes.forEach(one -> requireGoneIfErased(each, one));
      }
    }
    lines.forEach(Line::mend);
    nodes.forEach(each -> eraseAfter(0, each));
    conference.pass(600_000);

    assertThat(deleted).isNotEmpty();
    for (Sent each : deleted) for (Peer node : nodes) assertThat(readAt(node, each.blob)).isNull();
    for (Sent each : sent) {
      assertThat(readAt(roomy, each.blob)).isEqualTo(each.blob);
      assertThat(each.origin.deliveryOf(each.message)).isEqualTo(Delivery.REACHED_HOME);
    }
  }

  private void tryToDelete(List<Sent> sent, List<Sent> deleted) {
    if (sent.size() < 2) return;
    Sent file = pick(sent);
    if (!maySign(file.origin)) return;
    file.origin.act(new Action.Redact(file.message.id()));
    sent.remove(file);
    deleted.add(file);
  }

  private void requireGoneIfErased(Sent file, Peer node) {
    Placed message = node.replica().history().placed(file.message.id());
    if (message != null && message.event().isStub())
      assertThat(folderOf(node).resolve(BlobId.in(file.message) + "")).doesNotExist();
  }

  private static boolean maySign(Peer node) {
    return !node.replica().status().catchingUp() && !node.replica().isStarting();
  }

  /** Returns the size of the file, or 0 if the node would not take it. */
  private long tryToSend(Peer node, List<Sent> sent) {
    byte[] blob = draw(1_000 + conference.random.nextInt(1_000_000));
    if (diskBytes.containsKey(node) || !maySign(node)) return 0;
    // Its join may have been lost with its disk.
    node.act(new Action.Join());
    sent.add(new Sent(node, send(node, blob), blob, new HashSet<>()));
    return blob.length;
  }

  /** Returns how many bytes must be fetched again. */
  private long loseDiskUnlessLastCopy(Peer node, List<Peer> nodes, List<Sent> sent) {
    List<Sent> held = sent.stream().filter(each -> keeps(node, each.message)).toList();
    if (held.stream().anyMatch(each -> keepersOf(each, nodes).size() == 1)) return 0;
    loseDisk(node);
    return held.stream().mapToLong(each -> each.blob.length).sum();
  }

  private void requireTrueMark(Sent file, List<Peer> nodes, List<Peer> homes) {
    file.keepers.addAll(keepersOf(file, nodes));
    Delivery mark = deliveryAt(file.origin, file.message);
    if (mark == null || mark == Delivery.ONLY_ON_THIS_DEVICE) return;
    assertThat(file.keepers).hasSizeGreaterThan(1);
    if (mark == Delivery.REACHED_HOME) assertThat(file.keepers).containsAnyElementsOf(homes);
  }

  private List<Peer> keepersOf(Sent file, List<Peer> nodes) {
    return nodes.stream().filter(each -> keeps(each, file.message)).toList();
  }

  private <T> T pick(List<T> all) {
    return all.get(conference.random.nextInt(all.size()));
  }
}
