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
import org.jspecify.annotations.Nullable;

/** What is known of every held event without reading it, be it placed or waiting. */
final class HeldIndex {
  final HashIndex byHint = new HashIndex();

  /** For each badge, the events that rely on it. Made when one is overdrawn, which is rare. */
  private @Nullable Map<Integer, Positions> citing;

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
    if (!adds) citing = null;
    fileCitations(position, entry, citing);
    return id;
  }

  private static void fileCitations(
      int position, WireReader entry, @Nullable Map<Integer, Positions> lists) {
    for (int left = entry.varint(); left > 0; left--) {
      int badge = entry.varint();
      if (lists != null) lists.computeIfAbsent(badge, same -> Positions.ascending()).add(position);
    }
  }

  private void charge(int badge, int weight) {
    if (badge >= weights.length) weights = Arrays.copyOf(weights, 2 * badge + 1);
    weights[badge] += weight;
  }

  void weigh(EventStore.Scale scale) {
    for (int badge = 0; badge < weights.length; badge++)
      if (weights[badge] > 0) scale.add(new UserId(badge), weights[badge]);
  }

  int[] citing(UserId author, IndexedTable<?> table) {
    if (citing == null) {
      Map<Integer, Positions> lists = new HashMap<>();
      table.forEachEntry(
          (entry, position) -> {
            visit(entry, (clock, id) -> {});
            entry.varint();
            fileCitations(position, entry, lists);
          });
      citing = lists;
    }
    return citing.getOrDefault(author.number(), Positions.ascending()).all();
  }
}
