package harbor.node.store;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How one kind of record lies in a table of the {@link Schema}. */
interface RowFormat<R> {
  String table();

  /** All but the position and the checksum. The first is null only in a vacant row. */
  List<String> columns();

  @Nullable Object[] values(R record);

  default boolean isVacant(Database.Row row) {
    return row.bytes(0) == null;
  }

  /** May throw {@code Malformed}. The caller checks the result against the row's checksum. */
  R read(Database.Row row);

  /** What the table's index must know of a record. Never empty. */
  byte[] entry(R record);

  /** Whether a stored entry is one that this record may have. */
  default boolean fits(R record, byte[] entry) {
    return Arrays.equals(entry(record), entry);
  }

  /** Whether it is small enough to stay in memory after it was used. */
  default boolean isWorthCaching(R record) {
    return true;
  }

  /** Whether a vacant row is never filled again, so that its room must be given back. */
  default boolean isLog() {
    return false;
  }
}
