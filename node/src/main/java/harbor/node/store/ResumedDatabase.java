package harbor.node.store;

/**
 * Copies the log that an earlier run left into the file, so that the log starts afresh. That waits
 * for the first write, so a node that finds damage before then has changed nothing.
 */
final class ResumedDatabase extends ForwardingDatabase {
  private final Runnable checkpoint;
  private boolean hasBegun;

  ResumedDatabase(Database database, Runnable checkpoint) {
    super(database);
    this.checkpoint = checkpoint;
  }

  @Override
  public void begin() {
    if (!hasBegun) {
      hasBegun = true;
      try {
        checkpoint.run();
      } catch (StorageException e) {
        // The log is synced, so it may as well grow until SQLite's next checkpoint.
        if (e.isFatal()) throw e;
      }
    }
    super.begin();
  }
}
