package harbor.node.store;

import static java.util.Objects.requireNonNull;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The notes of an {@link SqlStore}. */
final class NoteTable implements StorePart, IndexedTable.Index {
  record Entry(String name, String value) {}

  private static final int CACHED_MAX = 1_024;
  private static final int CACHED_CHARS_MAX = 512;

  static final RowFormat<Entry> FORMAT =
      new RowFormat<>() {
        @Override
        public String table() {
          return "notes";
        }

        @Override
        public List<String> columns() {
          return List.of("name", "value");
        }

        @Override
        public @Nullable Object[] values(Entry note) {
          return new Object[] {note.name(), note.value()};
        }

        @Override
        public boolean isVacant(Database.Row row) {
          return row.text(0) == null;
        }

        @Override
        public Entry read(Database.Row row) {
          String value = row.text(1);
          if (value == null) throw StorageException.damaged("a note has no value");
          return new Entry(requireNonNull(row.text(0)), value);
        }

        @Override
        public byte[] entry(Entry note) {
          return new WireWriter().fixed(Integer.BYTES, HashIndex.keyOf(note.name())).toBytes();
        }

        @Override
        public boolean isWorthCaching(Entry note) {
          return note.name().length() + note.value().length() <= CACHED_CHARS_MAX;
        }
      };

  private final HashIndex byName = new HashIndex();
  private final IndexedTable<Entry> table;

  NoteTable(CommitGroup group) {
    table = new IndexedTable<>(group, FORMAT, this, CACHED_MAX);
  }

  @Override
  public IndexedTable<Entry> table() {
    return table;
  }

  @Override
  public void add(int position, WireReader entry) {
    byName.add((int) entry.fixed(Integer.BYTES), position);
  }

  @Override
  public void remove(int position, WireReader entry) {
    byName.remove(position);
  }

  /** Null removes. */
  void put(String name, @Nullable String value) {
    int position = table.find(byName.find(HashIndex.keyOf(name)), isNamed(name));
    if (value == null) {
      if (position != 0) table.set(position, null);
    } else if (position == 0) {
      table.set(table.vacancy(), new Entry(name, value));
    } else {
      table.revise(position, new Entry(name, value));
    }
  }

  @Nullable String get(String name) {
    Entry note = table.first(byName.find(HashIndex.keyOf(name)), isNamed(name));
    return note == null ? null : note.value();
  }

  private static Predicate<Entry> isNamed(String name) {
    return note -> HashIndex.isSameText(name, note.name());
  }
}
