package harbor.node.store;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** What is known of every held event without reading it, be it placed or waiting. */
final class HeldIndex {
  final HashIndex byHint = new HashIndex();

  /** For each badge, the events that rely on it: read when it is overdrawn. */
  private final Map<Integer, Positions> citing = new HashMap<>();

  /** By badge number. */
  private long[] weights = new long[0];

  /** Begins an event's entry. */
  static WireWriter entryOf(Event event) {
    WireWriter out = new WireWriter();
    event.id().write(out);
    out.varlong(event.clock()).varint(event.author() == null ? 0 : event.weight());
    return out.list(event.citedAuthors(), UserId::write);
  }

  static void visit(WireReader entry, EventStore.Visitor visitor) {
    EventId id = EventId.read(entry);
    visitor.visit(entry.varlong(), id);
  }

  /** Adds or removes an event, and returns its id. It reads what {@link #entryOf} wrote. */
  EventId file(int position, WireReader entry, boolean adds) {
    EventId id = EventId.read(entry);
    entry.varlong();
    if (adds) byHint.add(id.hint(), position);
    else byHint.remove(position);
    int weight = entry.varint();
    if (weight > 0) charge(id.author().number(), adds ? weight : -weight);
    for (int left = entry.varint(); left > 0; left--) {
      Positions list = citing.computeIfAbsent(entry.varint(), badge -> Positions.ascending());
      if (adds) list.add(position);
      else list.remove(position);
    }
    return id;
  }

  private void charge(int badge, int weight) {
    if (badge >= weights.length) weights = Arrays.copyOf(weights, 2 * badge + 1);
    weights[badge] += weight;
  }

  void weigh(EventStore.Scale scale) {
    for (int badge = 0; badge < weights.length; badge++)
      if (weights[badge] > 0) scale.add(new UserId(badge), weights[badge]);
  }

  int[] citing(UserId author) {
    return citing.getOrDefault(author.number(), Positions.ascending()).all();
  }
}
