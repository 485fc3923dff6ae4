package harbor.node.store;

import harbor.node.store.Database.Row;
import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import harbor.room.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's disk in any SQL {@link Database}. */
public final class SqlStore implements Store {
  /** A literal, so that a query is seen to match the partial index. */
  static final String UNDERWAY = "delivery < " + Delivery.REACHED_HOME.ordinal();

  private static final String OWN_COLUMNS = "id, request, delivery, checksum";
  private static final String OWN = "SELECT " + OWN_COLUMNS + " FROM own WHERE ";

  private final Database database;
  private final CommitGroup group;
  private final SqlEventStore events;
  private final @Nullable Scrubber scrubber;

  /**
   * Takes over a database that {@link #createTables} prepared.
   *
   * @throws StorageException if it is not Harbor's, or its tables are not the current ones
   */
  public SqlStore(Database database) {
    this(database, false);
  }

  /**
   * @param checksIndexes for SQLite, which has no checksums on its pages
   */
  SqlStore(Database database, boolean checksIndexes) {
    Schema.checkCurrent(database);
    this.database = database;
    this.group = new CommitGroup(database);
    this.events = new SqlEventStore(group, checksIndexes ? new PageCheck(group) : null);
    this.scrubber = checksIndexes ? new Scrubber(group) : null;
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

  @Override
  public EventStore events() {
    return events;
  }

  @Override
  public void putOwn(OwnEvent own) {
    @Nullable Object[] values = {
      own.transaction(), own.delivery().ordinal(), checksum(own), own.id().toBytes()
    };
    String replace = "UPDATE own SET request = ?, delivery = ?, checksum = ? WHERE id = ?";
    if (group.update(replace, values) > 0) return;
    group.update(
        """
        INSERT INTO own (request, delivery, checksum, id, position)
        VALUES (?, ?, ?, ?, (SELECT COALESCE(MAX(position), 0) + 1 FROM own))
        """,
        values);
  }

  @Override
  public @Nullable OwnEvent own(EventId id) {
    return group.first(OWN + "id = ?", SqlStore::readOwn, id.toBytes());
  }

  @Override
  public @Nullable OwnEvent ownByTransaction(String transaction) {
    // The "+ 0" keeps a planner from walking the whole table in the order of its positions.
    String first = "position = (SELECT MIN(position + 0) FROM own WHERE request = ?)";
    return group.first(OWN + first, SqlStore::readOwn, transaction);
  }

  @Override
  public List<OwnEvent> ownUnderway() {
    return group.list(OWN + UNDERWAY + " ORDER BY position", SqlStore::readOwn);
  }

  private static OwnEvent readOwn(Row row) {
    OwnEvent own = ownIfSound(EventRows.id(row, 0), row.text(1), row.number(2), row.number(3));
    if (own != null) return own;
    throw StorageException.damaged("the record of an own event fails its checksum");
  }

  static @Nullable OwnEvent ownIfSound(
      EventId id, @Nullable String request, long ordinal, long checksum) {
    for (Delivery delivery : Delivery.values()) {
      if (delivery.ordinal() != ordinal) continue;
      OwnEvent own = new OwnEvent(id, request, delivery);
      if (checksum(own) == checksum) return own;
    }
    return null;
  }

  private static int checksum(OwnEvent own) {
    WireWriter out = new WireWriter().bytes(own.id().toBytes()).u8(own.delivery().ordinal());
    return Checksum.of(own.transaction() == null ? out : out.sizedText(own.transaction()));
  }

  @Override
  public void putNote(String key, @Nullable String value) {
    group.update("DELETE FROM notes WHERE name = ?", key);
    if (value == null) return;
    group.update(
        "INSERT INTO notes (name, value, checksum) VALUES (?, ?, ?)",
        key,
        value,
        checksum(key, value));
  }

  @Override
  public @Nullable String note(String key) {
    return group.first(
        "SELECT value, checksum FROM notes WHERE name = ?", row -> readNote(key, row), key);
  }

  private static String readNote(String key, Row row) {
    String value = row.text(0);
    if (value != null && checksum(key, value) == row.number(1)) return value;
    throw StorageException.damaged("a note fails its checksum");
  }

  private static int checksum(String key, String value) {
    return Checksum.of(new WireWriter().sizedText(key).text(value));
  }

  @Override
  public void verify() {
    events.verify();
    group.scan("own", OWN_COLUMNS, SqlStore::readOwn);
    group.scan("notes", "value, checksum, name", row -> readNote(String.valueOf(row.text(2)), row));
  }

  @Override
  public void scrub() {
    if (scrubber != null) scrubber.step();
  }

  @Override
  public long scrubStepsPerRound() {
    return scrubber == null ? 0 : scrubber.stepsPerRound();
  }

  @Override
  public void requireRoom() {
    group.requireRoom();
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
