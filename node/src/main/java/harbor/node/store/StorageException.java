package harbor.node.store;

import org.jspecify.annotations.Nullable;

/** The store could not do what was asked. Whatever was written since the last commit is gone. */
public final class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Reason {
    /** The disk or the quota is full. Reads still work, and writes will once there is room. */
    FULL,
    DAMAGED,
    /** A newer Harbor wrote this database. */
    TOO_NEW,
    /** An older Harbor wrote this database, and it cannot be migrated, or not by this reader. */
    TOO_OLD,
    IN_USE,
    /** The database is out of reach. This store is of no more use, and a new one may be. */
    LOST,
    FAILED
  }

  private final Reason reason;

  public StorageException(Reason reason, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.reason = reason;
  }

  static StorageException damaged(String finding) {
    return new StorageException(Reason.DAMAGED, "the database is damaged: " + finding, null);
  }

  /** Whether a node must stop. Writes might still seem to work, or one that failed may have. */
  public boolean isFatal() {
    return reason == Reason.DAMAGED || reason == Reason.LOST;
  }

  public Reason reason() {
    return reason;
  }
}
