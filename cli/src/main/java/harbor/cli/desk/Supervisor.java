package harbor.cli.desk;

import static java.util.Objects.requireNonNull;

import harbor.cli.venue.Inheritance;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.Secrets;
import harbor.node.Replica;
import harbor.node.folder.LagFile;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.Thefts;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Revocation;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * An organiser who has shown a badge at the desk. The badge enrols a key that is only in memory,
 * and only for a while, so a stolen desk cannot speak as staff. Not thread-safe.
 */
final class Supervisor {
  private static final long IDLE_MILLIS_MAX = 300_000;

  final String token = Secrets.drawText();
  private final SigningKey key = SigningKey.generate(new SecureRandom());
  private final Desk desk;
  private @Nullable Device device;
  private long usedAt = Clock.SYSTEM.steadyMillis();

  Supervisor(Desk desk) {
    this.desk = desk;
  }

  /** A retirement withdraws whatever its node lacks. */
  static boolean isCaughtUp(Desk desk) {
    LagFile.Lag lag = desk.ask(LagFile.Lag::of);
    return lag == LagFile.Lag.LEVEL || (lag == LagFile.Lag.ALONE && desk.file().onlyServer());
  }

  /** Waiting does not help then. */
  static boolean isCutOff(Desk desk) {
    return desk.ask(LagFile.Lag::of) == LagFile.Lag.ALONE && !desk.file().onlyServer();
  }

  VerifyingKey deviceKey() {
    return key.verifyingKey();
  }

  boolean hasExpired() {
    return Clock.SYSTEM.steadyMillis() - usedAt > IDLE_MILLIS_MAX;
  }

  /** Null until a badge has enrolled the key. */
  @Nullable String name() {
    return device == null ? null : device.enrolment().badge().name();
  }

  void enrol(Event event) {
    Venue venue = desk.ask(replica -> replica.device().venue());
    if (!(event instanceof Enrolment enrolment)
        || !enrolment.isGenuine(venue)
        || !enrolment.deviceKey().equals(deviceKey()))
      throw MatrixError.forbidden("That badge is not of this venue.");
    if (enrolment.badge().role() != Role.ORGANISER)
      throw MatrixError.forbidden("That is not an organiser's badge.");
    if (desk.ask(replica -> replica.history().isRevoked(enrolment.device())))
      throw MatrixError.forbidden("That badge has been revoked.");
    CompletableFuture<@Nullable Refused> held = new CompletableFuture<>();
    desk.node.tell(replica -> replica.host(enrolment, held::complete));
    Refused refusal = held.join();
    if (refusal != null) throw new CompletionException(refusal);
    device = new Device(venue, enrolment, key);
  }

  /**
   * Ends a badge. If it has been replaced, this also ends those that it replaces, and hands their
   * bans and levels on to its holder's next one. A repeat finishes what is left.
   */
  void retire(int badge, Revocation.Reason reason) {
    UserId user = begin(badge);
    if (desk.ask(replica -> desk.replacementOf(user, replica.history()) == null)) end(user, reason);
    else endWithPredecessors(user, reason);
  }

  /** Ends a replacement that the wrong person got, and unties it from its victim's badges. */
  void disown(int badge) {
    UserId user = begin(badge);
    if (desk.lineages().isImpostors(user)) return;
    if (!desk.lineages().canBeDisowned(user))
      throw MatrixError.forbidden("No desk has issued that badge in place of another.");
    // In this order, a cut that upholds the retirement keeps the disowning too.
    sign(EventId.VENUE, new Action.Disown(user));
    sign(EventId.VENUE, new Action.Retire(user, Revocation.Reason.STOLEN));
  }

  /** All its holder's badges end first. To {@link #retire} it again hands their bans on. */
  PrintedBadge replace(int lost, Revocation.Reason reason) throws IOException {
    desk.requireNoObstacle();
    UserId user = begin(lost);
    desk.requireEntitled(user);
    desk.requireCurrent(user);
    for (UserId each : desk.lineages().of(user))
      end(each, each.equals(user) ? reason : Revocation.Reason.LOST);
    return desk.replace(lost, true);
  }

  private UserId begin(int badge) {
    usedAt = Clock.SYSTEM.steadyMillis();
    UserId user = new UserId(desk.attendee(badge).badge());
    requireCaughtUp();
    return user;
  }

  /** Someone who has lost two badges gets the first one's bans by way of the second. */
  private void endWithPredecessors(UserId user, Revocation.Reason reason) {
    UserId predecessor = desk.lineages().predecessorOf(user);
    if (predecessor != null) endWithPredecessors(predecessor, Revocation.Reason.LOST);
    end(user, reason);
  }

  private void end(UserId user, Revocation.Reason reason) {
    if (!desk.ask(replica -> isEndedAs(reason, user, replica.history())))
      sign(EventId.VENUE, new Action.Retire(user, reason));
    List<UserId> working = desk.ask(replica -> desk.lineages().workingOf(user, replica.history()));
    if (!working.isEmpty()) handOverTo(working.get(0));
  }

  /** A theft is put on record even if the badge has ended, since it decides what is handed on. */
  private static boolean isEndedAs(Revocation.Reason reason, UserId user, History history) {
    return reason == Revocation.Reason.STOLEN
        ? Thefts.in(history).include(user)
        : history.isBadgeRevoked(user);
  }

  /** Erases the holder of this badge, under each of their badges. */
  void erase(int badge) {
    UserId named = begin(badge);
    for (UserId user :
        desk.ask(
            replica -> desk.erasedWith(named, Thefts.in(replica.history()), replica.history()))) {
      if (!desk.ask(replica -> replica.history().erasures().isErased(user)))
        sign(EventId.VENUE, new Action.Retire(user, Revocation.Reason.ERASED));
    }
  }

  private void requireCaughtUp() {
    if (!isCaughtUp(desk))
      throw new CompletionException(
          new Refused(Refused.Reason.CATCHING_UP, "the desk may lack events"));
  }

  private void handOverTo(UserId heir) {
    List<UserId> earlier =
        desk.ask(replica -> desk.lineages().inheritedBy(heir, replica.history()));
    if (desk.ask(replica -> Inheritance.includesVenueBan(replica.history(), heir, earlier)))
      sign(EventId.VENUE, new Action.Ban(heir));
    for (EventId id :
        desk.ask(replica -> Inheritance.roomsThatMayName(earlier, replica.history()))) {
      for (Action step : desk.ask(replica -> stepsIn(id, replica, earlier, heir))) sign(id, step);
    }
  }

  private List<Action> stepsIn(EventId id, Replica replica, List<UserId> earlier, UserId heir) {
    UserId signer = requireNonNull(device).user();
    Room room = replica.history().room(id);
    if (room == null || (room.joinRule() != JoinRule.PUBLIC && !room.isOfficial(signer)))
      return List.of();
    // A leave would also end her following.
    boolean stays = replica.followers().onlyFollows(room, signer);
    return Inheritance.in(room, replica.history(), heir, earlier).stepsFor(signer, room).stream()
        .filter(step -> !(stays && step instanceof Action.Leave))
        .toList();
  }

  private void sign(EventId room, Action action) {
    desk.sign(requireNonNull(device), room, action);
  }
}
