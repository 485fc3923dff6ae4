package harbor.sync.custody;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldSet.Stage;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.reconcile.ReconciliationPolicy;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings <em>cargo</em> to a server: the events that none is known to have, however old they are
 * and whatever their rooms.
 *
 * <p>A phone offers its cargo to the neighbours on its way up. They fetch what they lack, and offer
 * it in turn. A server answers that it has it, and that word comes back the same way. Phones that
 * are cut off offer it to each other too, so that whoever walks away has it. Where whole stores are
 * compared, digests do all this, and nothing is said here.
 */
public final class CargoForwarder {
  /**
   * Whom to offer cargo on a lane.
   *
   * @param to null for a hub, which speaks to the hubs and servers around it
   * @param leadsUp a server is more likely that way than any other
   */
  public record Way(Lane lane, @Nullable Neighbour to, boolean leadsUp) {
    @Nullable DeviceId address() {
      return to == null ? null : to.address();
    }
  }

  private static final long ROUND_MILLIS = 15_000;

  /** News is pushed to the servers anyway, and a digest may yet show that it has got there. */
  private static final long NEWS_MILLIS = 45_000;

  private static final long CUT_OFF_MILLIS = 120_000;
  private static final long REPEAT_MAX_MILLIS = 120_000;
  private static final int HINTS_PER_SUM = 16;
  private static final int OFFERS_AT_ONCE = 6;

  /** What the phones of a crowd that is cut off may fetch in a round, between them. */
  private static final int COPIES_PER_ROUND = 1_200;

  /** And so many of them speak in a round. */
  private static final int SPEAKERS_PER_ROUND = 20;

  private record Said(@Nullable Neighbour to, int cargoHash, long firstAt, long lastAt) {}

  private final SyncContext context;
  private final Fetcher fetcher;
  private final ReconciliationPolicy reconciliationPolicy;
  private final ReconciliationPolicy.Air air;
  private final ReceiptRouter receipts;
  private final AwaitedReceipts awaited;
  private final Pleas pleas;
  private final Supplier<List<Way>> ways;
  private final BooleanSupplier knowsOfServer;
  private final BooleanSupplier isPulling;
  private final Map<Lane, Said> said = new HashMap<>();
  private final Timers.Alarm round;
  private final Timers.Alarm reply;
  private final DecayingCounter fetched;
  private @Nullable Runnable pendingReply;

  public CargoForwarder(
      SyncContext context,
      Fetcher fetcher,
      ReconciliationPolicy reconciliationPolicy,
      ReconciliationPolicy.Air air,
      ReceiptRouter receipts,
      AwaitedReceipts awaited,
      Supplier<List<Way>> ways,
      BooleanSupplier knowsOfServer,
      BooleanSupplier isPulling) {
    this.isPulling = isPulling;
    this.context = context;
    this.fetcher = fetcher;
    this.reconciliationPolicy = reconciliationPolicy;
    this.air = air;
    this.receipts = receipts;
    this.awaited = awaited;
    this.pleas = new Pleas(context, fetcher, receipts, awaited);
    this.ways = ways;
    this.knowsOfServer = knowsOfServer;
    this.round = context.timers.alarm(this::runRound);
    this.reply = context.timers.alarm(this::sendReply);
    this.fetched = new DecayingCounter(context.timers, ROUND_MILLIS);
    if (!context.isServer)
      round.after(Math.floorMod(Item.Route.rootOf(context.self()), ROUND_MILLIS));
  }

  /** For every new event but those that were pulled, which their source still answers for. */
  public void stored(Arrival arrival) {
    pleas.stored(arrival.event());
    Neighbour from = arrival.from();
    if (isCargo(arrival)) context.held.raise(arrival.event(), Stage.CARGO);
    else if (!context.isServer && from != null && from.saysServer() && !arrival.claimed())
      context.held.raise(arrival.event(), Stage.DELIVERED);
  }

  /** Where digests bring no word of a server that is near, only author and custodian ask for it. */
  public boolean isCargo(Arrival arrival) {
    Neighbour from = arrival.from();
    if (context.isServer || from == null) return !context.isServer;
    if (arrival.claimed() && isForThisNode(null, from)) return true;
    // Its own device sees it to a server, and a whole crowd need not offer it too.
    if (arrival.isOfRoster()
        || (arrival.event() instanceof Enrolment && from.lane.isAmongStrangers())) return false;
    boolean differs = reconciliationPolicy.isPartial() || context.roster.isInDemand();
    if (from.saysServer() || !differs) return !from.saysServer();
    // A Wi-Fi may be a cut-off group's own, and counts only once a server has answered there. Those
    // behind its wells may not be told of that server, but they hear of deliveries.
    return isCutOff() && !(air.reachesNetwork() && knowsOfServer.getAsBoolean());
  }

  public void heard(Item.Cargo item, Neighbour from) {
    if (item instanceof Item.Manifest manifest) {
      if (!manifest.reply()) compare(manifest, from);
      else if (isForThisNode(manifest.to(), from)) offerDifference(manifest, from);
      else if (!context.isServer && !from.lane.isSpeaker()) pendingReply = null;
    } else if (item instanceof Item.Offer offer) {
      take(offer, from);
    } else if (item instanceof Item.Delivered delivered && !context.isServer) {
      context.held.deliver(delivered.hints());
      awaited.heardWordOf(delivered.hints());
    } else if (item instanceof Item.Overdue plea) {
      boolean isToMeeting = plea.to() == null && AwaitedReceipts.isMeeting(from.lane);
      if (isToMeeting || isForThisNode(plea.to(), from)) pleas.heard(plea, from);
    }
  }

  private void runRound() {
    round.after(ROUND_MILLIS);
    said.keySet().removeIf(lane -> !lane.isOpen());
    List<Way> all = ways.get();
    // A rush is news too, although it comes in parcels.
    if (all.stream().anyMatch(way -> way.lane().rush.wasHeavyWithin(NEWS_MILLIS))) return;
    boolean hasWayUp = all.stream().anyMatch(Way::leadsUp);
    boolean isPartial = reconciliationPolicy.isPartial();
    all.removeIf(way -> !isPartial && (way.to() == null || !way.to().isApart()));
    all.removeIf(way -> !way.leadsUp() && hasWayUp && (!isCutOff() || !hasSpareAir(way.lane())));
    if (!all.isEmpty() && isFarFromServers()) {
      Way one = all.get(context.random.nextInt(all.size()));
      if (one.lane().channel.wasLatelyFull()
          || context.random.nextInt(air.copies(one.lane())) >= SPEAKERS_PER_ROUND) return;
      all = List.of(one);
    }
    Range range = all.isEmpty() ? null : context.held.rangeOfCargo(NEWS_MILLIS);
    if (range == null) return;
    List<Integer> cargo = context.held.cargo(range);
    for (Way way : all) {
      if (!isDue(way, cargo.hashCode())) continue;
      DeviceId to = way.address();
      if (cargo.size() <= Item.Offer.HINTS_MAX)
        send(new Item.Offer(to, isCutOff(), cargo), way.lane());
      else {
        int parts = Math.min(Item.Manifest.SUMS_MAX, cargo.size() / HINTS_PER_SUM);
        send(new Item.Manifest(to, isCutOff(), false, range, sums(cargo, parts)), way.lane());
      }
    }
  }

  /** The same cargo is offered to the same neighbour at ever longer gaps. */
  private boolean isDue(Way way, int cargoHash) {
    long now = context.timers.now();
    Said last = said.get(way.lane());
    if (last == null || last.to() != way.to() || last.cargoHash() != cargoHash)
      last = new Said(way.to(), cargoHash, now, now);
    if (now - last.lastAt() < Math.min(REPEAT_MAX_MILLIS, (last.lastAt() - last.firstAt()) / 2))
      return false;
    said.put(way.lane(), new Said(way.to(), cargoHash, last.firstAt(), now));
    return true;
  }

  private void compare(Item.Manifest manifest, Neighbour from) {
    if (!takesFrom(manifest.to(), manifest.cutOff(), from) || !mayFetchOn(from.lane)) return;
    List<Integer> mine = sums(context.held.cargo(manifest.range()), manifest.sums().size());
    if (mine.equals(manifest.sums())) return;
    Item answer = new Item.Manifest(from.address(), isCutOff(), true, manifest.range(), mine);
    if (isForThisNode(manifest.to(), from)) {
      send(answer, from.lane);
    } else {
      pendingReply = () -> send(answer, from.lane);
      reply.within(from.lane.bulkTurnMillis());
    }
  }

  private void sendReply() {
    if (pendingReply != null) pendingReply.run();
    pendingReply = null;
  }

  private void offerDifference(Item.Manifest theirs, Neighbour to) {
    int parts = theirs.sums().size();
    List<Integer> cargo = context.held.cargo(theirs.range());
    List<Integer> mine = sums(cargo, parts);
    cargo.removeIf(
        hint -> mine.get(partOf(hint, parts)).equals(theirs.sums().get(partOf(hint, parts))));
    if (cargo.isEmpty()) return;
    said.remove(to.lane);
    // Whole parts, so that they match from then on; and not always the same, which may never.
    int first = context.random.nextInt(parts);
    cargo.sort(Comparator.comparingInt(hint -> (partOf(hint, parts) + first) % parts));
    int count = Math.min(cargo.size(), OFFERS_AT_ONCE * Item.Offer.HINTS_MAX);
    for (int at = 0; at < count; at += Item.Offer.HINTS_MAX) {
      List<Integer> some =
          List.copyOf(cargo.subList(at, Math.min(count, at + Item.Offer.HINTS_MAX)));
      if (!to.lane.budget.affordsNames(Integer.BYTES * some.size())) return;
      send(new Item.Offer(to.address(), isCutOff(), some), to.lane);
    }
  }

  private void take(Item.Offer offer, Neighbour from) {
    if (!takesFrom(offer.to(), offer.cutOff(), from)) return;
    List<Integer> delivered = new ArrayList<>();
    List<Integer> lacking = new ArrayList<>();
    for (int hint : offer.hints()) {
      List<Event> events = context.withHint(hint);
      boolean isDelivered = !events.isEmpty() || context.refusedIds.contains(hint);
      if (!isDelivered) lacking.add(hint);
      for (Event event : events)
        isDelivered &=
            context.isServer
                ? context.relievesCarriersOf(event)
                : context.held.raise(event, Stage.CARGO) == Stage.DELIVERED;
      if (isDelivered) delivered.add(hint);
    }
    // Most such cargo is at a server already, and a question takes a thirtieth of the air.
    boolean asksFirst =
        !context.isServer && air.reachesNetwork() && from.lane.link.isInDenseCrowd();
    for (int hint : asksFirst ? receipts.unansweredAmong(lacking, from) : lacking)
      fetch(hint, from);
    if (delivered.isEmpty() || !isForThisNode(offer.to(), from)) return;
    // Their authors and custodians may be cut off still, and the carrier may go back there.
    if (offer.cutOff()) receipts.answer(delivered, false, from);
    send(new Item.Delivered(delivered), from.lane);
  }

  /** With a server in reach, cargo takes one path. Without, everyone wants a copy. */
  private boolean mayFetchOn(Lane lane) {
    // A Wi-Fi may lead to no server either, and what came would only push out other cargo.
    if (isCutOff() && context.held.isFullOfCargo()) return false;
    return !isFarFromServers()
        || (!isPulling.getAsBoolean()
            && !lane.channel.wasLatelyFull()
            && fetched.count() * air.copies(lane) < COPIES_PER_ROUND);
  }

  private void fetch(int hint, Neighbour from) {
    if (!mayFetchOn(from.lane)) return;
    fetched.add(1);
    fetcher.want(hint, from, true, Fetcher.patienceMillis(from.lane));
  }

  private boolean takesFrom(@Nullable DeviceId to, boolean senderIsCutOff, Neighbour from) {
    return context.canStore()
        && (isForThisNode(to, from)
            || (senderIsCutOff
                && isCutOff()
                && air.servesAllAtOnce(from.lane)
                && hasSpareAir(from.lane)));
  }

  private boolean isForThisNode(@Nullable DeviceId to, Neighbour from) {
    if (!from.lane.isBroadcast() || context.isServer) return true;
    return to == null ? from.lane.isSpeaker() : to.equals(context.self());
  }

  private boolean hasSpareAir(Lane lane) {
    return !air.isSwamped(lane) && !lane.isCongested() && !lane.channel.wasLatelyFull();
  }

  private boolean isFarFromServers() {
    return isCutOff() && !air.reachesNetwork();
  }

  private boolean isCutOff() {
    return !context.isServer && context.held.millisSinceDelivery() > CUT_OFF_MILLIS;
  }

  private static List<Integer> sums(List<Integer> hints, int parts) {
    List<Integer> sums = new ArrayList<>(Collections.nCopies(parts, 0));
    for (int hint : hints) sums.set(partOf(hint, parts), sums.get(partOf(hint, parts)) + hint);
    return sums;
  }

  private static int partOf(int hint, int parts) {
    return Math.floorMod(hint, parts);
  }

  private static void send(Item item, Lane lane) {
    lane.send(Priority.RECONCILIATION, item);
  }
}
