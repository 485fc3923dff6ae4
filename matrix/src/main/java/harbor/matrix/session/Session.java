package harbor.matrix.session;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import org.jspecify.annotations.Nullable;

/**
 * A client that has logged in.
 *
 * @param device signs what the client sends, unless {@link #keyInBrowser}
 * @param client what Matrix calls the device id: the scope of the client's transaction ids
 * @param firstDevice the user's first on this node, or else the browser's own. Transaction ids are
 *     kept under it, so that they hold across sign-ins
 */
public record Session(Device device, String client, DeviceId firstDevice) {
  public static final int TRANSACTION_LENGTH_MAX = 255;

  /** A device whose key is in a browser, and not on this node. */
  static Device browserDevice(Venue venue, Enrolment enrolment) {
    return new Device(venue, enrolment, SigningKey.PLACEHOLDER);
  }

  public boolean keyInBrowser() {
    return device.key().isPlaceholder();
  }

  public UserId user() {
    return device.user();
  }

  public Reader reader() {
    return new Reader(user(), keyInBrowser() ? null : device.id());
  }

  /** The node-wide key for a transaction id. The purpose must have no space in it. */
  public String transaction(String purpose, String clientsId) {
    return scope() + purpose + " " + clientsId;
  }

  /** The client's id for a transaction, if it was this client's. */
  public @Nullable String clientsIdOf(String transaction) {
    if (!transaction.startsWith(scope())) return null;
    return transaction.substring(transaction.indexOf(' ', scope().length()) + 1);
  }

  /** Tells this client from all others, of any user. */
  public String scope() {
    return firstDevice + " " + client + " ";
  }
}
