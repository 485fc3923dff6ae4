package harbor.sync.pull;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.sync.Rig;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Nodes with one connection each to the next, which carries the pull of rooms and nothing else. */
final class Row {
  /** It shows a store so large that a phone lets the difference go. */
  private static final Item FAR_APART =
      new Item.Summary(0, List.of(new Item.Digest(Range.ALL, 1_000_000, 1)));

  final List<Rig> rigs = new ArrayList<>();

  /** All that was carried. */
  final List<Item> carried = new ArrayList<>();

  /** Whether the connections that are made from now on promise to lose nothing. */
  boolean isLossless = true;

  Link.Medium medium = Link.Medium.BLUETOOTH;
  long hopMillis = 100;

  /** What is carried in place of an item. */
  UnaryOperator<Item> lie = item -> item;

  private record End(Rig rig, Device device, Tap tap) {}

  private final List<End> ends = new ArrayList<>();
  private @Nullable Device last;

  Rig add(Device device, List<Event> held, EventId... joined) {
    Rig rig = new Rig(device, held);
    for (Event event : held) if (event.kind() == Kind.CREATE) rig.shelf.rooms.add(event.id());
    rig.shelf.joined.addAll(List.of(joined));
    if (last != null) {
      connect(rigs.get(rigs.size() - 1), last);
      connect(rig, device);
    }
    rigs.add(rig);
    last = device;
    return rig;
  }

  private void connect(Rig rig, Device device) {
    ends.add(new End(rig, device, rig.attach(new Tap(medium, Link.Mode.UNICAST, 244, isLossless))));
  }

  /** Has the first node find that it is partial, so that it begins to pull. */
  void start() {
    ends.get(0).rig.hear(ends.get(0).tap, ends.get(1).device, FAR_APART);
    for (int i = 1; i < ends.size(); i++)
      ends.get(i).rig.hear(ends.get(i).tap, ends.get(i ^ 1).device, new Item.Pulse(0));
  }

  /** The first node hears this from the second. */
  void tellFirst(Item item) {
    ends.get(0).rig.hear(ends.get(0).tap, ends.get(1).device, item);
  }

  void pass(long millis) {
    for (long passed = 0; passed < millis; passed += hopMillis) {
      for (int i = 0; i < ends.size(); i++) carry(ends.get(i), ends.get(i ^ 1));
      for (Rig rig : rigs) rig.pass(hopMillis);
    }
  }

  <T extends Item> List<T> carried(Class<T> type) {
    return carried.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private boolean isCarried(Item item) {
    if (item instanceof Item.Query query) return query.question().topic() != Question.STORE;
    return item instanceof Item.Pulling
        || item instanceof Item.Slice
        || item instanceof Item.Ping
        || item instanceof Item.Pong
        || (!isLossless && item instanceof Item.Share);
  }

  private void carry(End from, End to) {
    List<Item> sent = new ArrayList<>(from.tap.sent());
    from.tap.sent().clear();
    sent.removeIf(item -> !isCarried(item));
    sent.replaceAll(lie);
    carried.addAll(sent);
    for (Item item : sent) to.rig.hear(to.tap, from.device, item);
  }
}
