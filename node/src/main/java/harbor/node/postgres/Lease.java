package harbor.node.postgres;

import harbor.node.store.StorageException;
import harbor.node.store.StorageException.Reason;
import org.jspecify.annotations.Nullable;

/**
 * The one row that says who may write, and until when by the database's clock. This is all the SQL
 * that touches it.
 *
 * <p>Safety rests on no clock. Every commit passes the fence, which locks the epoch until the
 * commit is over. A claim changes the epoch. So a commit is either complete before the claim, and
 * the successor reads it, or it fails. The epoch is the key, so that a renewal, which leaves it
 * alone, waits for no commit.
 */
final class Lease {
  static final long MILLIS = 4_000;

  /** One round trip: a writer that freezes cannot keep the epoch locked. */
  static final String FENCED_COMMIT = "SELECT fence(?, ?); COMMIT";

  private static final String NOW = "clock_timestamp()";
  private static final String EXPIRY = NOW + " + interval '" + MILLIS + " milliseconds'";
  private static final String MINE = " WHERE epoch = ? AND holder = ? AND expires > " + NOW;

  /** A lease that ends more than its length from now was renewed before the clock was set back. */
  private static final String OVER = "(expires <= " + NOW + " OR expires > " + EXPIRY + ")";

  /** Changes with every restore: from files the server starts anew, from a dump the table does. */
  private static final String INCARNATION =
      "extract(epoch FROM pg_postmaster_start_time()) || '/' || pg_relation_filenode('lease')";

  /**
   * @param isUnbroken whether a holder has settled in this very database
   */
  record Grant(long epoch, String holder, boolean isUnbroken) {}

  private final PostgresDatabase database;

  Lease(PostgresDatabase database) {
    this.database = database;
  }

  void create() {
    database.update(
        """
        CREATE TABLE lease (
          epoch BIGINT PRIMARY KEY, holder TEXT NOT NULL, expires TIMESTAMPTZ NOT NULL,
          device TEXT, password_check TEXT, settled_in TEXT)
        """);
    database.update("INSERT INTO lease (epoch, holder, expires) VALUES (0, 'nobody', 'epoch')");
    database.update(
        """
        CREATE FUNCTION fence(my_epoch BIGINT, me TEXT) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN
          PERFORM FROM lease WHERE epoch = my_epoch AND holder = me FOR KEY SHARE;
          IF NOT FOUND THEN RAISE 'another home server has taken over'; END IF;
        END $$
        """);
  }

  /** Null while another holds it. */
  @Nullable Grant claim(String holder, Keys keys) {
    requireSame(keys);
    // A holder that froze in a transaction still locks rows that its successor will need.
    // The claim erases its name, so only an epoch whose sessions were ended here may be claimed.
    Long ended =
        database.first(
            "SELECT epoch, (SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity"
                + (" WHERE application_name = holder) FROM lease WHERE " + OVER),
            row -> row.number(0));
    if (ended == null) return null;
    return database.first(
        ("UPDATE lease SET epoch = epoch + 1, holder = ?, expires = " + EXPIRY)
            + ", device = ?, password_check = ?"
            + (" WHERE COALESCE(device = ?, true) AND epoch = ? AND " + OVER)
            + (" RETURNING epoch, (settled_in = " + INCARNATION + ")::integer"),
        row -> new Grant(row.number(0), holder, row.number(1) == 1),
        holder,
        keys.device(),
        keys.passwordCheck(),
        keys.device(),
        ended);
  }

  /** A standby with the wrong keys must fail when it is set up, not when it is needed. */
  private void requireSame(Keys keys) {
    String other =
        database.first(
            "SELECT CASE WHEN device <> ? THEN 'key' ELSE 'password' END FROM lease"
                + (" WHERE device <> ? OR (password_check <> ? AND NOT " + OVER + ")"),
            row -> String.valueOf(row.text(0)),
            keys.device(),
            keys.device(),
            keys.passwordCheck());
    if (other == null) return;
    throw new StorageException(
        Reason.IN_USE,
        "the database belongs to a home server with another "
            + other
            + ": a standby needs a copy of the first one's keys folder",
        null);
  }

  /**
   * Returns false if the lease has run out.
   *
   * @param settled whether the holder has stopped doubting that the database is up to date
   */
  boolean renew(Grant grant, boolean settled) {
    int rows =
        database.update(
            ("UPDATE lease SET expires = " + EXPIRY)
                + (", settled_in = CASE WHEN ? THEN " + INCARNATION + " END" + MINE),
            settled,
            grant.epoch(),
            grant.holder());
    return rows == 1;
  }

  void release(Grant grant) {
    database.update("UPDATE lease SET expires = " + NOW + MINE, grant.epoch(), grant.holder());
  }
}
