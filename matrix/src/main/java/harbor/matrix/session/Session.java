package harbor.matrix.session;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A client that has logged in.
 *
 * @param device signs what the client sends, unless {@link #keyInBrowser}
 * @param client what Matrix calls the device id: the scope of the client's transaction ids
 * @param firstDevice the user's first on this node, or else the browser's own. Transaction ids are
 *     kept under it, so that they hold across sign-ins
 * @param drawsPolls whether polls are given to it as Element has them, and not as text
 */
public record Session(Device device, String client, DeviceId firstDevice, boolean drawsPolls) {
  public static final int TRANSACTION_LENGTH_MAX = 255;

  /** The Matrix devices that Harbor's own app uses. */
  private static final Set<String> APPS = Set.of("APP", Sessions.PASSWORD_CLIENT);

  /** What the id of any other begins with that is to have polls as text. */
  private static final String TEXT_ONLY = "TEXT";

  public Session(Device device, String client, DeviceId firstDevice) {
    this(device, client, firstDevice, false);
  }

  /** No request says what a client can draw, and Element in a browser has the browser's name. */
  public Session usedBy(String userAgent) {
    boolean mayBeElement = userAgent.startsWith("Mozilla") || userAgent.startsWith("Element");
    return mayBeElement
            && !keyInBrowser()
            && !APPS.contains(client)
            && !client.startsWith(TEXT_ONLY)
        ? new Session(device, client, firstDevice, true)
        : this;
  }

  /** A new Matrix device's id. Two clients that run in browsers are known to draw no polls. */
  public static String clientCalled(String displayName) {
    boolean drawsNone = displayName.startsWith("Hydrogen") || displayName.startsWith("Cinny");
    return (drawsNone ? TEXT_ONLY : "") + Secrets.drawText();
  }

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
