package harbor.matrix.session;

import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Whom a room is read for. Rights are a user's, but sealed talk is opened for one sign-in.
 *
 * @param device null unless its key is on this node
 */
public record Reader(UserId user, @Nullable DeviceId device) {
  public static Reader keyless(UserId user) {
    return new Reader(user, null);
  }
}
