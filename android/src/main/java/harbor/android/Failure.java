package harbor.android;

import harbor.android.store.KeyLostException;
import harbor.android.store.KeyTooOldException;
import harbor.node.store.StorageException;
import java.net.BindException;

/** Why the node does not run, and the words for it. */
public enum Failure {
  NO_ROOM(R.string.no_room, R.string.no_room_text, R.string.try_again),
  PORT_TAKEN(R.string.port_taken, R.string.port_taken_text, R.string.port_taken_mend),
  KEY_LOST(R.string.key_lost, R.string.key_lost_text, R.string.key_lost_mend),
  KEY_TOO_OLD(R.string.too_old, R.string.key_too_old_text, R.string.key_lost_mend),
  DAMAGED(R.string.damaged, R.string.damaged_text, R.string.damaged_mend),
  TOO_OLD(R.string.too_old, R.string.too_old_text, R.string.damaged_mend),
  OTHER(R.string.failed, R.string.failed_text, R.string.try_again);

  public final int title;
  public final int text;
  public final int mend;

  Failure(int title, int text, int mend) {
    this.title = title;
    this.text = text;
    this.mend = mend;
  }

  static Failure of(Throwable thrown) {
    for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
      if (cause instanceof KeyTooOldException) return KEY_TOO_OLD;
      if (cause instanceof KeyLostException) return KEY_LOST;
      if (cause instanceof BindException) return PORT_TAKEN;
      if (cause instanceof StorageException storage) {
        if (storage.reason() == StorageException.Reason.FULL) return NO_ROOM;
        if (storage.reason() == StorageException.Reason.DAMAGED) return DAMAGED;
        if (storage.reason() == StorageException.Reason.TOO_OLD) return TOO_OLD;
      }
      // Java gives a full disk no exception of its own.
      if (String.valueOf(cause.getMessage()).contains("No space left")) return NO_ROOM;
    }
    return OTHER;
  }

  /** A key that seems lost may be back: some Keystores say so while they are only busy. */
  boolean mayPass() {
    return this != DAMAGED && this != TOO_OLD && this != KEY_TOO_OLD;
  }
}
