package harbor.sync.mesh;

import harbor.room.event.Event;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.frame.Scramble;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.Local;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Attachments;
import harbor.sync.link.Link;
import harbor.sync.relay.Landmarks;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How events reach the nodes of a unicast link from those that have a better source: members first.
 *
 * <p>A <i>well</i> is a node that gets everything another way: from a faster network, or from the
 * broadcasts of the same radio. On Wi-Fi without multicast it is the gateway. Each other node takes
 * the peer nearest to a well for its <i>feeder</i>, and tells it the rooms that it and those behind
 * it want. Events go both ways between the two, and take no other connection. The nodes that hang
 * from one network are its basin. Where two basins touch, peers that choose each other make a
 * <i>crossing</i>, which wants everything.
 *
 * <p>Where Bluetooth has lossy connections and no broadcasts, a tree for each author is quicker. So
 * under light talk only a well's own peers take part there. They do so even then, since a basin
 * that had to form in a flood would find no air left to form in.
 */
final class Basin {
  private static final long REVIEW_MILLIS = 1_000;

  /** A network is known by its hub, and must not be lost with every election. */
  private static final long NETWORK_MEMORY_MILLIS = 6_000;

  private static final long ELECTION_MILLIS = 15_000;
  private static final long CATCH_UP_MILLIS = 5_000;
  private static final long FLOW_MILLIS = 20_000;

  /** The most peers that a phone on Wi-Fi has, unless all the others were told to turn to it. */
  private static final int PHONE_PEERS_MAX = 32;

  /** Of a node that only hears broadcasts which cannot carry all the talk. */
  private static final int SWAMPED_DEPTH = 3;

  /** Long enough for a hub to be elected, or a gateway to answer. */
  private static final long TREES_AFTER_MILLIS = 20_000;

  /** A few dials take so long. */
  private static final long SEARCH_MILLIS = 60_000;

  private static final long ADOPTION_MILLIS = 60_000;
  private static final int ADOPTED_MAX = 16;
  private static final int BACKLOG_MIN = 30;

  final List<Runnable> onFeederChanged = new ArrayList<>();

  private final Local local;
  private final List<Partner> partners;
  private final Link link;
  private final Attachments attachments;
  private final Runnable onLeaving;
  private final Topics topics;

  private final Map<Integer, Long> adoptedAt = new Latest<>(ADOPTED_MAX);
  private final Timers.Alarm review;
  private Link.Reliance reliance = Link.Reliance.USUAL;
  private long starvedAt = Timers.LONG_AGO;
  private int name;

  private int depth = Item.Stand.NO_DEPTH;
  private @Nullable Partner feeder;
  private int wellName;
  private int wellDepth;
  private int greatestWellInReach;
  private long onNetworkAt = Timers.LONG_AGO;
  private long insideAt;
  private long caughtUpAt = Timers.LONG_AGO;
  private Set<Integer> wanted = Set.of();
  private long inPartitionAt = Timers.LONG_AGO;
  private long fedAt = Timers.LONG_AGO;
  private long overloadedAt = Timers.LONG_AGO;

  Basin(
      Link link, Local local, List<Partner> partners, Attachments attachments, Runnable onLeaving) {
    this.link = link;
    this.onLeaving = onLeaving;
    this.insideAt = local.timers.now();
    this.local = local;
    this.partners = partners;
    this.attachments = attachments;
    this.topics = new Topics(local);

    this.review = local.timers.alarm(this::review);
  }

  boolean isInside() {
    return depth != Item.Stand.NO_DEPTH;
  }

  boolean isFeeder(Partner partner) {
    return partner == feeder;
  }

  OptionalInt name() {
    return isInside() ? OptionalInt.of(name) : OptionalInt.empty();
  }

  /**
   * Each gateway on a Wi-Fi network has a basin, and crossings join those. The greatest name stands
   * for them all, or the network would pass for several, each in need of its own bridge.
   */
  OptionalInt networkName() {
    return isInside() ? OptionalInt.of(Math.max(name, greatestWellInReach)) : OptionalInt.empty();
  }

  /** The latest events of a room that this node has stored since it started, the oldest first. */
  List<Integer> latestOf(int room, int count) {
    return topics.latestOf(room, count);
  }

  /** Whether talk leaves this radio no air to spare. */
  boolean isFlooded() {
    return link.isLossless() && isSwamped();
  }

  /** Whether broadcasts cannot carry what is being said. */
  private boolean isSwamped() {
    return topics.isSwamped() || isToldOfFlood();
  }

  private boolean isToldOfFlood() {
    return feeder != null && feeder.tie.heard().flooded() && !isFloodDoubtful();
  }

  boolean isDense() {
    return link.isInDenseCrowd();
  }

  /** Whether the peer is this node's feeder, and is working through a backlog for it. */
  boolean isSendingBacklog(Partner partner) {
    return partner == feeder && !hasTrees() && local.timers.since(caughtUpAt) < FLOW_MILLIS;
  }

  boolean isOnNetwork() {
    return link.medium() == Link.Medium.WIFI
        ? depth == 0
        : local.timers.since(onNetworkAt) < NETWORK_MEMORY_MILLIS;
  }

  /** Its own rooms, and those of the nodes that depend on it. */
  Set<Integer> wanted() {
    return partners.isEmpty() ? topics.own() : wanted;
  }

  boolean isAdopted(int room) {
    return adoptedAt.containsKey(room);
  }

  void adopt(int room) {
    if (room == HeldRooms.VENUE || local.rooms.of(room) == null) return;
    if (adoptedAt.put(room, local.timers.now()) == null) reviewSoon();
  }

  void seekPeers() {
    starvedAt = local.timers.now();
    review.within(REVIEW_MILLIS);
  }

  /** A feeder that brings nothing is not believed against a peer that knows of no flood. */
  private boolean isFloodDoubtful() {
    return local.timers.since(fedAt) > 3 * FLOW_MILLIS
        && partners.stream()
            .map(partner -> partner.tie.heard())
            .anyMatch(
                stand -> stand.isInside() && stand.role() == Item.Role.NONE && !stand.flooded());
  }

  boolean isHeavy() {
    return topics.isHeavy() || isFlooded();
  }

  boolean isIdle(Partner partner) {
    return !hasTrees() && isInside() && partner.tie.heard().isInside() && !partner.tie.isFeeding();
  }

  boolean prefersFeed() {
    return isSwamped() && feeder != null && depth <= SWAMPED_DEPTH;
  }

  /** Trees cost hundreds of bytes for each connection, so they are built only where they serve. */
  long treesNeededInMillis() {
    if (hasTrees()) return 0;
    return isInside()
        ? Timers.NEVER
        : Math.max(0, TREES_AFTER_MILLIS - local.timers.since(insideAt));
  }

  boolean addChildrensRooms(Set<Integer> rooms) {
    boolean wantsAll = false;
    for (Partner partner : partners) {
      Tie tie = partner.tie;
      wantsAll |= tie.isCrossing() || (tie.isChild() && tie.heard().wantsAll());
      if (tie.isChild()) rooms.addAll(tie.heard().rooms());
    }
    return wantsAll;
  }

  /** Soon, so that one pass serves many changes. */
  void reviewSoon() {
    if (isActive()) review.within(20 + partners.get(0).lane.roundTripMillis() / 16);
    else if (isInside()) review.within(0);
  }

  void note(Arrival arrival) {
    if (link.mode() != Link.Mode.UNICAST || link.medium() == Link.Medium.INTERNET) return;
    if (topics.note(arrival)) reviewSoon();
    boolean isStale = isDense() && local.ages.isOld(arrival.event());
    if (link.isLossless() && attachments.broadcastsSlowly() && !isStale)
      topics.weigh(arrival, link.radiosInRange());
    // A node that has no peer must look for one.
    if (link.isLossless() && topics.isSwamped()) review.within(REVIEW_MILLIS);
  }

  /** Sees to the peers that are in a basin, and takes them out of the audience. */
  void spread(Arrival arrival, List<Item> preface, List<Partner> audience) {

    if (!isInside()) return;
    Partner source = sourceOf(arrival);
    if (source != null && source == feeder && arrival.bulk() && (isDense() || !arrival.repaired()))
      caughtUpAt = local.timers.now();
    if (source != null && (source == feeder || source.tie.isCrossing())) fedAt = local.timers.now();
    else if (source != null && !source.tie.isFeeding()) judgeFeeder(arrival);
    int room = Topics.roomOf(arrival.event());
    boolean calm = topics.isCalm(room);
    List<Partner> alsoWant = new ArrayList<>();
    for (Partner partner : audience) {
      boolean claimed = arrival.from() == null && arrival.claimed();
      if (partner == feeder && !hasTrees() && isSecondHand(arrival, source))
        partner.name(
            arrival.event().id().hint(),
            arrival.bulk() ? Item.Tone.BULK : Item.Tone.LIVE,
            2L * partner.lane.roundTripMillis());
      else if (partner.tie.isFeeding())
        partner.queue.add(
            arrival, hasTrees() ? preface : List.of(), calm, claimed, partner == feeder);
      else if (partner.tie.heard().depth() > 0 && partner.tie.heard().rooms().contains(room))
        alsoWant.add(partner);
    }
    audience.removeIf(partner -> partner.tie.isFeeding() || partner.tie.heard().isInside());
    if (topics.isCurrent(room)) remindOne(alsoWant, arrival);
  }

  /**
   * Whether to compare holdings with a peer. Each phone is behind in its own way while its feed
   * flows, and to find that out would cost more than the feed, and fetch it all a second time.
   */
  boolean comparesWith(Partner partner) {
    if (partner.tie.isFeeding()) return partner.queue.lag() == 0;
    Item.Stand stand = partner.tie.heard();
    if (!stand.isInside())
      return hasTrees() ? !partner.lane.channel.isFull() : treesNeededInMillis() == 0 || isInside();
    // Two wells of one network compare over that. Two networks with no name may not be one.
    boolean bothWells =
        isInside()
            && feeder == null
            && stand.depth() == depth
            && stand.basin() == name
            && name != Item.Partition.ofNetwork(Landmarks.UNNAMED_NETWORK).name();
    return !isFed() && (hasTrees() || !bothWells);
  }

  /** Whether a difference is worth looking into, where the peer holds so many fewer events. */
  boolean heeds(Partner partner, long fewer) {
    if (!partner.tie.isFeeding()) return comparesWith(partner) || (!hasTrees() && !isFed());
    int lag = partner.queue.lag();
    return (lag == 0 && !isFed())
        || (partner != feeder && fewer > lag && lag < Arrears.COUNT_MAX / 2);
  }

  /** A child's digest shows its feeder what the feed has left out. */
  boolean reportsTo(Partner partner) {
    return !isFlooded() && (partner == feeder || comparesWith(partner));
  }

  /** Whether what the event refers to is best left to the feed, which keeps each room's order. */
  boolean willBringPastOf(Event event) {
    int room = Topics.roomOf(event);
    // Where feeders change every minute, the last one's queue has gone with it.
    if (!hasTrees()) return isFed() && !wanted.contains(room);
    return isFed() && !(topics.own().contains(room) && topics.isCurrent(room));
  }

  /** Whether this node is behind on purpose, and being brought up at the pace of the air. */
  boolean isFed() {
    // In a dense crowd a feed pauses for seconds between its turns.
    long pauseMillis = isDense() ? FLOW_MILLIS : CATCH_UP_MILLIS;
    return (isHeavy() && isFlowing())
        || isFlooded()
        || (!hasTrees() && local.timers.since(caughtUpAt) < pauseMillis);
  }

  private boolean isFlowing() {
    return isInside() && local.timers.since(fedAt) < FLOW_MILLIS;
  }

  private boolean isActive() {
    return !partners.isEmpty() && link.medium() != Link.Medium.INTERNET;
  }

  private boolean hasTrees() {
    return link.medium() == Link.Medium.BLUETOOTH && !link.isLossless();
  }

  /** Whether it came from the basin's side, as from a former feeder, so the feeder has it too. */
  private boolean isSecondHand(Arrival arrival, @Nullable Partner source) {
    Neighbour from = arrival.from();
    if (from == null || from.lane.link.medium() != link.medium()) return false;
    return source == null || !source.lane.isToChild();
  }

  /** A second opinion, so that a feeder cannot keep a room's talk back unnoticed. */
  private void remindOne(List<Partner> alsoWant, Arrival arrival) {
    if (alsoWant.isEmpty()) return;
    Partner partner = alsoWant.get(local.random.nextInt(alsoWant.size()));
    partner.name(arrival.event().id().hint(), Item.Tone.LIVE, 2L * partner.lane.roundTripMillis());
  }

  /**
   * The event had to be fetched from a bystander. Only a feeder that brings nothing is to blame.
   */
  private void judgeFeeder(Arrival arrival) {
    if (feeder != null && arrival.repaired() && !isFlowing()) feeder.lapsed();
  }

  private @Nullable Partner sourceOf(Arrival arrival) {
    Neighbour from = arrival.from();
    for (Partner partner : partners) if (from != null && from.lane == partner.lane) return partner;
    return null;
  }

  private void review() {
    // On a full channel a feeder's backlog comes as a trickle, and would be lost by leaving it.
    if (local.held.hasJustCaughtUp()
        || local.timers.since(caughtUpAt) < FLOW_MILLIS
        || partners.stream().anyMatch(partner -> partner.queue.lag() > BACKLOG_MIN))
      topics.noteBacklog();
    Partner before = feeder;
    findPlace();
    if (feeder != before) onFeederChanged.forEach(Runnable::run);
    adoptedAt.values().removeIf(at -> local.timers.since(at) > ADOPTION_MILLIS);
    List<Partner> crossings = chooseCrossings();
    // Twice, since what it wants depends on which of its choices are returned.
    for (int round = 0; round < 2; round++) {
      Set<Integer> rooms = new TreeSet<>(topics.own());
      rooms.addAll(adoptedAt.keySet());
      boolean wantsAll = addChildrensRooms(rooms) || (hasTrees() && !topics.isHeavy());
      wantsAll |= attachments.addRoomsWantedBelow(link.medium(), rooms);
      wanted = rooms;
      for (Partner partner : partners)
        partner.tie.say(standFor(partner, crossings.contains(partner), wantsAll, rooms));
    }
    if (link.isLossless()) tellReliance();
    if (isOverloaded()) overloadedAt = local.timers.now();
    for (Partner partner : partners) partner.tie.settle(overloadedAt);
    if (isActive() || reliance != Link.Reliance.USUAL) review.within(REVIEW_MILLIS);
  }

  private void tellReliance() {
    // A well that every phone takes for just another listener would be left without children.
    boolean feedsNobody =
        !isDense() && partners.stream().noneMatch(partner -> partner.tie.isChild());
    boolean isFar = feeder == null || depth > SWAMPED_DEPTH;
    if (topics.isSwamped() && (isOnNetwork() ? feedsNobody : isFar)) starvedAt = local.timers.now();
    Link.Reliance now =
        prefersFeed()
            ? Link.Reliance.CONNECTIONS_ONLY
            : local.timers.since(starvedAt) < SEARCH_MILLIS
                ? Link.Reliance.MORE_CONNECTIONS
                : Link.Reliance.USUAL;
    if (now != reliance) link.setReliance(now);
    reliance = now;
  }

  private boolean isOverloaded() {
    if (partners.isEmpty() || !topics.isHeavy()) return false;
    SharedChannel channel = partners.get(0).lane.channel;
    return topics.isHeavyNow() || channel.isFull() || channel.isCongested();
  }

  private Item.Stand standFor(
      Partner partner, boolean crossing, boolean wantsAll, Set<Integer> rooms) {
    if (!isInside()) return Item.Stand.OUTSIDE;
    if (crossing) return new Item.Stand(name, depth, Item.Role.CROSSING, true, List.of());
    boolean feeds = partner == feeder;
    List<Integer> named = new ArrayList<>(feeds ? rooms : topics.own());
    int fits =
        Math.min(
            Item.Stand.ROOMS_MAX, Item.Stand.roomsIn(partner.lane.room() - Dispatch.SERIAL_BYTES));
    return new Item.Stand(
        name,
        depthFor(partner),
        feeds ? Item.Role.FEEDER : Item.Role.NONE,
        feeds && (wantsAll || named.size() > fits),
        !feeds && (depth == 0 || !hasTrees())
            ? List.of()
            : List.copyOf(named.subList(0, Math.min(fits, named.size()))),
        link.isLossless() && isSwamped());
  }

  /**
   * To a peer that finds the broadcasts swamped, a node that only listens to them is no better
   * source. That peer may be its only relay, and would cut them both off by turning to it.
   */
  private int depthFor(Partner partner) {
    boolean onlyListens = feeder == null && link.isLossless() && !isOnNetwork();
    return onlyListens && partner.tie.heard().flooded() ? SWAMPED_DEPTH : depth;
  }

  /**
   * A node never takes its own child for its feeder. A longer loop counts its depth up until it is
   * too deep, and so comes apart within a few round trips.
   */
  private void findPlace() {
    boolean wasInside = isInside();
    boolean takesPart = local.canStore() && isActive();
    int ownDepth = takesPart && isWell() ? wellDepth : Item.Stand.NO_DEPTH;
    feeder = takesPart ? nearestPeer(ownDepth) : null;

    depth = feeder == null ? ownDepth : feeder.tie.heard().depth() + 1;
    name = feeder == null ? wellName : feeder.tie.heard().basin();

    greatestWellInReach = 0;
    for (Partner partner : partners)
      if (partner.tie.heard().depth() == 0)
        greatestWellInReach = Math.max(greatestWellInReach, partner.tie.heard().basin());
    if (wasInside) insideAt = local.timers.now();
    if (wasInside && !isInside()) onLeaving.run();
  }

  /** If so, this also notes the name and the depth that the node has as one. */
  private boolean isWell() {
    if (link.medium() == Link.Medium.WIFI) {
      wellName = Item.Partition.ofHub(Item.Route.rootOf(local.self())).name();
      if (local.device.enrolment().badge().role() == Role.GATEWAY) {
        wellName = Item.Partition.ofNetwork(wellName).name();
        return true;
      }
      // Of several phones that have so many peers, one is enough.
      return partners.size() > PHONE_PEERS_MAX
          && partners.stream()
              .map(partner -> partner.tie.heard())
              .noneMatch(stand -> stand.depth() == 0 && stand.basin() > wellName);
    }
    List<Integer> networks = attachments.networksAbove(link.medium());
    OptionalInt partition = attachments.partitionOn(link.medium());
    if (!networks.isEmpty()) {
      onNetworkAt = local.timers.now();
      wellName = Item.Partition.ofNetwork(networks.get(0)).name();
    }
    boolean onNetwork = local.timers.since(onNetworkAt) < NETWORK_MEMORY_MILLIS;
    boolean swamped = isSwamped();
    if (partition.isPresent() && !(onNetwork && swamped)) wellName = partition.getAsInt();
    wellDepth = onNetwork || !swamped ? 0 : SWAMPED_DEPTH;
    if (partition.isPresent()) inPartitionAt = local.timers.now();
    // Between two hubs it still hears most of the talk, and its children have nowhere better to go.
    boolean listens =
        local.power().listens() && local.timers.since(inPartitionAt) < ELECTION_MILLIS;
    return onNetwork || listens;
  }

  private @Nullable Partner nearestPeer(int ownDepth) {
    // A basin comes apart from its edge, so that no child loses its feed before it has had the
    // rest.
    boolean isNeeded =
        topics.isHeavy()
            || (topics.mayHaveLeftBacklog()
                && partners.stream().anyMatch(partner -> partner.tie.isChild()));
    int deepest = hasTrees() && !isNeeded ? 1 : Item.Stand.NO_DEPTH - 1;
    Partner best = null;
    for (Partner partner : partners) {
      Item.Stand stand = partner.tie.heard();
      if (stand.depth() >= Math.min(ownDepth, deepest)
          || stand.role() == Item.Role.FEEDER
          || partner.isShunned()) continue;
      if (best == null || stand.depth() < best.tie.heard().depth() + (partner == feeder ? 1 : 0))
        best = partner;
    }
    return best;
  }

  /**
   * One peer in each other basin. Both ends rank a connection alike, so the best of all is chosen
   * by both, and so are a few more.
   */
  private List<Partner> chooseCrossings() {
    List<Partner> foreign = new ArrayList<>(partners);
    foreign.removeIf(
        partner ->
            partner == feeder
                || !partner.tie.heard().isInside()
                || partner.tie.heard().role() == Item.Role.FEEDER
                || partner.tie.heard().basin() == name);
    int self = Item.Route.rootOf(local.self());
    foreign.sort(
        Comparator.<Partner>comparingInt(partner -> partner.tie.heard().depth())
            .thenComparingLong(partner -> Scramble.of(self ^ partner.root().orElse(0))));
    Set<Integer> basins = new TreeSet<>();
    List<Partner> chosen = new ArrayList<>();
    for (Partner partner : foreign)
      if (basins.add(partner.tie.heard().basin())) chosen.add(partner);
    return chosen;
  }
}
