package harbor.node.store;

import harbor.room.event.EventId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of an {@link SqlStore}'s own events, in the order in which those were made. */
final class OwnTable implements StorePart, IndexedTable.Index {
  static final RowFormat<OwnEvent> FORMAT =
      new RowFormat<>() {
        @Override
        public String table() {
          return "own";
        }

        @Override
        public List<String> columns() {
          return List.of("id", "request", "delivery");
        }

        @Override
        public @Nullable Object[] values(OwnEvent own) {
          return new @Nullable Object[] {
            own.id().toBytes(), own.transaction(), own.delivery().ordinal()
          };
        }

        @Override
        public OwnEvent read(Database.Row row) {
          OwnEvent own = recordOf(EventRows.id(row, 0), row.text(1), row.number(2));
          if (own == null) throw StorageException.damaged("an own event has no known delivery");
          return own;
        }

        @Override
        public byte[] entry(OwnEvent own) {
          WireWriter out = new WireWriter().fixed(Integer.BYTES, own.id().hint());
          out.bool(own.delivery() != Delivery.REACHED_HOME);
          String transaction = own.transaction();
          if (transaction != null) out.fixed(Integer.BYTES, HashIndex.keyOf(transaction));
          return out.toBytes();
        }
      };

  /** Receipts come within a second or two, even of a server's thousands. */
  private static final int CACHED_MAX = 8_192;

  private final HashIndex byHint = new HashIndex();
  private final HashIndex byTransaction = new HashIndex();
  private final BitSet underway = new BitSet();
  private final IndexedTable<OwnEvent> table;

  OwnTable(CommitGroup group) {
    table = new IndexedTable<>(group, FORMAT, this, CACHED_MAX);
  }

  static @Nullable OwnEvent recordOf(EventId id, @Nullable String request, long ordinal) {
    for (Delivery delivery : Delivery.values())
      if (delivery.ordinal() == ordinal) return new OwnEvent(id, request, delivery);
    return null;
  }

  @Override
  public IndexedTable<OwnEvent> table() {
    return table;
  }

  @Override
  public void add(int position, WireReader entry) {
    byHint.add((int) entry.fixed(Integer.BYTES), position);
    underway.set(position, entry.bool());
    if (entry.remaining() > 0) byTransaction.add((int) entry.fixed(Integer.BYTES), position);
  }

  @Override
  public void remove(int position, WireReader entry) {
    byHint.remove(position);
    underway.clear(position);
    entry.fixed(Integer.BYTES);
    entry.bool();
    if (entry.remaining() > 0) byTransaction.remove(position);
  }

  void put(OwnEvent own) {
    int position = table.find(byHint.find(own.id().hint()), each -> each.id().equals(own.id()));
    table.set(position != 0 ? position : table.end(), own);
  }

  @Nullable OwnEvent withId(EventId id) {
    return table.first(byHint.find(id.hint()), each -> each.id().equals(id));
  }

  /** The first that was made, if there are several. */
  @Nullable OwnEvent withTransaction(String transaction) {
    int[] positions = byTransaction.find(HashIndex.keyOf(transaction));
    Arrays.sort(positions);
    return table.first(positions, each -> HashIndex.isSameText(transaction, each.transaction()));
  }

  List<OwnEvent> underway() {
    return table.get(underway.stream().toArray());
  }
}
