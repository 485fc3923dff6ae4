package harbor.android.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The device's key cannot be had again. Enrolling anew with the same badge keeps the history. */
public class KeyLostException extends IOException {
  private static final long serialVersionUID = 1;

  KeyLostException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
