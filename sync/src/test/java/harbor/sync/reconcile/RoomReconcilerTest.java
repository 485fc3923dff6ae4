package harbor.sync.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.event.Event;
import harbor.room.wire.Malformed;
import harbor.sync.Bench;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.HeldRooms;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two ends of a connection compare one room. */
class RoomReconcilerTest {
  private static final int ROOM = HeldRooms.VENUE;

  private static final class End {
    final Bench bench = new Bench();
    final Tap link = new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
    final Lane lane = bench.lane(link, 1, new SharedChannel(link.medium(), bench.timers));
    final Set<Event> given = new LinkedHashSet<>();
    final RoomReconciler rooms =
        new RoomReconciler(lane, bench.local, (event, many, carried) -> given.add(event));
    int bytesSent;

    void hold(List<Event> events) {
      for (Event event : events) {
        bench.shelf.add(event);
        bench.local.held.add(event, false);
        bench.local.rooms.add(event);
      }
    }

    void readRoom() {
      while (bench.local.rooms.of(ROOM) == null) bench.pass(20);
    }

    void hear(Item item) {
      Neighbour from = bench.hear(lane, Bench.device(1), item);
      lane.budget.open(item);
      if (item instanceof Item.RoomSketch sketch) rooms.heard(sketch, from);
      else if (item instanceof Item.RoomWant want) rooms.heard(want);
    }

    List<Item> takeSent(long millis) {
      bench.pass(millis);
      List<Item> sent = new ArrayList<>(link.sent());
      link.sent().clear();
      sent.removeIf(item -> item instanceof Item.Ping);
      for (Item item : sent) bytesSent += Frame.encode(item).length;
      return sent;
    }
  }

  private final End ana = new End();
  private final End ben = new End();

  @ParameterizedTest(name = "{0} in common, {1} with one alone and {2} with the other")
  @CsvSource({
    "500, 0, 0",
    "500, 1, 0",
    "500, 2, 2",
    "500, 20, 20",
    "500, 0, 90",
    "500, 150, 150",
    "600, 900, 5",
    "0, 0, 700",
    "0, 700, 0"
  })
  void eachIsGivenJustWhatItLacksForAFewBytesAnEvent(int common, int anas, int bens) {
    ana.hold(events(0, common + anas));
    ben.hold(events(0, common));
    ben.hold(events(common + anas, bens));
    compare();
    assertThat(ana.given).containsExactlyInAnyOrderElementsOf(events(common, anas));
    assertThat(ben.given).containsExactlyInAnyOrderElementsOf(events(common + anas, bens));
    assertThat(ana.bytesSent + ben.bytesSent).isLessThan(40 + 30 * (anas + bens));
  }

  @Test
  void eventsThatWaitOrComeWhileTheRoomIsReadCountOnce() {
    ana.hold(events(0, 700));
    for (Event event : events(0, 20)) ana.bench.shelf.unplaced.add(event.id());
    assertThat(ana.bench.local.rooms.of(ROOM)).isNull();
    ana.bench.pass(10);
    ana.bench.shelf.unplaced.clear();
    ana.hold(events(700, 50));
    ben.hold(events(0, 750));
    compare();
    assertThat(ana.given).isEmpty();
    assertThat(ben.given).isEmpty();
    assertThat(ben.bytesSent).isZero();
  }

  @Test
  void theSecondOfTwoEventsWithOneHintIsFound() {
    List<Event> twins = Samples.twins(20);
    ana.hold(events(0, 50));
    ben.hold(events(0, 50));
    ana.hold(twins);
    ben.hold(twins.subList(0, 1));
    compare();
    assertThat(ana.given).contains(twins.get(1));
  }

  @Test
  void madeUpSketchesAreAnsweredWithLittleOnceTheReserveIsSpent() {
    ana.hold(events(0, 300));
    ana.readRoom();
    Random random = new Random(1);
    int heard = 0;
    for (int i = 0; i < 4_000; i++) {
      if (i == 3_000) {
        heard = 0;
        ana.bytesSent = 0;
      }
      Item lie = new Item.RoomSketch(null, ROOM, false, 0, Item.Part.WHOLE, 400, List.of(i));
      heard += Frame.encode(lie).length + 27;
      ana.hear(lie);
      ana.hear(new Item.RoomWant(null, random.nextInt(), false, List.of(i)));
      ana.takeSent(50);
    }
    assertThat(ana.bytesSent).isLessThan(6 * heard);
  }

  @Test
  void itemsOfTheWrongFormVoidTheirFrame() {
    List<byte[]> bodies =
        List.of(
            new byte[0],
            new byte[] {0, 0, 0, 0, 0, 0, 0},
            new byte[] {21, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0},
            new byte[] {1, 0, 0, 0, 0, 2, 0, 1, 0, 0, 0, 0},
            new byte[] {0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 9});
    for (byte[] body : bodies) {
      Frame frame = new Frame(0, Bench.device(1), false, List.of(new Item.Extension(1, body)));
      assertThatThrownBy(() -> Frame.decode(frame.encode())).isInstanceOf(Malformed.class);
    }
    assertThatThrownBy(() -> new Item.RoomWant(null, ROOM, false, Collections.nCopies(45, 1)))
        .isInstanceOf(Malformed.class);
  }

  private void compare() {
    ana.readRoom();
    ben.readRoom();
    ana.rooms.open(ana.bench.hear(ana.lane, Bench.device(1)), ROOM, false);
    for (int exchange = 0; exchange < 8; exchange++) {
      ana.takeSent(2_000).forEach(ben::hear);
      ben.takeSent(2_000).forEach(ana::hear);
    }
    assertThat(ana.takeSent(2_000)).isEmpty();
  }

  private static List<Event> events(int from, int count) {
    return IntStream.range(from, from + count).mapToObj(Samples::numbered).toList();
  }
}
