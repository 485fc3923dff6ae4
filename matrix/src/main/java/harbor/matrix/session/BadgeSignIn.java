package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.event.SignOut;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Turns a badge in a browser into a device on this node, as docs/client-api.md describes.
 * Signatures are checked on an executor that the caller gives, so that strangers cannot keep the
 * node's busy.
 */
public final class BadgeSignIn {
  /**
   * What the badge is to sign, the name that its user goes by, and whether it is the node's own.
   */
  public record Invitation(
      VerifyingKey deviceKey, byte[] challenge, String name, boolean isOwner) {}

  /** The salt is null if the device is kept already. */
  private record Guest(Device device, @Nullable String salt) {}

  private final Node node;
  private final CompletableFuture<Venue> venue;
  private final Devices devices;
  private final DeviceReuse reuse;
  private final Challenges challenges = new Challenges(Clock.SYSTEM);

  public BadgeSignIn(Node node, Sessions sessions) {
    this.devices = sessions.devices;
    this.reuse = sessions.reuse;
    this.node = node;
    this.venue = node.ask(replica -> replica.device().venue());
  }

  /** Badges are public too, so anyone may ask. It writes and remembers nothing. */
  public CompletableFuture<Invitation> invite(Badge badge, Executor caller) {
    return venue
        .thenAcceptAsync(here -> requireIssued(badge, here), caller)
        .thenCompose(issued -> node.ask(replica -> invitation(replica, badge)));
  }

  /** Completes once the device would survive a restart. */
  public CompletableFuture<Device> admit(
      Enrolment enrolment, byte[] challenge, byte[] proof, Executor caller) {
    return verify(enrolment, enrolment.badge().key(), challenge, proof, caller)
        .thenCompose(proved -> node.ask(replica -> guest(replica, enrolment)))
        .thenCompose(this::keep);
  }

  /** Remembers nothing, so anyone may ask. */
  public byte[] challengeFor(Enrolment enrolment) {
    return challenges.issue(enrolment.deviceKey());
  }

  /** For a browser that keeps its device's key. Completes once the enrolment is durable. */
  public CompletableFuture<Device> admitBrowser(
      Enrolment enrolment, byte[] challenge, byte[] proof, Executor caller) {
    return verify(enrolment, enrolment.deviceKey(), challenge, proof, caller)
        .thenCompose(proved -> node.ask(replica -> browserDevice(replica, enrolment)))
        .thenCompose(
            device ->
                Durably.write(node, (replica, done) -> replica.publish(enrolment, done))
                    .thenApply(held -> device));
  }

  /** The proof needs no challenge, since to repeat it ends only what its signer has ended. */
  public CompletableFuture<Void> verifyLogout(Enrolment enrolment, byte[] proof, Executor caller) {
    return venue.thenAcceptAsync(
        here -> {
          byte[] statement = here.statement(Challenges.PURPOSE, "logout".getBytes(US_ASCII));
          if (!enrolment.isGenuine(here) || !enrolment.deviceKey().verifies(statement, proof))
            throw MatrixError.forbidden("That is no proof of the device.");
        },
        caller);
  }

  /** For a browser whose logout is verified. Completes once the event is durable. */
  public CompletableFuture<@Nullable Void> signOut(Enrolment enrolment, Event signOut) {
    if (!SignOut.is(signOut) || !((RoomEvent) signOut).device().equals(enrolment.device()))
      throw MatrixError.invalid("That is not this device's sign-out.");
    // This host may never have heard of the device.
    return Durably.write(
            node,
            (replica, done) -> {
              if (replica.history().placed(enrolment.id()) != null) done.accept(null);
              else replica.publish(enrolment, done);
            })
        .thenCompose(
            known ->
                Durably.write(
                    node,
                    (replica, done) -> {
                      if (Devices.hasEnded(replica, enrolment.device())) done.accept(null);
                      else replica.publish(signOut, done);
                    }));
  }

  private CompletableFuture<Void> verify(
      Enrolment enrolment, VerifyingKey prover, byte[] challenge, byte[] proof, Executor caller) {
    return venue.thenAcceptAsync(
        here -> {
          if (!enrolment.isGenuine(here)) throw MatrixError.forbidden("That is a forgery.");
          challenges.redeem(challenge, proof, prover, enrolment, here);
        },
        caller);
  }

  private static Device browserDevice(Replica replica, Enrolment enrolment) {
    EndNotice.throwIfDue(replica, null);
    Badge host = replica.device().enrolment().badge();
    if (host.equals(enrolment.badge())) throw notHosted("This is the node's own badge.");
    requireWelcome(host, enrolment.badge());
    if (replica.history().isRevoked(enrolment.device())) throw revoked(replica, enrolment.author());
    if (Devices.hasEnded(replica, enrolment.device()))
      throw MatrixError.forbidden("This device has signed out. Sign in with the badge.");
    requireName(enrolment);
    return Session.browserDevice(replica.device().venue(), enrolment);
  }

  /** A stub is genuine, but no node would store it. */
  private static void requireName(Enrolment enrolment) {
    if (enrolment.isStub()) throw MatrixError.invalid("The enrolment lacks its badge's name.");
  }

  private static MatrixError revoked(Replica replica, UserId user) {
    MatrixError error =
        new MatrixError(403, "CHAT.HARBOR_REVOKED", "The organiser has revoked this badge.");
    return replica.history().erasures().isErased(user)
        ? error.with(Json.object().put("chat.harbor.erased", true))
        : error;
  }

  private Invitation invitation(Replica replica, Badge badge) {
    VerifyingKey key = keyFor(replica, badge);
    String name = replica.history().displayName(badge.user());
    return new Invitation(
        key,
        challenges.issue(key),
        name != null ? name : badge.name(),
        badge.user().equals(replica.device().user()));
  }

  private Guest guest(Replica replica, Enrolment enrolment) {
    Badge badge = enrolment.badge();
    if (!keyFor(replica, badge).equals(enrolment.deviceKey())) throw Challenges.stale();
    Device present = present(replica, badge);
    if (present != null) return new Guest(present, null);
    requireName(enrolment);
    if (enrolment.encryptionKey() != null)
      throw MatrixError.invalid(
          "A hosted device enrols no encryption key, so that others know it.");
    String salt = devices.nextSalt(badge);
    SigningKey key = HostedDevice.keyOf(replica.device(), badge, salt);
    return new Guest(new Device(replica.device().venue(), enrolment, key), salt);
  }

  /** The enrolment first, since the badge's allowance may refuse it. */
  private CompletableFuture<Device> keep(Guest guest) {
    Device device = guest.device();
    if (guest.salt() == null) return completedFuture(device);
    HostedDevice hosted = new HostedDevice(guest.salt(), device.enrolment(), "", false, 0);
    AtomicBoolean isTaken = new AtomicBoolean();
    return Durably.write(node, (replica, done) -> replica.host(device.enrolment(), done))
        .thenCompose(
            held ->
                Durably.write(
                    node,
                    (replica, done) ->
                        replica.reviseNote(
                            Devices.noteOf(device.user()),
                            // Judged with the write, so that two sign-ins at once cannot share a
                            // device.
                            note -> {
                              isTaken.set(
                                  Devices.idsOf(replica, device.user()).contains(device.id()));
                              return isTaken.get()
                                  ? requireNonNull(note)
                                  : devices.noteWith(replica, hosted);
                            },
                            done)))
        .thenApply(
            noted -> {
              if (isTaken.get()) throw Challenges.stale();
              return device;
            });
  }

  private VerifyingKey keyFor(Replica replica, Badge badge) {
    EndNotice.throwIfDue(replica, null);
    requireWelcome(replica.device().enrolment().badge(), badge);
    Device present = present(replica, badge);
    VerifyingKey key =
        (present != null
                ? present.key()
                : HostedDevice.keyOf(replica.device(), badge, devices.nextSalt(badge)))
            .verifyingKey();
    if (replica.history().isRevoked(DeviceId.of(badge.user(), key)))
      throw revoked(replica, badge.user());
    return key;
  }

  /** Null if the sign-in is to make a new device. */
  private @Nullable Device present(Replica replica, Badge badge) {
    if (badge.user().equals(replica.device().user())) return replica.device();
    return reuse.deviceFor(replica, badge, devices);
  }

  private static void requireIssued(Badge badge, Venue here) {
    if (badge.isIssuedBy(here)) return;
    throw new MatrixError(403, "CHAT.HARBOR_OTHER_VENUE", "This badge is not of this venue.");
  }

  /** A hosted device of a home server's badge could give receipts in its name. */
  private static void requireWelcome(Badge host, Badge badge) {
    if (badge.equals(host)) return;
    if (isPersonal(host)) throw notHosted("This phone is for its owner's badge only.");
    if (!isPersonal(badge) || badge.user().equals(host.user())) {
      throw notHosted("This badge is for a machine.");
    }
  }

  static boolean isPersonal(Badge badge) {
    return badge.role() == Role.ATTENDEE || badge.role() == Role.ORGANISER;
  }

  private static MatrixError notHosted(String why) {
    return new MatrixError(403, "CHAT.HARBOR_NOT_HOSTED", why);
  }
}
