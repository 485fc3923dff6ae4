package harbor.node.store;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Revocation;
import harbor.room.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events of an {@link SqlStore} that wait, each under one key. */
final class WaitingTable implements StorePart, IndexedTable.Index {
  record Filed(Event event, int key) {}

  static final RowFormat<Filed> FORMAT =
      new RowFormat<>() {
        @Override
        public String table() {
          return "waiting";
        }

        @Override
        public List<String> columns() {
          return List.of("id", "clock", "bytes", "hint");
        }

        @Override
        public @Nullable Object[] values(Filed filed) {
          Event event = filed.event();
          return new Object[] {event.id().toBytes(), event.clock(), event.bytes(), filed.key()};
        }

        @Override
        public Filed read(Database.Row row) {
          return new Filed(EventRows.event(row), (int) row.number(3));
        }

        @Override
        public byte[] entry(Filed filed) {
          return HeldIndex.entryOf(filed.event())
              .fixed(Integer.BYTES, filed.key())
              .bool(filed.event() instanceof Revocation)
              .toBytes();
        }

        @Override
        public boolean isWorthCaching(Filed filed) {
          return EventRows.isSmall(filed.event());
        }
      };

  private static final int CACHED_MAX = 512;
  private static final int MOVED_AT_ONCE = 64;

  final HeldIndex held = new HeldIndex();
  private final HashIndex byKey = new HashIndex();
  private final BitSet filled = new BitSet();
  private final BitSet revocations = new BitSet();
  private final IndexedTable<Filed> table;

  WaitingTable(CommitGroup group) {
    table = new IndexedTable<>(group, FORMAT, this, CACHED_MAX);
  }

  @Override
  public IndexedTable<Filed> table() {
    return table;
  }

  @Override
  public void add(int position, WireReader entry) {
    held.file(position, entry, true);
    byKey.add((int) entry.fixed(Integer.BYTES), position);
    filled.set(position);
    revocations.set(position, entry.bool());
  }

  @Override
  public void remove(int position, WireReader entry) {
    held.file(position, entry, false);
    byKey.remove(position);
    filled.clear(position);
    revocations.clear(position);
  }

  void put(Event event, int key) {
    int position = positionOf(event.id());
    table.set(position != 0 ? position : table.vacancy(), new Filed(event, key));
  }

  void replace(Event event) {
    int position = positionOf(event.id());
    if (position != 0) table.revise(position, new Filed(event, byKey.keyAt(position)));
  }

  void drop(EventId id) {
    int position = positionOf(id);
    if (position != 0) table.set(position, null);
  }

  private int positionOf(EventId id) {
    return table.find(held.byHint.find(id.hint()), each -> each.event().id().equals(id));
  }

  boolean move(int from, int to) {
    int[] all = byKey.find(from);
    for (int done = 0; done < all.length && from != to; done += MOVED_AT_ONCE) {
      int[] some = Arrays.copyOfRange(all, done, Math.min(all.length, done + MOVED_AT_ONCE));
      List<Event> events = at(some);
      for (int i = 0; i < some.length; i++) table.set(some[i], new Filed(events.get(i), to));
    }
    return all.length > 0;
  }

  void moveAll(int to) {
    for (int at = filled.nextSetBit(0); at >= 0; at = filled.nextSetBit(at + 1))
      if (byKey.keyAt(at) != to) move(byKey.keyAt(at), to);
  }

  List<Event> withHint(int hint) {
    return at(held.byHint.find(hint));
  }

  List<Event> under(int key, int limit) {
    return at(byKey.find(key, limit));
  }

  List<Revocation> revocations() {
    List<Revocation> found = new ArrayList<>();
    for (Event each : at(revocations.stream().toArray())) found.add((Revocation) each);
    return found;
  }

  List<Event> at(int... positions) {
    List<Event> found = new ArrayList<>(positions.length);
    for (Filed each : table.get(positions)) found.add(each.event());
    return found;
  }
}
