package harbor.node.store;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a start reads of one table: its length, and for each full block of rows one summary, which
 * holds their {@linkplain RowFormat#entry entries}. A block that has none is read row by row.
 */
final class Summaries {
  static final int BLOCK_ROWS = 128;

  /** A summary's position is the table's number, followed by so many bits for the block's. */
  private static final int BLOCK_BITS = 24;

  private final CommitGroup group;
  private final String table;
  private final int tableNumber;

  Summaries(CommitGroup group, String table) {
    this.group = group;
    this.table = table;
    this.tableNumber = Schema.INDEXED_TABLES.indexOf(table);
  }

  /** How many rows a table has, and how many summaries. */
  record Length(int rows, int summaries) {}

  /** The entries of one block. A vacant row's is empty. */
  static final class Summary {
    private final byte[] bytes;

    private Summary(byte[] bytes) {
      this.bytes = bytes;
    }

    Summary(List<byte[]> entries) {
      this(
          new WireWriter()
              .list(entries, (entry, out) -> out.varint(entry.length).bytes(entry))
              .toBytes());
    }

    List<byte[]> entries() {
      return new WireReader(bytes).list(BLOCK_ROWS, in -> in.bytes(in.varint()));
    }

    /** Of each row that is not vacant, without a copy. */
    void forEach(int firstPosition, ObjIntConsumer<WireReader> visitor) {
      WireReader rest = new WireReader(bytes);
      int count = rest.varint();
      for (int i = 0, end = bytes.length - rest.remaining(); i < count; i++) {
        WireReader next = new WireReader(bytes, end, bytes.length);
        int length = next.varint();
        end = bytes.length - next.remaining() + length;
        if (length > 0) visitor.accept(new WireReader(bytes, end - length, end), firstPosition + i);
      }
    }
  }

  Length readLength() {
    Length found =
        group.first(
            "SELECT length, summarised, checksum FROM lengths WHERE position = ?",
            row -> {
              if (Checksum.ofRow(tableNumber, row.number(0), row.number(1)) != row.number(2))
                throw StorageException.damaged("the length of " + table + " fails its checksum");
              return new Length((int) row.number(0), (int) row.number(1));
            },
            tableNumber);
    if (found == null) throw lostLength();
    return found;
  }

  void writeLength(Length length) {
    String sql = "UPDATE lengths SET length = ?, summarised = ?, checksum = ? WHERE position = ?";
    if (group.update(sql, Checksum.seal(tableNumber, length.rows(), length.summaries())) != 1)
      throw lostLength();
  }

  private StorageException lostLength() {
    return group.damaged("the length of " + table + " is missing");
  }

  /** Of those blocks in a range that have one. */
  Map<Integer, Summary> read(int firstBlock, int lastBlock) {
    Map<Integer, Summary> found = new HashMap<>();
    group.visit(
        "SELECT entries, checksum, position FROM summaries WHERE position BETWEEN ? AND ?",
        row -> {
          byte[] summary = row.bytes(0);
          if (summary == null || Checksum.ofRow(row.number(2), (Object) summary) != row.number(1))
            throw StorageException.damaged("a summary of " + table + " fails its checksum");
          found.put((int) row.number(2) - positionOf(0), new Summary(summary));
        },
        positionOf(firstBlock),
        positionOf(lastBlock));
    return found;
  }

  void delete(Collection<Integer> blocks) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (int block : blocks) rows.add(new Object[] {positionOf(block)});
    group.updateEach("DELETE FROM summaries WHERE position = ?", rows);
  }

  /** For blocks that have none. */
  void write(Map<Integer, List<byte[]>> blocks) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    blocks.forEach(
        (block, entries) ->
            rows.add(Checksum.seal(positionOf(block), (Object) new Summary(entries).bytes)));
    group.updateEach("INSERT INTO summaries (entries, checksum, position) VALUES (?, ?, ?)", rows);
  }

  private int positionOf(int block) {
    return (tableNumber << BLOCK_BITS) + block;
  }
}
