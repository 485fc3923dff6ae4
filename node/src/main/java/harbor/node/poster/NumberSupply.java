package harbor.node.poster;

import static java.util.Objects.requireNonNull;

import harbor.node.Listener;
import harbor.node.Replica;
import harbor.node.Status;
import harbor.node.commit.Request;
import harbor.node.signing.Answer;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Issuances;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.Reservation;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.lane.Neighbour;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A server's numbers for the poster's visitors, and its consent to other servers' claims. A run
 * gives only numbers that it has claimed itself, and to which their lot's witness has consented. So
 * a number is in two stores and two {@link Ledger}s before anyone has it, and any of them keeps it
 * from being given again. See journal/poster.md.
 *
 * <p>It lasts for one run of the node, and is used on the node's thread.
 */
public final class NumberSupply implements Listener {
  private static final long REVIEW_MILLIS = 1_000;

  /** For so long another server must have been in reach, and have brought nothing of the past. */
  private static final long QUIET_MILLIS = 15_000;

  /** Any badge can pose as a neighbour, and must not shut the door by that. */
  private static final long SILENT_WITNESS_MILLIS_MAX = 120_000;

  /** A number that no one has had. */
  public record Grant(UserId number, Lot lot) {}

  /** Apart, so that no third server can spoil their lots. */
  private record Pair(UserId issuer, UserId witness) {}

  private final Replica replica;
  private final UserId self;
  private final Clock clock;
  private final Random random;
  private final Ledger ledger;
  private final long startedAt;
  private final long startedAtWall;
  private final Map<Pair, Claims> byPair = new LinkedHashMap<>();
  private final List<Stock> stocks = new ArrayList<>();
  private final Set<Reservation> beingSigned = new HashSet<>();

  /** What its ledger has and its store has lost. It is signed again, for its partners. */
  private final Set<Reservation> lost = new LinkedHashSet<>();

  private final BitSet enrolled = new BitSet();
  private final BitSet everClaimed = new BitSet();
  private final Headcount visitors = new Headcount();
  private @Nullable EventId room;
  private boolean isMakingRoom;
  private boolean hasCaughtUp;
  private boolean isClosed;
  private long quietSince;
  private long reportedAt;
  private long dueAt;

  public NumberSupply(Replica replica, Ledger ledger, Clock clock, Random random) {
    this.ledger = ledger;
    this.replica = replica;
    this.self = replica.device().user();
    this.clock = clock;
    this.random = random;
    startedAt = clock.steadyMillis();
    startedAtWall = clock.wallMillis();
    quietSince = startedAt;
    reportedAt = startedAt;
    dueAt = startedAt;
    lost.addAll(ledger.steps());
    lost.forEach(this::note);
    History history = replica.history();
    history.forEachInServersOwnRooms(this::placed);
    // To read every badge would take seconds.
    for (UserId user : history.users()) {
      enrolled.set(user.number());
      if (everClaimed.get(user.number())) visitors.heardOf(new BadgeRange(user, user));
    }
    replica.listen(this);
  }

  /** Takes on those of its own lots that it has not had. */
  public void add(List<Lot> lots) {
    for (Lot lot : lots)
      if (stocks.stream().noneMatch(each -> each.lot.range().equals(lot.range())))
        stocks.add(new Stock(lot, claimsOf(self, lot.witness()), enrolled, random));
    dueAt = clock.steadyMillis();
  }

  @Override
  public void placed(Placed placed) {
    if (placed.event() instanceof Enrolment enrolment && enrolment.badge().isVisitors()) {
      enrolled.set(enrolment.author().number());
      visitors.heardOf(new BadgeRange(enrolment.author(), enrolment.author()));
    }
    if (placed.event() instanceof RoomEvent event && event.clock() < startedAtWall)
      quietSince = clock.steadyMillis();
    if (placed.kind() != Kind.OPAQUE) return;
    Reservation step =
        Issuances.read(placed, Reservation.OPAQUE_CODE, Reservation::decode).orElse(null);
    if (step == null || !step.signer().equals(placed.roomEvent().sender())) return;
    Badge signer = replica.history().badgeOf(step.signer());
    if (signer == null || (signer.role() != Role.GATEWAY && signer.role() != Role.HOME)) return;
    if (replica.history().isBadgeRevoked(step.signer()) && step.step() == Reservation.Step.GIVEN)
      return;
    note(step);
    Reservation own = inOwnWords(step);
    if (own == null) return;
    lost.remove(own);
    ledger.add(own);
  }

  /** How this server would tell its partner of the step. Null if it cannot. */
  private @Nullable Reservation inOwnWords(Reservation step) {
    boolean isIssuer = step.issuer().equals(self);
    if (step.step() == Reservation.Step.RELEASE || step.step() == Reservation.Step.GIVEN)
      return isIssuer ? step : null;
    if (isIssuer) return step.as(Reservation.Step.CLAIM);
    return step.witness().equals(self) ? step.as(Reservation.Step.REMINDER) : null;
  }

  private void note(Reservation step) {
    if (step.step() == Reservation.Step.GIVEN) {
      visitors.heardOf(step.range());
      return;
    }
    claimsOf(step.issuer(), step.witness()).add(step);
    everClaimed.set(step.range().first().number(), step.range().last().number() + 1);
    dueAt = clock.steadyMillis();
  }

  /** Null if none is ready. */
  public @Nullable Grant take() {
    ledger.save();
    dueAt = clock.steadyMillis();
    while (true) {
      Stock fullest = stocks.stream().max(Comparator.comparingInt(Stock::ready)).orElse(null);
      UserId number = fullest == null ? null : fullest.take();
      if (fullest == null || number == null) return null;
      if (replica.history().isBadgeRevoked(number)) continue;
      visitors.given(number);
      return new Grant(number, fullest.lot);
    }
  }

  /** How many it can give while it reaches no other server. */
  public int ready() {
    return stocks.stream().mapToInt(Stock::ready).sum();
  }

  /** Whether waiting for a witness would not help. */
  public boolean isUsedUp() {
    return stocks.stream().allMatch(Stock::isUsedUp);
  }

  /** Whether it has numbers left, but only of lots whose claims have been lost. */
  public boolean hasForgotten() {
    return !isUsedUp() && stocks.stream().allMatch(each -> each.isUsedUp() || each.isForgotten());
  }

  /** Those who have had a number from any server, as far as it has heard. */
  public int visitorCount() {
    return visitors.total();
  }

  /** Leaves its stock to later runs. Completes once that is durable, or cannot be. */
  public CompletableFuture<?> close() {
    isClosed = true;
    List<CompletableFuture<?>> releases = new ArrayList<>();
    for (Stock stock : stocks)
      for (Reservation each : stock.release(true)) releases.add(sign(each));
    return CompletableFuture.allOf(releases.toArray(new CompletableFuture<?>[0]));
  }

  /**
   * To be called after each of the replica's turns.
   *
   * @return the {@link Clock#steadyMillis} by which the replica must have its next
   */
  public long advance() {
    long now = clock.steadyMillis();
    if (now < dueAt) return dueAt;
    dueAt = now + REVIEW_MILLIS;
    ledger.save();
    if (isClosed || isMakingRoom) return dueAt;
    if (room == null) room = Issuances.ownRoomOf(self, replica.history());
    if (room == null) {
      makeRoom();
      return now;
    }
    hasCaughtUp = hasCaughtUp || hasHeardAllInReach(now);
    if (!hasCaughtUp) return dueAt;
    int before = beingSigned.size();
    List.copyOf(lost).forEach(this::send);
    byPair.forEach(
        (pair, claims) -> {
          if (pair.witness().equals(self))
            claims.awaiting().forEach(each -> send(each.as(Reservation.Step.CONSENT)));
        });
    if (visitors.isReportDue() && now - reportedAt >= REVIEW_MILLIS) {
      reportedAt = now;
      for (Stock stock : stocks) visitors.reportsOn(stock.lot).forEach(this::send);
    }
    for (Stock stock : stocks) {
      stock.release(false).forEach(this::send);
      Reservation claim = stock.claimMore((now - startedAt) / 1_000);
      if (claim != null) send(claim);
    }
    return beingSigned.size() > before ? now : dueAt;
  }

  /**
   * If this disk is old, a third server may know what it and its partner have both forgotten. What
   * only servers out of reach have is not waited for, or an outage would shut the door.
   */
  private boolean hasHeardAllInReach(long now) {
    Set<UserId> witnesses = new HashSet<>();
    for (Stock each : stocks) witnesses.add(each.lot.witness());
    Set<UserId> near = new HashSet<>();
    for (Neighbour each : replica.sideChannel().neighbours()) near.add(each.device.user());
    near.retainAll(witnesses);
    // Two empty disks agree at once. One that is not has a room, which comes only with its past.
    boolean isAnyUnheard =
        now - startedAt < SILENT_WITNESS_MILLIS_MAX
            && near.stream().anyMatch(each -> Issuances.ownRoomOf(each, replica.history()) == null);
    Status status = replica.status();
    boolean reachesHome = status.role() != Role.HOME && status.online();
    boolean isInTouch = replica.isInTouch();
    if (isAnyUnheard || !(isInTouch || reachesHome || !replica.gatewaysNear().isEmpty())) {
      quietSince = now;
      return false;
    }
    return now - quietSince >= QUIET_MILLIS
        || (near.equals(witnesses) && isInTouch && !replica.completeness().isCatchingUp());
  }

  private Claims claimsOf(UserId issuer, UserId witness) {
    return byPair.computeIfAbsent(new Pair(issuer, witness), unknown -> new Claims());
  }

  private void makeRoom() {
    isMakingRoom = true;
    var unused =
        sign(EventId.VENUE, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL))
            .thenCompose(creation -> sign(creation.id(), new Action.Leave()))
            .whenComplete((left, refusal) -> isMakingRoom = false);
  }

  /** A consent or a report that is refused is tried again, and a claim is made anew. */
  private void send(Reservation step) {
    if (!beingSigned.add(step)) return;
    var unused =
        sign(step)
            .whenComplete(
                (event, refusal) -> {
                  beingSigned.remove(step);
                  if (refusal != null) for (Stock stock : stocks) stock.forget(step);
                });
  }

  private CompletableFuture<RoomEvent> sign(Reservation step) {
    return sign(requireNonNull(room), new Action.Reserve(step));
  }

  private CompletableFuture<RoomEvent> sign(EventId in, Action action) {
    CompletableFuture<RoomEvent> signed = new CompletableFuture<>();
    replica.submit(new Request(replica.device(), in, action, null), Answer.completing(signed));
    return signed;
  }
}
