package harbor.node.store;

import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's disk in any SQL {@link Database}. */
public final class SqlStore implements Store {
  private final Database database;
  private final CommitGroup group;
  private final SqlEventStore events;
  private final Loaded<OwnTable> own;
  private final Loaded<NoteTable> notes;
  private final List<Loaded<?>> parts;
  private int scrubbedPart;
  private int scrubbedBlocks;

  /**
   * Takes over a database that {@link #createTables} prepared.
   *
   * @throws StorageException if it is not Harbor's, or its tables are not the current ones
   */
  public SqlStore(Database database) {
    this(database, Schema.VERSION);
  }

  private SqlStore(Database database, int oldestSchema) {
    Schema.checkAtLeast(oldestSchema, database);
    this.database = database;
    this.group = new CommitGroup(database);
    this.events = new SqlEventStore(group);
    this.own = new Loaded<>(group, OwnTable::new);
    this.notes = new Loaded<>(group, NoteTable::new);
    this.parts = List.of(events.log, events.waiting, own, notes);
  }

  /** For a database that refuses writes, and whose writer may be an earlier release. */
  public static SqlStore forReading(Database database) {
    return new SqlStore(database, Migrations.PRESENT_TABLES);
  }

  /** Apart from opening, so that a database that lost its content is never taken for a new one. */
  public static void createTables(Database empty) {
    Schema.create(empty);
  }

  /** Changes nothing, and fails if {@link #migrate} could not make these tables current. */
  public static void checkSupported(Database database) {
    Schema.checkSupported(database, Migrations.OLDEST);
  }

  /** Makes an older Harbor's tables current. Only the database's one writer may call it. */
  public static void migrate(Database database) {
    Schema.migrate(database, () -> {});
  }

  /** Whether no row was ever written. */
  public boolean isEmpty() {
    return Schema.INDEXED_TABLES.stream()
        .allMatch(table -> new Summaries(group, table).readLength().rows() == 0);
  }

  /**
   * Makes this store equal to another, row by row, in one commit. It must be {@linkplain #isEmpty
   * empty}, and nothing of it may have been read yet.
   */
  public void copyFrom(SqlStore other) {
    if (!isEmpty()) throw new IllegalStateException("the store has rows of its own");
    try {
      for (RowFormat<?> format : Schema.FORMATS) TableCopy.copy(format, other.group, group);
      group.commit();
    } finally {
      group.rollback();
    }
  }

  @Override
  public EventStore events() {
    return events;
  }

  @Override
  public void putOwn(OwnEvent record) {
    own.get().put(record);
  }

  @Override
  public @Nullable OwnEvent own(EventId id) {
    return own.get().withId(id);
  }

  @Override
  public @Nullable OwnEvent ownByTransaction(String transaction) {
    return own.get().withTransaction(transaction);
  }

  @Override
  public List<OwnEvent> ownUnderway() {
    return own.get().underway();
  }

  @Override
  public void putNote(String key, @Nullable String value) {
    notes.get().put(key, value);
  }

  @Override
  public @Nullable String note(String key) {
    return notes.get().get(key);
  }

  @Override
  public void verify() {
    for (Loaded<?> part : parts) {
      IndexedTable<?> table = part.get().table();
      for (int block = 0; block < table.blockCount(); block++) table.verify(block);
    }
  }

  @Override
  public void scrub() {
    StorePart part = parts.get(scrubbedPart).get();
    IndexedTable<?> table = part.table();
    if (scrubbedBlocks < table.blockCount()) part.scrub(scrubbedBlocks);
    if (++scrubbedBlocks < table.blockCount()) return;
    scrubbedPart = (scrubbedPart + 1) % parts.size();
    scrubbedBlocks = 0;
  }

  @Override
  public long scrubStepsPerRound() {
    return parts.stream().mapToLong(part -> Math.max(1, part.get().table().blockCount())).sum();
  }

  @Override
  public void requireRoom() {
    group.requireRoom();
  }

  @Override
  public void clear() {
    group.clear();
    parts.forEach(Loaded::reload);
  }

  @Override
  public void withReserve(Runnable work) {
    database.withReserve(work);
  }

  @Override
  public boolean purge(boolean mayHaveEvicted, boolean withNotes) {
    // What a store that was emptied has left of its other tables says who wrote when.
    boolean isSmall = events.log.get().table().blockCount() <= 1;
    List<String> withText = withNotes ? Schema.TABLES_WITH_TEXT : Schema.TABLES_WITH_EVENTS;
    List<String> tables = isSmall && withNotes ? Schema.TABLES : withText;
    boolean[] isDone = {false};
    withReserve(() -> isDone[0] = group.purge(tables, mayHaveEvicted));
    return isDone[0];
  }

  @Override
  public void commit() {
    group.commit();
  }

  @Override
  public void rollback() {
    group.rollback();
  }

  @Override
  public void close() {
    if (group.hasFoundDamage()) database.closeUnchanged();
    else database.close();
  }
}
