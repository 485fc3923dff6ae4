package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.DeviceOffers.Offer;
import harbor.matrix.session.Sessions.Proof;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.event.SignOut;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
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

  private record Admission(Proof proof, BiConsumer<Replica, Consumer<@Nullable Refused>> enrol) {
    static Admission ofEnrolled(Proof proof) {
      return new Admission(proof, (replica, done) -> done.accept(null));
    }
  }

  private final Node node;
  private final CompletableFuture<Venue> venue;
  private final Function<Badge, CompletableFuture<?>> turnOf;
  private final Guests guests;
  private final DeviceOffers offers;
  private final Challenges challenges = new Challenges(Clock.SYSTEM);

  /**
   * @param turnOf is awaited once a badge is proved, before the node is troubled
   */
  public BadgeSignIn(Node node, Sessions sessions, Function<Badge, CompletableFuture<?>> turnOf) {
    this.turnOf = turnOf;
    this.guests = sessions.guests;
    this.offers = sessions.offers;
    this.node = node;
    this.venue = node.ask(replica -> replica.device().venue());
  }

  /**
   * Badges are public too, so anyone may ask. It writes and remembers nothing.
   *
   * @param resume a token or the password of a hosted device that is to be opened again
   */
  public CompletableFuture<Invitation> invite(
      Badge badge, @Nullable String resume, Executor caller) {
    return venue
        .thenAcceptAsync(here -> requireIssued(badge, here), caller)
        .thenCompose(issued -> node.ask(replica -> invitation(replica, badge, resume)));
  }

  /** Completes once the enrolment is durable, since the badge's allowance may refuse that. */
  public CompletableFuture<Proof> admit(
      Enrolment enrolment,
      byte[] challenge,
      byte[] proof,
      @Nullable String resume,
      Executor caller) {
    return verify(enrolment, enrolment.badge().key(), challenge, proof, caller)
        .thenCompose(proved -> node.ask(replica -> admission(replica, enrolment, resume)))
        .thenCompose(
            admission ->
                Durably.write(node, admission.enrol()).thenApply(held -> admission.proof()));
  }

  /** Remembers nothing, so anyone may ask. */
  public byte[] challengeFor(Enrolment enrolment) {
    return challenges.issue(enrolment.deviceKey());
  }

  /** For a browser that keeps its device's key. Completes once the enrolment is durable. */
  public CompletableFuture<Proof> admitBrowser(
      Enrolment enrolment, byte[] challenge, byte[] proof, Executor caller) {
    return verify(enrolment, enrolment.deviceKey(), challenge, proof, caller)
        .thenCompose(proved -> node.ask(replica -> browserDevice(replica, enrolment)))
        .thenCompose(
            device ->
                Durably.write(node, (replica, done) -> replica.publish(enrolment, done))
                    .thenApply(held -> Proof.of(device)));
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

  private CompletableFuture<?> verify(
      Enrolment enrolment, VerifyingKey prover, byte[] challenge, byte[] proof, Executor caller) {
    return venue
        .thenAcceptAsync(
            here -> {
              if (!enrolment.isGenuine(here)) throw MatrixError.forbidden("That is a forgery.");
              challenges.redeem(challenge, proof, prover, enrolment, here);
            },
            caller)
        .thenCompose(proved -> turnOf.apply(enrolment.badge()));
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

  private Invitation invitation(Replica replica, Badge badge, @Nullable String resume) {
    VerifyingKey key =
        offerTo(replica, guests.of(replica, badge.user()), badge, resume).key().verifyingKey();
    String name = replica.history().displayName(badge.user());
    return new Invitation(
        key,
        challenges.issue(key),
        name != null ? name : badge.name(),
        badge.user().equals(replica.device().user()));
  }

  private Admission admission(Replica replica, Enrolment enrolment, @Nullable String resume) {
    UserId user = enrolment.author();
    Offer offer = offerOf(enrolment, replica, guests.of(replica, user), resume);
    if (user.equals(replica.device().user()))
      return Admission.ofEnrolled(Proof.of(replica.device()));
    Proof proof =
        new Proof(
            new Device(replica.device().venue(), enrolment, offer.key()),
            "",
            // Judged again with the write, so that two sign-ins at once cannot share a device.
            (later, guest) -> {
              Guest taken =
                  offers.take(later, guest, offerOf(enrolment, later, guest, resume), enrolment);
              return resume == null ? taken : guests.resumed(taken, enrolment.device(), resume);
            });
    boolean isNew = offer.kind() == DeviceOffers.Kind.NEW;
    if (!isNew && Devices.isEnrolled(replica, enrolment.device()))
      return Admission.ofEnrolled(proof);
    requireName(enrolment);
    if (enrolment.encryptionKey() != null)
      throw MatrixError.invalid(
          "A hosted device enrols no encryption key, so that others know it.");
    return new Admission(
        proof,
        (later, done) -> {
          if (isNew) later.host(enrolment, done);
          else later.publish(enrolment, done);
        });
  }

  private Offer offerOf(
      Enrolment enrolment, Replica replica, Guest guest, @Nullable String resume) {
    Offer offer = offerTo(replica, guest, enrolment.badge(), resume);
    if (!offer.key().verifyingKey().equals(enrolment.deviceKey())) throw Challenges.stale();
    return offer;
  }

  private Offer offerTo(Replica replica, Guest guest, Badge badge, @Nullable String resume) {
    EndNotice.throwIfDue(replica, null);
    requireWelcome(replica.device().enrolment().badge(), badge);
    UserId user = badge.user();
    if (replica.history().isBadgeRevoked(user)) throw revoked(replica, user);
    Offer offer =
        user.equals(replica.device().user())
            ? new Offer(DeviceOffers.Kind.RESUMED, replica.device().key(), "")
            : offers.to(replica, guest, badge, resume);
    if (replica.history().isRevoked(DeviceId.of(user, offer.key().verifyingKey())))
      throw revoked(replica, user);
    return offer;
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
