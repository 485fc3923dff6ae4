package harbor.matrix.session;

import harbor.matrix.http.MatrixError;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each user's {@link Guest} record in the store and in the ledger. Either may be lost, or be
 * the older, since a copy can be put back and a standby has a ledger of its own. So every reading
 * merges the two. On the node's thread, but for the methods that give a future.
 */
final class Guests {
  private static final Logger LOG = LoggerFactory.getLogger(Guests.class);

  private final Node node;
  private final DeviceLedger ledger;
  private final String pepper;
  private final Clock clock;
  private final Consumer<UserId> onChange;

  /**
   * @param pepper the hash of the node's present password
   * @param onChange is told of each user whose sessions may have ended
   */
  Guests(Node node, DeviceLedger ledger, String pepper, Clock clock, Consumer<UserId> onChange) {
    this.node = node;
    this.ledger = ledger;
    this.pepper = pepper;
    this.clock = clock;
    this.onChange = onChange;
  }

  /** None if it is damaged. The other copy then mends it. */
  static Guest parse(UserId user, @Nullable String text) {
    try {
      return text == null ? Guest.NONE : Guest.parse(text);
    } catch (Malformed damaged) {
      LOG.warn("a copy of the sign-ins of {} is damaged", user);
      return Guest.NONE;
    }
  }

  Guest of(Replica replica, UserId user) {
    String note = Devices.noteOf(user).read(replica);
    Guest guest = parse(user, ledger.recordOf(user)).merge(parse(user, note));
    return note != null && ledger.earlierEntry(user.toString()) == null
        ? guest
        : guest.merge(new EarlierNotes(replica, user, ledger, pepper).read());
  }

  /** The record once a sign-in has resumed that device, but for the new token. */
  Guest resumed(Guest guest, DeviceId device, String secret) {
    return guest.with(device, each -> each.resumedWith(secret, pepper));
  }

  /** Brings the store and the ledger up to each other, at a server's start. */
  void reconcileAll(Replica replica) {
    Set<UserId> users = new HashSet<>(ledger.users());
    // That reads much, and so is done only for a ledger that is new, or of an earlier release.
    if (!ledger.isFilled()) users.addAll(replica.history().users());
    for (UserId user : users) bringUpToEachOther(replica, user);
    ledger.noteFilled();
    ledger.flushSoon();
  }

  /** Also notes the revocations of her devices. It writes only what differs. */
  void reconcile(Replica replica, UserId user) {
    bringUpToEachOther(replica, user);
    ledger.flushSoon();
  }

  private void bringUpToEachOther(Replica replica, UserId user) {
    Guest guest = withSanctions(of(replica, user), replica.history());
    if (guest.logins().isEmpty()) return;
    copyToLedger(replica, user, guest.text());
    if (!guest.text().equals(Devices.noteOf(user).read(replica)))
      write(replica, user, present -> withSanctions(present, replica.history()), refusal -> {});
  }

  void noteRevocations(Replica replica) {
    History history = replica.history();
    for (UserId user : ledger.users())
      if (history.isBadgeRevoked(user)
          || history.enrolmentsOf(user).stream().anyMatch(each -> history.isRevoked(each.device())))
        reconcile(replica, user);
  }

  private static Guest withSanctions(Guest guest, History history) {
    List<Guest.Sanction> sanctions = new ArrayList<>();
    for (Login each : guest.hosted()) {
      EventId event = sanctionOf(history, each.device());
      if (event != null) sanctions.add(new Guest.Sanction(each.device(), event));
    }
    return guest.withSanctions(sanctions);
  }

  /** An event by which the device is revoked, or null if it is not. */
  private static @Nullable EventId sanctionOf(History history, DeviceId device) {
    if (!history.isRevoked(device)) return null;
    Revocation revocation = history.revocationOf(device);
    if (revocation != null) return revocation.id();
    return history.venueSanctions().stream()
        .filter(each -> each.kind() != Kind.REVOCATION && device.user().equals(each.subject()))
        .max(Comparator.comparing(Placed::key))
        .map(Placed::id)
        .orElse(null);
  }

  /**
   * Completes once the change is in the store. The ledger's file gets it with its next write.
   *
   * @param change is judged with the write, so that no other can come between. It may refuse with a
   *     {@link MatrixError}
   */
  CompletableFuture<@Nullable Void> change(UserId user, BiFunction<Replica, Guest, Guest> change) {
    AtomicReference<MatrixError> objection = new AtomicReference<>();
    BiFunction<Replica, Guest, Guest> judged =
        (replica, before) -> {
          try {
            return revised(before, change.apply(replica, before));
          } catch (MatrixError refusal) {
            objection.set(refusal);
            return before;
          }
        };
    return Durably.write(
            node, (replica, done) -> write(replica, user, now -> judged.apply(replica, now), done))
        .thenApply(
            stored -> {
              MatrixError refusal = objection.get();
              if (refusal != null) throw refusal;
              return null;
            });
  }

  /** As {@link #change}, and it is in the ledger's file too. */
  CompletableFuture<@Nullable Void> changeInBoth(
      UserId user, BiFunction<Replica, Guest, Guest> change) {
    return change(user, change).thenCompose(stored -> ledger.flush());
  }

  /** The time orders the revisions of two machines that went on from the same older store. */
  private Guest revised(Guest before, Guest after) {
    return after.withEach(
        each ->
            each.equals(before.loginOf(each.device()))
                ? each
                : each.at(Math.max(each.revision() + 1, clock.wallMillis())));
  }

  /** Takes in the hosted devices of an earlier store, with all that opened them there. */
  CompletableFuture<@Nullable Void> restore(UserId user, boolean isEarlierForm, String versions) {
    return Durably.write(
            node,
            (replica, done) -> {
              Guest saved = Guest.NONE;
              if (isEarlierForm)
                saved = new EarlierNotes(replica, user, new DeviceLedger(), pepper).of(versions);
              else
                for (String each : versions.split("\n", -1)) saved = saved.merge(parse(user, each));
              Guest usable = saved.only(each -> Devices.keyOf(replica, each) != null);
              if (usable.logins().isEmpty()) done.accept(null);
              else write(replica, user, present -> present.merge(usable), done);
            })
        .thenCompose(stored -> ledger.flush());
  }

  private void write(
      Replica replica,
      UserId user,
      UnaryOperator<Guest> change,
      Consumer<@Nullable Refused> whenDurable) {
    Note<String> name = Devices.noteOf(user);
    List<Note<String>> earlier =
        name.isIn(replica) ? List.of() : EarlierNotes.namesOf(replica, user);
    replica.reviseNote(
        name,
        note -> change.apply(of(replica, user)).text(),
        refusal -> {
          if (refusal == null) {
            copyToLedger(replica, user, of(replica, user).text());
            for (Note<String> each : earlier) replica.putNote(each, null, triedOnce -> {});
            onChange.accept(user);
          }
          whenDurable.accept(refusal);
        });
  }

  /** The node's own key is not in the store, and its password is a token. */
  private void copyToLedger(Replica replica, UserId user, String record) {
    if (!user.equals(replica.device().user())) ledger.keep(user, record);
  }
}
