package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.media.BlobStore;
import harbor.node.store.Delivery;
import harbor.room.event.BlobId;
import harbor.room.event.RoomEvent;
import harbor.room.wire.WireWriter;
import harbor.sync.SideChannel;
import harbor.sync.frame.Item;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files between nodes, in virtual time. */
class FilesTest extends FileStory {
  @Test
  void aFileReachesTheHomeServerUnaskedAndAnotherHallWhenItIsWanted() {
    Peer home = open(conference.home());
    Peer ana = online(conference.member("ana"));
    Peer west = online(conference.gateway("west"));
    byte[] blob = draw(300_000);
    RoomEvent message = send(ana, blob);

    conference.within(30_000, () -> deliveryAt(ana, message) == Delivery.REACHED_HOME);
    assertThat(readAt(west, blob)).isNull();
    ana.switchOff();
    home.restart();
    open(home);
    conference.internet.stall();
    conference.pass(60_000);

    assertThat(millisToFetch(west, blob, false)).isLessThan(1_500);
    assertThat(readAt(west, blob)).isEqualTo(blob);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void overBluetoothItGoesOnlyWhenTappedAndThenThroughAStranger(long seed) {
    conference = new Conference(seed);
    Peer ana = open(conference.member("ana"));
    Peer stranger = open(conference.bystander("stranger"));
    Peer ben = open(conference.member("ben"));
    conference.air.hall(ana, stranger);
    conference.air.hall(stranger, ben);
    byte[] blob = draw(100_000);
    RoomEvent message = send(ana, blob);
    conference.within(120_000, () -> ben.shows(message));

    var unused = want(ben, blob, false);
    conference.pass(60_000);
    assertThat(fileBytesOnAir()).isZero();
    assertThat(deliveryAt(ana, message)).isEqualTo(Delivery.ONLY_ON_THIS_DEVICE);

    assertThat(millisToFetch(ben, blob, true)).isLessThan(150_000);
    assertThat(fileBytesOnAir()).isLessThan(2 * 150_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aFileLeavesBluetoothOnceThereIsAWayRoundIt(long seed) {
    conference = new Conference(seed);
    open(conference.home());
    Peer ana = open(conference.member("ana"));
    Peer ben = open(conference.member("ben"));
    conference.air.hall(ana, ben);
    byte[] blob = draw(5_000_000);
    of(ana).upload(blob, ana.device.user()).join();
    for (int second = 0; second < 30; second++) {
      var unused = want(ben, blob, true);
      conference.pass(1_000);
    }
    var isSlow = of(ben).comesOverBluetooth(BlobId.of(blob));
    conference.within(1_000, isSlow::isDone);
    assertThat(isSlow).isCompletedWithValue(true);

    conference.internet.connect(ana);
    conference.internet.connect(ben);

    assertThat(millisToFetch(ben, blob, true)).isLessThan(30_000);
  }

  /** The air loses about a tenth of the talk at first, file or not, so a p90 would be chance. */
  @Test
  void talkGoesAheadOfAFileOnTheSameRadio() {
    List<Long> alone = sortedWaits(false);
    long promptMillis = alone.get(alone.size() / 2) + 500;
    long late = alone.stream().filter(wait -> wait >= promptMillis).count();

    assertThat(sortedWaits(true).stream().filter(wait -> wait >= promptMillis).count())
        .isLessThan(late + alone.size() / 25);
  }

  private List<Long> sortedWaits(boolean withFile) {
    List<Long> waits = new ArrayList<>();
    for (int seed = 1; seed <= 20; seed++) {
      conference = new Conference(seed);
      Peer ana = open(conference.member("ana" + seed + withFile));
      Peer ben = open(conference.member("ben" + seed + withFile));
      conference.air.hall(ana, ben);
      byte[] blob = draw(1_000_000);
      send(ana, blob);
      conference.pass(60_000);
      for (int i = 0; i < 30; i++) {
        if (withFile) {
          var unused = want(ben, blob, true);
        }
        conference.pass(2_000);
        RoomEvent talk = ana.post("talk " + i);
        long since = conference.steadyMillis();
        conference.within(60_000, () -> ben.shows(talk));
        waits.add(conference.steadyMillis() - since);
      }
      assertThat(fileBytesOnAir() > 200_000).isEqualTo(withFile);
    }
    Collections.sort(waits);
    return waits;
  }

  @Test
  void aHolderWhoseCopyIsFalseDelaysTheFileAndCannotChangeIt() throws IOException {
    Peer ana = open(conference.member("ana"));
    Peer eve = open(conference.member("eve"));
    Peer ben = open(conference.member("ben"));
    byte[] blob = draw(10_000);
    send(ana, blob);
    of(eve).upload(blob, eve.device.user()).join();
    Files.write(folderOf(eve).resolve(BlobId.of(blob).toString()), draw(blob.length));
    stalledWriters.add(eve);
    var hall = conference.air.hall(eve, ben);
    conference.pass(60_000);
    var unused = want(ben, blob, true);
    conference.pass(25_000);
    assertThat(fileBytesOnAir()).isGreaterThan(blob.length);
    assertThat(of(ben).store.has(BlobId.of(blob))).isFalse();

    hall.add(ana);
    millisToFetch(ben, blob, true);

    assertThat(readAt(ben, blob)).isEqualTo(blob);
  }

  @Test
  void theQuotaRefusesOneFileTooManyAlsoAfterARestart() {
    Peer ana = open(conference.member("ana"));
    for (int i = 0; i < 12; i++) send(ana, draw(BlobId.FILE_BYTES_MAX));
    ana.restart();
    open(ana);

    assertThatThrownBy(() -> send(ana, draw(BlobId.FILE_BYTES_MAX)))
        .hasCauseInstanceOf(BlobStore.Full.class)
        .hasMessageContaining("100 MB");
    assertThat(deliveryAt(ana, send(ana, draw(1_000)))).isNotNull();
  }

  @Test
  void aReadersCopyIsGoneAfterADayAndTheSendersStays() {
    Peer ana = open(conference.member("ana"));
    byte[] sent = draw(100);
    byte[] read = draw(100);
    send(ana, sent);
    of(ana).upload(read, ana.device.user()).join();

    conference.pass(25 * 3_600_000L);

    assertThat(readAt(ana, sent)).isEqualTo(sent);
    assertThat(folderOf(ana).resolve(BlobId.of(read).toString())).doesNotExist();
  }

  @Test
  void nonsenseAboutAFileStopsNothing() {
    Peer ana = open(conference.member("ana"));
    Peer eve = conference.member("eve");
    Peer ben = open(conference.member("ben"));
    conference.air.hall(ana, eve, ben);
    byte[] blob = draw(50_000);
    send(ana, blob);
    conference.pass(60_000);
    for (int i = 0; i < 2_000; i++) {
      var unused = want(ben, blob, true);
      byte[] datagram = nonsenseAbout(BlobId.of(blob), i % 2 == 0 ? ana : ben);
      eve.tell(each -> SideChannel.send(each.sideChannel().lanes().get(0), datagram));
      conference.pass(50);
    }

    millisToFetch(ben, blob, true);

    assertThat(readAt(ben, blob)).isEqualTo(blob);
  }

  private byte[] nonsenseAbout(BlobId blob, Peer victim) {
    Random random = conference.random;
    int[] numbers = random.ints(2).map(each -> each >>> (1 + random.nextInt(31))).toArray();
    int type = random.nextInt(7);
    WireWriter out = new WireWriter().u8(type);
    if (type == 2 || type == 4) victim.device.id().write(out);
    switch (type) {
      case 0 -> blob.write(out).u8(random.nextInt(256)).bool(true);
      case 1 -> blob.write(out).u8(random.nextInt(256));
      case 2 -> blob.write(out).varint(1).varint(numbers[0]).varint(numbers[1]);
      case 3 ->
          out.fixed(4, Integer.toUnsignedLong(blob.hash().hint()))
              .varint(numbers[0])
              .bytes(draw(32));
      default -> out.bytes(draw(20 + 32 * random.nextInt(3)));
    }
    return out.toBytes();
  }

  private int fileBytesOnAir() {
    int bytes = 0;
    for (Air.Said each : conference.air.said)
      if (each.item() instanceof Item.Extension extension) bytes += extension.body().length;
    return bytes;
  }

  private Peer online(Peer peer) {
    conference.internet.connect(peer);
    return open(peer);
  }
}
