package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.node.Replica;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import org.jspecify.annotations.Nullable;

/**
 * The one device that a node has for each user: its own, or one that it hosts. On the node's
 * thread.
 *
 * <p>A hosted key is derived from the node's own key and a salt in the store. So a copy of the
 * store can sign nothing, and a key is lost together with the chains that it signed: after a lost
 * disk the guest gets a new device, which has no chain to fork.
 */
public final class Devices {
  private static final byte[] PURPOSE = "harbor/1/hosted".getBytes(UTF_8);

  /** A key that waits for its enrolment. */
  record Offer(byte[] salt, SigningKey key) {
    String noteWith(Enrolment enrolment) {
      // Without the name, which no erasure would find here.
      Event kept = enrolment.isErasable() ? enrolment.stub() : enrolment;
      return Secrets.text(salt) + " " + Secrets.text(kept.bytes());
    }
  }

  private final byte[] saltOfThisRun = Secrets.draw(32);

  public static String noteOf(UserId user) {
    return "hosted/" + user;
  }

  /** Derives no key, so it is cheap enough to ask for whoever claims to be the user. */
  static @Nullable DeviceId idOf(Replica replica, UserId user) {
    if (replica.device().user().equals(user)) return replica.device().id();
    String note = replica.note(noteOf(user));
    return note == null ? null : enrolmentIn(note).device();
  }

  private static Enrolment enrolmentIn(String note) {
    return (Enrolment) Event.decode(Secrets.bytes(note.substring(note.indexOf(' ') + 1)));
  }

  /** It may have been revoked. */
  public static @Nullable Device of(Replica replica, UserId user) {
    Device own = replica.device();
    if (own.user().equals(user)) return own;
    String note = replica.note(noteOf(user));
    if (note == null) return null;
    Enrolment enrolment = enrolmentIn(note);
    SigningKey key =
        keyOf(own, enrolment.badge(), Secrets.bytes(note.substring(0, note.indexOf(' '))));
    // They differ if the node's keys were lost, and its store was not.
    boolean fits = key.verifyingKey().equals(enrolment.deviceKey());
    return fits ? new Device(own.venue(), enrolment, key) : null;
  }

  /** The same until it is enrolled, and so there is no need to remember it. */
  Offer offer(Replica replica, Badge badge) {
    String replaced = replica.note(noteOf(badge.user()));
    byte[] salt =
        Secrets.derive(
            saltOfThisRun, badge.key().bytes(), String.valueOf(replaced).getBytes(UTF_8));
    return new Offer(salt, keyOf(replica.device(), badge, salt));
  }

  private static SigningKey keyOf(Device host, Badge badge, byte[] salt) {
    return new SigningKey(Secrets.derive(host.key().seed(), PURPOSE, salt, badge.key().bytes()));
  }
}
