package harbor.node.store;

import static harbor.node.store.Summaries.BLOCK_ROWS;

import harbor.node.store.StorageException.Reason;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies a table from one database to another. It holds one block of rows at a time. */
final class TableCopy {
  private TableCopy() {}

  /** Each row keeps its position, and is read back and compared. The target's table is empty. */
  static <R> void copy(RowFormat<R> format, CommitGroup from, CommitGroup to) {
    int length = new Summaries(from, format.table()).readLength().rows();
    Rows<R> source = new Rows<>(from, format, length, 1);
    Rows<R> target = new Rows<>(to, format, 0, 1);
    for (int first = 1; first <= length; first += BLOCK_ROWS) {
      int last = Math.min(length, first + BLOCK_ROWS - 1);
      List<@Nullable R> records = source.readRange(first, last);
      for (int i = 0; i < records.size(); i++) target.set(first + i, records.get(i));
      if (!Arrays.deepEquals(
          values(format, records), values(format, target.readRange(first, last))))
        throw new StorageException(
            Reason.FAILED, "the copy of " + format.table() + " differs from the original", null);
    }
    new Summaries(to, format.table()).writeLength(new Summaries.Length(length, 0));
    IndexedTable.summarise(to, format);
  }

  private static <R> Object[] values(RowFormat<R> format, List<@Nullable R> records) {
    return records.stream()
        .map(each -> each == null ? new Object[0] : format.values(each))
        .toArray();
  }
}
