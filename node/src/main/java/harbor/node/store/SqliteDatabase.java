package harbor.node.store;

/** An open SQLite file. */
public interface SqliteDatabase extends Database {
  /**
   * Runs a pragma on the connection that writes, and returns the first line of its answer, or "" if
   * it gives none.
   */
  String pragma(String pragma);

  /** Syncs the log, and then copies it into the file. Not within a transaction. */
  void checkpoint();

  /** As {@link #checkpoint}, and then cuts the log to nothing. */
  void emptyLog();

  @Override
  default int schemaVersion() {
    return Integer.parseInt(pragma("user_version"));
  }

  @Override
  default void setSchemaVersion(int version) {
    pragma("user_version = " + version);
  }
}
