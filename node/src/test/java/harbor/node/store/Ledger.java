package harbor.node.store;

import static harbor.node.store.Samples.HALL;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Numbered groups of writes that touch every table, so that a test can tell exactly what a store
 * must hold after a fault: some number of whole groups, and nothing else.
 */
public final class Ledger {
  private static final int GROUP_EVENTS = 5;
  private static final int AWAITED_HINT = 42;

  /** A message of version 2, since that is what the saved folders hold. */
  private static final Event TEMPLATE =
      Event.decode(
          HexFormat.of()
              .parseHex(
                  "4c0001b11cd001000000000000ffffffff6da0633528deaa0144e7b058315f0b753ec0b945cc526f"
                      + "03be7380a14d6573736167652031206f662061206c6f6e6720646179f278d20f0ced48d390"
                      + "2c11062b03c7cdc5352eebbb25b35ab61f436ff1d431a39814fc55d81880b2d5e86a3426f2"
                      + "146519f8d7b947e5fd49ff549de400000000"));

  private Ledger() {}

  /** Commits the next group, and returns how many there then are. */
  public static int append(Store store) {
    int group = groups(store);
    int first = group * GROUP_EVENTS;
    for (int i = first; i < first + GROUP_EVENTS; i++) store.events().putPlaced(event(i));
    store.events().putWaiting(event(first + GROUP_EVENTS).event(), AWAITED_HINT);
    store.putOwn(own(group));
    store.putNote("groups", Integer.toString(group + 1));
    store.commit();
    return group + 1;
  }

  /** Reads everything back, and returns how many groups there are. */
  public static int audit(Store store) {
    int groups = groups(store);
    List<Placed> placed = new ArrayList<>();
    List<OwnEvent> own = new ArrayList<>();
    for (int i = 0; i < groups * GROUP_EVENTS; i++) placed.add(event(i));
    for (int i = 0; i < groups; i++) own.add(own(i));
    List<Event> waiting = groups == 0 ? List.of() : List.of(event(placed.size()).event());
    List<Long> held = new ArrayList<>();
    store.events().forEachHeld((clock, id) -> held.add(id.high()));

    assertThat(store.events().pageAfter(HALL, null, Integer.MAX_VALUE)).isEqualTo(placed);
    assertThat(store.events().waitingUnder(AWAITED_HINT, 99)).isEqualTo(waiting);
    assertThat(held).hasSize(placed.size() + waiting.size());
    assertThat(weightIn(store)).isEqualTo((long) held.size() * TEMPLATE.weight());
    assertThat(store.ownUnderway()).isEqualTo(own);
    return groups;
  }

  /**
   * As {@link #audit}, after a migration of the first groups. That places events by the rules, and
   * these follow an event that does not exist, so they must all be waiting.
   */
  static int auditMigrated(Store store, int groupsMigrated) {
    int groups = groups(store);
    List<Placed> placed = new ArrayList<>();
    List<Event> waiting = new ArrayList<>(List.of(event(groups * GROUP_EVENTS).event()));
    for (int i = 0; i < groups * GROUP_EVENTS; i++) {
      if (i < groupsMigrated * GROUP_EVENTS) waiting.add(event(i).event());
      else placed.add(event(i));
    }
    List<Event> found = new ArrayList<>();
    store.events().forEachWaiting(found::add);
    List<EventId> held = new ArrayList<>();
    store.events().forEachHeld((clock, id) -> held.add(id));

    assertThat(store.events().pageAfter(HALL, null, Integer.MAX_VALUE)).isEqualTo(placed);
    assertThat(found).containsExactlyInAnyOrderElementsOf(waiting);
    assertThat(held).hasSize(placed.size() + waiting.size());
    assertThat(weightIn(store)).isEqualTo((long) held.size() * TEMPLATE.weight());
    assertThat(store.ownUnderway())
        .isEqualTo(IntStream.range(0, groups).mapToObj(Ledger::own).toList());
    return groups;
  }

  static long weightIn(Store store) {
    long[] total = {0};
    store.events().weigh((author, weight) -> total[0] += weight);
    return total[0];
  }

  private static int groups(Store store) {
    String groups = store.note("groups");
    return groups == null ? 0 : Integer.parseInt(groups);
  }

  private static OwnEvent own(int group) {
    return new OwnEvent(
        event(group * GROUP_EVENTS).id(), "t" + group, Delivery.ONLY_ON_THIS_DEVICE);
  }

  /** A store checks no signature, so the number goes there, and the time goes to writing. */
  public static Placed event(int number) {
    byte[] bytes = TEMPLATE.bytes().clone();
    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, number);
    return new Placed(Event.decode(bytes), HALL, number, Samples.id("previous"), null, HALL, null);
  }

  /** All the steps of a purge, at once. */
  public static void purge(Store store) {
    for (boolean isDone = false; !isDone; ) isDone = store.purge(false, true);
  }
}
