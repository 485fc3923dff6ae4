package harbor.android.store;

/** An older Harbor enrolled the device. This one can read neither that nor what it has signed. */
public final class KeyTooOldException extends KeyLostException {
  private static final long serialVersionUID = 1;

  KeyTooOldException() {
    super("an older Harbor wrote the key file", null);
  }
}
