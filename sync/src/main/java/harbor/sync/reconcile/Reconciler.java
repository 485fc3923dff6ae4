package harbor.sync.reconcile;

import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldSet;
import harbor.sync.held.Local;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.sketch.Drawers;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's side of reconciliation as a listener. It compares sets of hashes, range by range:
 * digests that differ are asked about, until listings show exactly what either side lacks. Each
 * frame stands alone, so a meeting that is cut short keeps what it gained, and one answer serves
 * all.
 */
public final class Reconciler {

  private static final int SLIGHT = 8;
  private static final long STRANGER_MILLIS = 10_000;
  private static final int FEW_TO_OFFER = 3;
  private static final long SUSPICION_GAP_MILLIS = 20_000;

  /** A listing is not compared name by name with a range in which more than this are held. */
  private static final int COMPARED_MAX = 65_536;

  private static final int INQUIRIES_MAX = 16;
  private static final int INQUIRIES_WHILE_FULL_MAX = 4;

  /** However much is already on order, a difference is looked into after this long. */
  private static final long DISTRACTION_MAX_MILLIS = 45_000;

  private final Local local;
  private final HeldSet held;
  private final Fetcher fetcher;
  private final HomeLag homeLag;
  private final Shortfall shortfall;
  private final IntPredicate isAtHand;
  private final Appetites appetites;
  private final Appetites.Air air;
  private final Map<Neighbour, Inquiry> inquiries = new LinkedHashMap<>();
  private final Map<Integer, Integer> guesses = new Latest<>(64);
  private final Map<DeviceId, Integer> inquiriesWhileFull = new Latest<>(256);
  private final Stalemates stalemates;
  private final Stocktakes stocktakes;
  private long attentiveAt;
  private long distractedAt = Timers.LONG_AGO;
  private long suspectedAt = Timers.LONG_AGO;
  private long crossCheckedAt = Timers.LONG_AGO;
  private @Nullable Neighbour supplier;
  private long comparisonCount;

  /**
   * @param isAtHand whether an event has come, and waits to be stored
   */
  public Reconciler(
      Local local, Fetcher fetcher, IntPredicate isAtHand, Appetites appetites, Appetites.Air air) {
    this.appetites = appetites;
    this.air = air;
    this.local = local;
    this.held = local.held;
    this.fetcher = fetcher;
    this.homeLag =
        new HomeLag(
            local,
            () -> !isInquiring() && fetcher.credibleBulkCount() == 0,
            (home, range) -> inquire(home, range, 0, true));
    this.shortfall = new Shortfall(local, homeLag);
    this.isAtHand = isAtHand;
    this.stalemates = new Stalemates(local.timers);
    this.stocktakes =
        new Stocktakes(local, (neighbour, range) -> inquire(neighbour, range, 0, true));
    this.attentiveAt = local.timers.now();
    fetcher.onFailing(this::crossCheck);
  }

  /** Whether any neighbour's holdings have been compared with this node's since it started. */
  public boolean hasCompared() {
    return comparisonCount > 0;
  }

  public long comparisonCount() {
    return comparisonCount;
  }

  /** Whether it has been proved, since the start, to hold all that its neighbours do. */
  public boolean isLevel() {
    return stocktakes.isLevel();
  }

  /** Whether it has met someone, and that proof is still being gathered. */
  public boolean isTakingStock() {
    return stocktakes.isPending();
  }

  /**
   * @param mayAsk the neighbour is the one to turn to on its lane, and no catch-up is flowing
   */
  public void heard(Neighbour neighbour, boolean mayAsk) {
    homeLag.heard(neighbour);
    stocktakes.heard(neighbour, mayAsk && !isInquiring());
    if (neighbour == supplier && fetcher.bulkCount() == 0 && !isInquiring()) {
      supplier = null;
      if (neighbour.lane.floor.isHeld() && !neighbour.lane.isGivingCatchUp())
        inquire(neighbour, Range.ALL, 0, true);
    }
  }

  /** Whether a neighbour has lately counted more events in some range than this node now holds. */
  public boolean isBehind() {
    return shortfall.isFresh();
  }

  public boolean knowsOfGaps() {
    return shortfall.exists();
  }

  public int missingCount() {
    return shortfall.size();
  }

  public HomeLag homeLag() {
    return homeLag;
  }

  public OptionalLong gapsSpokenOfAt() {
    return shortfall.spokenOfAt();
  }

  /** A hub hears no digests but those it asks for, and would never learn that it lacks nothing. */
  public void compareOnce(Neighbour neighbour) {
    if (!hasCompared() && !isInquiring()) {
      inquire(neighbour, Range.ALL, 0, true);
    }
  }

  /**
   * A neighbour's talk is far ahead of what is held here. That tells of a split before any digest.
   */
  public void heardFarAhead(Neighbour neighbour) {
    // Followers would each ask another author, and be given the same listing by all of them.
    if (neighbour.lane.floor.isHeld()) suspectBacklog(neighbour);
  }

  /**
   * A hub that was never heard before has walked in, or been walked up to. A quiet one's digest may
   * be long in coming.
   */
  public void heardHub(Neighbour neighbour) {
    boolean settled = local.timers.since(local.startedAt) > SUSPICION_GAP_MILLIS;
    if (settled && neighbour.knownMillis() < STRANGER_MILLIS && !neighbour.lane.doubt.isRaised())
      suspectBacklog(neighbour);
  }

  private void suspectBacklog(Neighbour neighbour) {
    if (neighbour.isApart()
        || neighbour.lane.isBusy()
        || neighbour.lane.isCongested()
        || isInquiring()
        || fetcher.credibleBulkCount() > 3 * SLIGHT
        || local.timers.since(suspectedAt) < SUSPICION_GAP_MILLIS) return;
    suspectedAt = local.timers.now();
    inquire(neighbour, Range.ALL, SLIGHT, false);
  }

  /**
   * While catch-up flows nobody asks, so a stranger who replays a little could hold up the rest.
   */
  public void suspectTrickle(Neighbour hub) {
    if (!hub.lane.isBusy() || !fetcher.noticesTrickle()) return;
    inquire(hub, Range.ALL, SLIGHT, false);
    Inquiry inquiry = inquiries.get(hub);
    if (inquiry != null) inquiry.lead();
  }

  /** A neighbour who goes on to serve others gives no digest, so it is asked for one at the end. */
  public void supplied(Neighbour neighbour) {
    shortfall.supplied(neighbour);
    if (neighbour.isSpeaker() && held.hasJustCaughtUp()) supplier = neighbour;
  }

  /** See {@link Appetites#isPartial}. */
  public boolean isPartial() {
    return appetites.isPartial();
  }

  /**
   * Every summary passes through here first. Returns it without the digests that are let go, so
   * that nothing takes those for a sign that this node is behind.
   */
  public Item.Summary narrow(Item.Summary summary, Neighbour speaker) {
    appetites.heard(summary.appetite(), speaker);
    List<Item.Digest> heeded = new ArrayList<>();
    for (Item.Digest digest : summary.digests()) {
      if (heeds(digest, summary.salt(), speaker)) {
        heeded.add(digest);
        continue;
      }
      letGo(digest.range(), digest.count() - (long) held.count(digest.range()), speaker);
      Item.Digest newest = summary.newest();
      if (heeded.isEmpty()
          && newest != null
          && appetites.hasKeptUpWith(newest.count())
          && heeds(newest, summary.salt(), speaker)) heeded.add(newest);
      if (!local.isServer || !isInquiringOf(speaker)) break;
    }
    return new Item.Summary(summary.salt(), heeded, null, summary.appetite());
  }

  public boolean heeds(Item.Listing listing, Neighbour speaker) {
    return heedsDetailsOf(speaker) || local.self().equals(listing.asker());
  }

  /** A partial phone reads only the listings and sketches that it has asked for. */
  private boolean heedsDetailsOf(Neighbour speaker) {
    return local.isServer || !isPartial() || isInquiringOf(speaker) || hasJustAsked(speaker);
  }

  private boolean hasJustAsked(Neighbour speaker) {
    Inquiry inquiry = inquiries.get(speaker);
    return inquiry != null && inquiry.hasJustAsked() && !appetites.hasAbandoned(speaker);
  }

  private boolean heeds(Item.Digest digest, int salt, Neighbour speaker) {
    Range range = digest.range();
    long deficit = digest.count() - (long) held.count(range);
    if (deficit != 0 || held.hash(range, salt) != digest.hash())
      return appetites.mends(speaker, range, deficit);
    if (digest.count() > 0) appetites.noteMatch(speaker, range);
    held.deliver(range, digest.delivered());
    return true;
  }

  /** A server proves nothing by a phone that holds little. A phone has nothing more to prove. */
  private void letGo(Range range, long deficit, Neighbour speaker) {
    comparisonCount++;
    appetites.noteLetGo(speaker, deficit);
    Inquiry inquiry = inquiries.get(speaker);
    if (local.isServer) {
      if (inquiry != null) inquiry.explained(range);
      stocktakes.makeDo(speaker);
    } else {
      if (inquiry != null) inquiry.letGo(range);
      stocktakes.waive(speaker);
      homeLag.waive(speaker);
      shortfall.holdsOnly(speaker, Set.of());
    }
  }

  public void heard(Item.Summary summary, Neighbour speaker) {
    comparisonCount++;
    shortfall.counted(summary, speaker);
    for (Item.Digest digest : summary.digests()) {
      int deficit = digest.count() - held.count(digest.range());
      Inquiry inquiry = inquiries.get(speaker);
      boolean matches = deficit == 0 && held.hash(digest.range(), summary.salt()) == digest.hash();
      if (matches) prove(speaker, digest.range(), Set.of());
      if (matches || mayBeInFlight(digest.range(), deficit, speaker.lane)) {
        if (inquiry != null) inquiry.explained(digest.range());
      } else if ((inquiry != null && inquiry.isOpen())
          || isWorthALook(digest, summary.salt(), deficit, speaker)) {
        if (!solvesAlone(digest, summary.salt(), deficit, speaker))
          inquire(
              speaker,
              digest.range(),
              deficit,
              fitsSketch(digest, summary.salt(), deficit, speaker));
        else if (inquiry != null) inquiry.explained(digest.range());
      }
    }
  }

  /** Returns whether this node should list the same range in return. */
  public boolean heard(Item.Listing listing, Neighbour speaker) {
    Lane lane = speaker.lane;
    boolean leads = !lane.isBroadcast() || local.self().equals(listing.asker());
    if (held.count(listing.range()) > COMPARED_MAX) {
      takeFromOneFarBehind(listing, speaker, leads);
      return false;
    }
    List<Integer> mine = held.hints(listing.range());
    Set<Integer> lacking = new LinkedHashSet<>(listing.hints());
    mine.forEach(lacking::remove);
    boolean asked = inquiries.containsKey(speaker) && inquiries.get(speaker).hasJustAsked();
    follow(listing.range(), speaker, leads, lacking.size());
    if ((int) (held.hash(listing.range(), listing.salt()) >>> 32) == listing.hash()) {
      prove(speaker, listing.range(), Set.of());
      return false;
    }
    for (int hint : listing.hints()) {
      lane.ledger.mentioned(hint, speaker);
      lane.ledger.listed(hint);
    }
    Set<Integer> surplus = new LinkedHashSet<>(mine);
    listing.hints().forEach(surplus::remove);
    if (!appetites.admits(speaker, listing.range(), lacking, surplus)) {
      if (local.isServer) offered(listing.hints(), speaker);
      if (local.isServer) for (int hint : lacking) want(hint, speaker, listing.deputy(), 0);
      else if (speaker.saysServer()) offer(surplus, lane, asked && leads);
      letGo(local.isServer ? listing.range() : Range.ALL, 0, speaker);
      return false;
    }
    // A few may be this node's loss alone.
    long patience = lacking.size() < SLIGHT ? 0 : lane.floor.patienceMillis();
    for (int hint : lacking) want(hint, speaker, listing.deputy(), patience);
    settle(listing.range(), lacking, surplus, speaker);
    List<Integer> untold = new ArrayList<>(surplus);
    untold.removeIf(hint -> lane.ledger.wasListedWithin(3L * lane.bulkRoundTripMillis(), hint));
    boolean returns =
        asked && leads && lane.isBroadcast() && untold.size() > Math.max(2, mine.size() / 2);
    // If a bystander holds much more, the next digest will make it the one who asks.
    if (!returns && (leads || untold.size() < FEW_TO_OFFER)) offer(untold, lane, asked && leads);
    if (lacking.isEmpty() && surplus.isEmpty()) resolveCollision(mine, speaker);
    for (int hint : mine) {
      if (held.isShared(hint)
          && Collections.frequency(listing.hints(), hint) < Collections.frequency(mine, hint)) {
        push(hint, lane);
      }
    }
    return returns;
  }

  /** It is offered nothing, since the next digest makes it ask, a part at a time. */
  private void takeFromOneFarBehind(Item.Listing listing, Neighbour speaker, boolean leads) {
    Set<Integer> lacking = new LinkedHashSet<>(listing.hints());
    lacking.removeIf(held::hasHint);
    follow(listing.range(), speaker, leads, lacking.size());
    for (int hint : lacking) {
      want(hint, speaker, listing.deputy(), 0);
      shortfall.named(hint, speaker);
    }
  }

  public void heard(Item.Sketch sketch, Neighbour speaker) {
    if (!heedsDetailsOf(speaker)) return;
    Inquiry inquiry = inquiries.get(speaker);
    int deficit = sketch.count() - held.sketch().count(sketch.from(), sketch.to());
    boolean whole = sketch.from() == 0 && sketch.to() >= Drawers.COUNT;
    Optional<List<Integer>> difference =
        Math.abs(deficit) < sketch.sums().size()
            ? held.sketch().sums(sketch.from(), sketch.to()).differenceFrom(sketch.sums())
            : Optional.empty();
    Set<Integer> lacking = new LinkedHashSet<>();
    Set<Integer> surplus = new LinkedHashSet<>();
    for (int hint : difference.orElse(List.of()))
      (held.hasHint(hint) ? surplus : lacking).add(hint);
    if (difference.isEmpty() || lacking.size() - surplus.size() != deficit) {
      if (inquiry != null
          && inquiry.isOpen()
          && inquiry.hasJustAsked()
          && appetites.allowsOnlySketches(speaker)) {
        appetites.abandon(speaker, Range.ALL);
        letGo(Range.ALL, deficit, speaker);
      } else if (inquiry != null && inquiry.isOpen()) inquiry.needsRanges();
      else if (whole
          && Math.abs(deficit) >= sketch.sums().size()
          && deficit > 0
          && !isOnOrder(deficit)) inquire(speaker, Range.ALL, deficit, false);
      return;
    }
    comparisonCount++;
    // A sketch of no drawer matches everyone, so a part ends only the inquiry that asked for it.
    if (inquiry != null && (whole || inquiry.awaitsSketch())) inquiry.explained(Range.ALL);
    // What has only just come here may still be on its way there.
    held.newsWithin(Describer.settleMillis(speaker.lane)).forEach(surplus::remove);
    if (!appetites.admits(speaker, Range.ALL, lacking, List.of()) && !local.isServer) {
      letGo(Range.ALL, 0, speaker);
      return;
    }
    for (int hint : lacking) if (!isAtHand.test(hint)) fetcher.wantFrom(hint, speaker);
    if (whole) settle(Range.ALL, lacking, surplus, speaker);
    else for (int hint : lacking) shortfall.named(hint, speaker);
    boolean asked = inquiry != null && inquiry.hasJustAsked();
    if (whole || asked) offer(surplus, speaker.lane, asked && (!whole || surplus.size() < SLIGHT));
  }

  /** For what cannot be acted on now. The node must still know, and say, that it is behind. */
  public void noteGaps(Item item, Neighbour speaker) {
    if (item instanceof Item.Summary summary) shortfall.counted(summary, speaker);
    else if (item instanceof Item.Listing listing) offered(listing.hints(), speaker);
  }

  /** Catch-up that is offered is a gap too, and a hub learns of its gaps in no other way. */
  public void offered(List<Integer> hints, Neighbour speaker) {
    for (int hint : hints) if (!held.hasHint(hint)) shortfall.named(hint, speaker);
  }

  public void overheard(Item.Ask ask, Neighbour asker) {
    DeviceId to = ask.to();
    Inquiry inquiry = to == null ? null : inquiries.get(asker.lane.crowd.named(to));
    if (inquiry != null && inquiry.isOpen()) inquiry.overheard(ask);
  }

  private void want(int hint, Neighbour speaker, @Nullable DeviceId deputy, long patienceMillis) {
    if (isAtHand.test(hint)) return;
    if (deputy != null && !deputy.equals(local.self()))
      fetcher.want(hint, speaker.lane.crowd.named(deputy), true, patienceMillis);
    fetcher.want(hint, speaker, true, patienceMillis);
  }

  /** It is now known exactly how a range differs. */
  private void settle(Range range, Set<Integer> lacking, Set<Integer> surplus, Neighbour speaker) {
    Lane lane = speaker.lane;
    Inquiry inquiry = inquiries.get(speaker);
    boolean asked = inquiry != null && inquiry.hasJustAsked();
    for (int hint : lacking) shortfall.named(hint, speaker);
    // One who lacks much itself may have lost its disk too, and proves nothing.
    if (surplus.size() < SLIGHT) prove(speaker, range, lacking);
    else homeLag.prove(speaker, range, lacking);
    // The few events that were asked about must not queue behind names that may be made up.
    if (asked && lacking.size() < SLIGHT && lane.doubt.isRaised())
      for (int hint : lacking) if (!isAtHand.test(hint)) fetcher.hurry(hint, speaker);
  }

  /** In this range the speaker holds what this node does, and the {@code lacking} besides. */
  private void prove(Neighbour speaker, Range range, Set<Integer> lacking) {
    stocktakes.prove(speaker, range, lacking);
    homeLag.prove(speaker, range, lacking);
    if (!range.equals(Range.ALL)) return;
    shortfall.holdsOnly(speaker, lacking);
    fetcher.holdsOnly(speaker, lacking);
  }

  /** One damaged name would keep the node "catching up" for minutes, so its source is asked. */
  private void crossCheck(Neighbour source) {
    // What a feed has yet to send is most likely in its queue, with much that was never asked for.
    if (isInquiring()
        || isPartial()
        || source.lane.isCongested()
        || local.timers.since(crossCheckedAt) < SUSPICION_GAP_MILLIS) return;
    crossCheckedAt = local.timers.now();
    inquire(source, Range.ALL, 0, true);
  }

  private void follow(Range listed, Neighbour speaker, boolean leads, int lacking) {
    Inquiry inquiry = inquiries.get(speaker);
    if (inquiry != null) comparisonCount++;
    // Listings in return come unasked, and those that are lost must be asked for all the same.
    if (leads
        && speaker.lane.isBroadcast()
        && lacking >= 3 * SLIGHT
        && !speaker.lane.floor.wasTaken()
        && (inquiry == null || !inquiry.isOpen())) {
      inquire(speaker, Range.ALL, SLIGHT, false);
      inquiry = inquiries.get(speaker);
    }
    if (leads) speaker.lane.floor.take();
    if (inquiry == null) return;
    if (leads && speaker.lane.isBroadcast()) inquiry.lead();
    inquiry.explained(listed);
    if (!leads && lacking >= SLIGHT) inquiry.leaveToAnother();
  }

  private static void offer(Collection<Integer> surplus, Lane lane, boolean leads) {

    if (lane.offers.isPeerPaging()) return;
    for (int hint : surplus) if (!lane.offers.addIfAffordable(hint)) break;
    if (leads) lane.offers.hurry();
  }

  /** The same hints, and another hash: someone made two events with one hint. Swap the lot. */
  private void resolveCollision(List<Integer> hints, Neighbour speaker) {
    for (int hint : hints) fetcher.want(hint, speaker, true, 0);
  }

  /** Naming an event is no use to one who holds another with its hint. */
  private void push(int hint, Lane lane) {
    if (!lane.ledger.mayServe(hint, lane.bulkRoundTripMillis())) return;
    lane.ledger.served(hint);
    for (Event event : local.withHint(hint)) {
      if (lane.budget.affordsEvents(1, event.bytes().length))
        lane.sendEvent(event, true, false, Item.Slice.HOPS_MAX);
    }
  }

  /** Where the counts differ by one, the hashes probably differ by that event's hint. */
  private boolean solvesAlone(Item.Digest digest, int salt, int deficit, Neighbour speaker) {
    if (Math.abs(deficit) != 1) return false;
    int hint = deficit * (int) (digest.hash() - held.hash(digest.range(), salt));
    // Where there is doubt a guess fails more often, and the long way round more often still.
    if (speaker.lane.doubt.isGrave() && local.random.nextBoolean()) guesses.remove(hint);
    if (guesses.put(hint, hint) != null || held.hasHint(hint) != (deficit < 0)) return false;
    if (deficit > 0) fetcher.wantLost(hint, speaker);
    else speaker.lane.offers.add(hint, Item.Tone.BULK, 0);
    return true;
  }

  private boolean mayBeInFlight(Range range, int deficit, Lane lane) {
    if (deficit > 0) return false;
    // What has only just come here may still be on its way there. The next digest will tell.
    int inFlight =
        held.addedWithin((lane.isQuietCrowd() ? 2 : 1) * Describer.settleMillis(lane))
            .subSet(range.from(), true, range.to(), true)
            .size();
    return inFlight > 0 && -deficit <= inFlight;
  }

  private boolean isWorthALook(Item.Digest digest, int salt, int deficit, Neighbour speaker) {
    // One who is behind while catch-up flows is most likely being served.
    Lane lane = speaker.lane;
    boolean flows =
        lane.isBusy()
            || lane.isGivingCatchUp()
            || (lane.isBroadcast() && lane.wasBusy() && !speaker.isSpeaker());
    if (deficit < 0 && flows) return false;
    if (!speaker.lane.doubt.isGrave() && isOnOrder(deficit)) return false;
    int hintSum = (int) (digest.hash() - held.hash(digest.range(), salt));
    return stalemates.isWorthALook(speaker.device, hintSum);
  }

  private boolean isOnOrder(int deficit) {
    if (deficit < 0 || fetcher.count() == 0 || 2 * fetcher.count() < deficit) return false;
    if (local.timers.since(distractedAt) > DISTRACTION_MAX_MILLIS / 3)
      attentiveAt = local.timers.now();
    distractedAt = local.timers.now();
    if (local.timers.since(attentiveAt) < DISTRACTION_MAX_MILLIS) return true;
    attentiveAt = local.timers.now();
    return false;
  }

  /** Whether this node has a question open with the neighbour. */
  public boolean isInquiringOf(Neighbour neighbour) {
    Inquiry inquiry = inquiries.get(neighbour);
    return inquiry != null && inquiry.isOpen();
  }

  /** Whether this node is far behind the neighbour, and gets its names a page at a time. */
  public boolean isPagingFrom(Neighbour neighbour) {
    Inquiry inquiry = inquiries.get(neighbour);
    return inquiry != null && inquiry.isOpen() && inquiry.isPaging();
  }

  public boolean isInquiring() {
    for (Inquiry inquiry : inquiries.values()) if (inquiry.isOpen()) return true;
    return false;
  }

  /** A sketch is blind to two events with one hint, so what it has failed to end goes by ranges. */
  private boolean fitsSketch(Item.Digest digest, int salt, int deficit, Neighbour speaker) {
    int hintSum = (int) (digest.hash() - held.hash(digest.range(), salt));
    return (digest.range().from() == 0 || !speaker.isApart())
        && Drawers.suit(Math.abs((long) deficit), digest.count())
        && hintSum != 0
        && !stalemates.isStubborn(speaker.device, hintSum);
  }

  private void inquire(Neighbour speaker, Range range, int deficit, boolean fitsSketch) {
    // The answer is known, unless a stocktake has yet to hear it.
    if ((air.isSwamped(speaker.lane) && !local.isServer && !isTakingStock())) return;
    inquiries.values().removeIf(inquiry -> !inquiry.isOpen());
    // Made-up names must not leave a hub without a place.
    int places = speaker.isSpeaker() ? 2 * INQUIRIES_MAX : INQUIRIES_MAX;
    if (inquiries.size() >= places && !inquiries.containsKey(speaker)) return;
    if (!inquiries.containsKey(speaker) && !mayInquire(speaker.device)) return;
    Inquiry inquiry =
        inquiries.computeIfAbsent(speaker, each -> new Inquiry(each, local, fetcher, appetites));

    boolean slight = Math.abs(deficit) < SLIGHT;
    // After a split, what the speaker left out as unsettled is missing here too.
    inquiry.differs(
        slight || inquiry.isOpen() || speaker.isApart() ? range : Range.ALL,
        slight,
        deficit > 0,
        fitsSketch);
    if (Describer.isPaged(speaker.lane, deficit)) inquiry.askForNextPage();
  }

  /** A full node will never agree with anyone, but may hold what nobody else does. */
  private boolean mayInquire(DeviceId speaker) {
    if (!local.canStore())
      return inquiriesWhileFull.merge(speaker, 1, Integer::sum) <= INQUIRIES_WHILE_FULL_MAX;
    inquiriesWhileFull.clear();
    return true;
  }
}
