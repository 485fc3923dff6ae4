package harbor.sync.reconcile;

import harbor.room.identity.DeviceId;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldSet;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.pull.Pull;
import harbor.sync.pull.StoreSweep;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to sweep a neighbour's whole store: when its digest differs by no more than the
 * {@link ReconciliationPolicy} allow, and until this node is proved to be level. The pull does the
 * rest.
 */
public final class AntiEntropy {
  private static final int SLIGHT = 8;
  private static final int COMPARISONS_MAX = 16;
  private static final int SWEEPS_WHILE_FULL_MAX = 4;
  private static final long STRANGER_MILLIS = 10_000;
  private static final long TAKEOVER_MILLIS = 12_000;
  private static final long SUSPICION_GAP_MILLIS = 20_000;

  /** However much is already on order, a difference is looked into after this long. */
  private static final long DISTRACTION_MAX_MILLIS = 45_000;

  /** A digest that counted more than is held, while the difference seemed to be on order. */
  private record Postponed(Neighbour speaker, Item.Digest digest, int salt, long atMillis) {}

  private final SyncContext context;
  private final HeldSet held;
  private final Fetcher fetcher;
  private final Pull pull;
  private final ReconciliationPolicy reconciliationPolicy;
  private final ReconciliationPolicy.Air air;
  private final Digests digests;
  private final HomeLag homeLag;
  private final KnownGaps knownGaps;
  private final ServerSweeps serverSweeps;
  private final EventsInFlight inFlight;
  private final DifferenceBackoff differenceBackoff;
  private final InitialSyncCheck initialSyncCheck;
  private final Map<Neighbour, Comparison> comparisons = new LinkedHashMap<>();
  private final Map<DeviceId, Integer> sweepsWhileFull = new BoundedMap<>(256);
  private @Nullable Postponed postponed;
  private long attentiveAt;
  private long distractedAt = Timers.LONG_AGO;
  private long suspectedAt = Timers.LONG_AGO;
  private long listedForAnotherAt = Timers.LONG_AGO;
  private long comparisonCount;

  public AntiEntropy(
      SyncContext context,
      Fetcher fetcher,
      Pull pull,
      ReconciliationPolicy reconciliationPolicy,
      ReconciliationPolicy.Air air) {
    this.context = context;
    this.held = context.held;
    this.fetcher = fetcher;
    this.pull = pull;
    this.reconciliationPolicy = reconciliationPolicy;
    this.air = air;
    this.digests = new Digests(context, reconciliationPolicy);
    this.homeLag =
        new HomeLag(context, pull, home -> !isComparingWith(home) && compare(home, null, 0));
    this.knownGaps = new KnownGaps(context);
    this.serverSweeps = new ServerSweeps(context, pull, knownGaps);
    this.inFlight = new EventsInFlight(context, this::noteGap);
    this.differenceBackoff = new DifferenceBackoff(context.timers);
    this.initialSyncCheck = new InitialSyncCheck(context.timers);
    // One damaged name would keep the node "catching up" for minutes, so its source is asked.
    fetcher.onFailing(source -> suspect(source, !reconciliationPolicy.isPartial()));
  }

  /**
   * @param unsettledMillis how far back events are still being repaired, if that is known
   */
  public Item.Summary summary(Lane lane, long unsettledMillis) {
    return digests.summary(lane, unsettledMillis);
  }

  /** How often a neighbour's holdings have been compared with this node's since it started. */
  public long comparisonCount() {
    return comparisonCount;
  }

  /** Whether it has been proved, since the start, to hold all that its neighbours do. */
  public boolean isLevel() {
    return initialSyncCheck.isLevel();
  }

  /** Whether it has met someone, and that proof is still being gathered. */
  public boolean isTakingStock() {
    return initialSyncCheck.isPending();
  }

  /** Whether a neighbour has lately counted or listed events that this node does not hold yet. */
  public boolean isBehind() {
    return knownGaps.isFresh()
        || comparisons.values().stream()
            .anyMatch(each -> !each.source.isLevelByLog() && each.orderedCount() > 0);
  }

  public int missingCount() {
    return Math.max(knownGaps.size(), backlogCount());
  }

  /** How many old events are on order. */
  public int backlogCount() {
    return Math.min(orderedCount(), pull.orderCount()) + fetcher.credibleBulkCount();
  }

  public boolean knowsOfGaps() {
    return knownGaps.exists();
  }

  public OptionalLong gapsSpokenOfAt() {
    return knownGaps.spokenOfAt();
  }

  public void forgetGaps(Predicate<DeviceId> speakers, long untilMillis) {
    knownGaps.forget(speakers, untilMillis);
  }

  /** What the server has named since then must have come too, unless it no longer sends events. */
  public void noteLevelWith(Neighbour server, long asOfMillis) {
    if (!homeLag.isHome(server)) return;
    if (server.isStandby()) initialSyncCheck.end(server);
    if (server.isStandby() || !homeLag.lacksNamedEvents()) homeLag.prove(server, asOfMillis);
  }

  /** A stream that takes over names what the last one may have failed to carry. */
  public void setStandby(Neighbour server, boolean isStandby) {
    if (server.isStandby() && !isStandby && server.standing().isOnTheLine)
      for (int hint : held.newsWithin(TAKEOVER_MILLIS))
        server.lane.mentionWithin(0, Item.Tone.LIVE, hint);
    if (isStandby && !server.isStandby()) server.lane.dropQueuedTalk();
    server.standing().isStandby = isStandby;
  }

  public HomeLag homeLag() {
    return homeLag;
  }

  public boolean isComparing() {
    return !comparisons.isEmpty();
  }

  /** Whether a long catch-up is coming, by this node's sweep or by one that it has given way to. */
  public boolean isSweepingBacklog() {
    return comparisons.keySet().stream()
            .anyMatch(source -> source.lane.isBusy() || source.lane.isBringingCatchUp())
        && missingCount() > 3 * SLIGHT;
  }

  private boolean isComparingWith(Neighbour neighbour) {
    return comparisons.containsKey(neighbour);
  }

  /**
   * For every frame.
   *
   * @param mayAsk the neighbour is the one to turn to on its lane
   */
  public void heard(Neighbour neighbour, boolean mayAsk) {
    Lane lane = neighbour.lane;
    homeLag.heard(neighbour);
    reviewPostponed();
    boolean isFree = mayAsk && !isComparing() && !lane.isGathering();
    if (serverSweeps.isDue(neighbour, isFree)) compare(neighbour, null, 0);
    // A hub hears few digests, and would be long in learning that it lacks nothing.
    if (initialSyncCheck.callsForSweep(
            neighbour, isFree && context.canStore() && backlogCount() < 6 * SLIGHT)
        || (isFree && comparisonCount == 0 && lane.isBroadcast() && lane.isSpeaker()))
      compare(neighbour, null, 0);
    // While catch-up flows nobody asks, so a stranger who replays a little could hold up the rest.
    if (mayAsk
        && lane.isBroadcast()
        && neighbour.isSpeaker()
        && lane.isBusy()
        && missingCount() > 3 * SLIGHT
        && lane.noticesTrickle()) {
      compare(neighbour, null, 0);
      Comparison waiting = comparisons.get(neighbour);
      if (waiting != null && waiting.sweep == null && !isLeftToTheCrowd(neighbour)) waiting.begin();
    }
  }

  /**
   * A neighbour's talk is far ahead of what is held here. That tells of a split before any digest.
   */
  public void heardFarAhead(Neighbour neighbour) {
    // Leaves would each ask another author, and be given the same listing by all of them.
    suspect(neighbour, !neighbour.lane.isBroadcast() || neighbour.lane.isSpeaker());
  }

  /**
   * @param mayAct if not, the node still knows, and says, that it is behind
   */
  public void heard(Item.Summary whole, Neighbour speaker, boolean mayAct) {
    Item.Summary summary = withinAppetite(whole, speaker);
    knownGaps.counted(summary.digests(), speaker);
    homeLag.counted(summary, speaker);
    if (!mayAct) return;
    comparisonCount++;
    List<Item.Digest> widestFirst = new ArrayList<>(summary.digests());
    widestFirst.sort(Comparator.comparingInt(digest -> -Math.abs(leadOf(digest))));
    for (Item.Digest digest : widestFirst) {
      if (matches(digest, summary.salt())) {
        // A name may have only just overtaken this word.
        if (digest.range().equals(Range.ALL))
          prove(speaker, context.timers.now(), speaker.lane.bulkRoundTripMillis(), 0);
      } else if (isWorthALook(digest, summary.salt(), speaker)) {
        postponed = null;
        compare(speaker, digest, summary.salt());
        return;
      } else if (leadOf(digest) > 0) {
        postponed = new Postponed(speaker, digest, summary.salt(), context.timers.now());
      }
    }
  }

  /** What was on order may be given up, and in a quiet hall the next digest is minutes away. */
  private void reviewPostponed() {
    Postponed due = postponed;
    if (due == null || !fetcher.hasFailedSince(due.atMillis)) return;
    postponed = null;
    if (leadOf(due.digest) > 0 && !isComparing()) compare(due.speaker, due.digest, due.salt);
  }

  /** Catch-up that is offered is a gap too. */
  public void named(int hint, Neighbour speaker) {
    if (!held.hasHint(hint) && !inFlight.takes(hint, speaker)) noteGap(hint, speaker);
  }

  private void noteGap(int hint, Neighbour speaker) {
    knownGaps.named(hint, speaker);
    homeLag.named(hint, speaker, false);
  }

  /** An old event that this node lacked has come from the neighbour. */
  public void supplied(Neighbour neighbour) {
    knownGaps.supplied(neighbour);
  }

  /**
   * A question has a count, as a digest does. One who is far ahead offers nothing, and is swept.
   */
  public void asked(Question.Compare question, Neighbour asker) {
    Item.Digest word = new Item.Digest(question.range(), question.count(), 0);
    // Whoever has been away may have brought much too, and only a sweep gets that from several
    // radios.
    boolean mayHaveMuch =
        asker.lane.isBroadcast()
            && !isComparing()
            && question.range().equals(Range.ALL)
            && Math.min(-leadOf(word), word.count()) >= StoreSweep.FAR_FROM;
    if ((leadOf(word) >= StoreSweep.FAR_FROM || mayHaveMuch)
        && !isComparingWith(asker)
        && (context.isServer || !asker.isApart()))
      heard(new Item.Summary(0, List.of(word), null, asker.standing().appetite), asker, true);
  }

  public void overheard(Question.Compare question, Neighbour asker, Neighbour source) {
    Lane lane = source.lane;
    long apart = Math.abs((long) question.count() - held.count(question.range()));
    if (question.listed() > 4 * (apart + StoreSweep.FAR_FROM)
        && source.silentMillis() < STRANGER_MILLIS) listedForAnotherAt = context.timers.now();
    for (Comparison own : comparisons.values()) {
      if (own.source.lane != lane) continue;
      // Another who lacks the same will ask for the events. A speaker may hear more than that one.
      boolean lacksTheSame =
          apart <= Math.abs(own.lead()) / 4 + StoreSweep.inFlight(lane)
              && (own.source == source || !lane.isSpeaker());
      boolean isBeingServed = own.lead() < 0 && (own.source == source || own.source == asker);
      if (lacksTheSame || (isBeingServed && !lane.isSpeaker())) own.sweepSuppression.giveWay();
    }
  }

  private int orderedCount() {
    if (comparisons.isEmpty()) return 0;
    int count = 0;
    for (Comparison each : comparisons.values()) count += each.orderedCount();
    return count;
  }

  private void suspect(Neighbour neighbour, boolean hasCause) {
    if (!hasCause
        || neighbour.isApart()
        || neighbour.lane.isBusy()
        || neighbour.lane.isCongested()
        || isComparing()
        || backlogCount() > 3 * SLIGHT
        || context.timers.since(suspectedAt) < SUSPICION_GAP_MILLIS) return;
    suspectedAt = context.timers.now();
    compare(neighbour, null, 0);
  }

  /**
   * Without the digests that are let go, so that nothing takes those for a sign of being behind.
   */
  private Item.Summary withinAppetite(Item.Summary summary, Neighbour speaker) {
    speaker.standing().appetite = summary.appetite();
    List<Item.Digest> heeded = new ArrayList<>();
    for (Item.Digest digest : summary.digests()) {
      if (heeds(digest, summary.salt(), speaker)) {
        heeded.add(digest);
        continue;
      }
      letGo(speaker, leadOf(digest));
      // A phone that lacks much in one range may still hold what a server lacks in the other.
      if (context.isServer)
        for (Item.Digest other : summary.digests())
          if (leadOf(other) > 0 && !heeded.contains(other)) heeded.add(other);
      Item.Digest newest = summary.newest();
      if (heeded.isEmpty()
          && newest != null
          && reconciliationPolicy.hasKeptUpWith(newest.count() + countAfter(newest.range()))
          && heeds(newest, summary.salt(), speaker)) heeded.add(newest);
      break;
    }
    return new Item.Summary(summary.salt(), heeded, null, summary.appetite());
  }

  /** A range ends with what has settled, which in a rush lies before all that was kept up with. */
  private int countAfter(Range range) {
    return held.count(new Range(range.from(), Long.MAX_VALUE)) - held.count(range);
  }

  private boolean heeds(Item.Digest digest, int salt, Neighbour speaker) {
    if (!matches(digest, salt))
      return reconciliationPolicy.mends(speaker, digest.range(), leadOf(digest));
    if (digest.count() > 0) reconciliationPolicy.noteMatch(speaker, digest.range());
    // A phone may only be repeating this server's own word.
    if (!context.isServer || speaker.saysServer()) held.deliver(digest.range(), digest.delivered());
    return true;
  }

  private boolean matches(Item.Digest digest, int salt) {
    return leadOf(digest) == 0 && held.hash(digest.range(), salt) == digest.hash();
  }

  private int leadOf(Item.Digest digest) {
    return digest.count() - held.count(digest.range());
  }

  /** A server proves nothing by a phone that holds little. A phone has nothing more to prove. */
  private void letGo(Neighbour speaker, int lead) {
    comparisonCount++;
    reconciliationPolicy.noteLetGo(speaker, lead);
    if (context.isServer) {
      initialSyncCheck.makeDo(speaker);
    } else {
      initialSyncCheck.end(speaker);
      homeLag.waive(speaker);
      knownGaps.forget(speaker, context.timers.now() - speaker.lane.roundTripMillis() / 2);
    }
  }

  /** This node holds all that the speaker held at that time, and so many more. */
  private void prove(Neighbour speaker, long atMillis, long overtakingMillis, int surplus) {
    homeLag.prove(speaker, atMillis);
    // One who lacks much itself may have lost its disk too, and proves nothing.
    if (surplus >= SLIGHT) return;
    initialSyncCheck.end(speaker);
    knownGaps.forget(speaker, atMillis - overtakingMillis);
    fetcher.forget(speaker);
  }

  private boolean isWorthALook(Item.Digest digest, int salt, Neighbour speaker) {
    Lane lane = speaker.lane;
    int lead = leadOf(digest);
    if (lead <= 0 && mayBeInFlight(digest.range(), -lead, lane)) return false;
    if (isComparingWith(speaker)) return true;
    // All that is said to a sleeper goes ten times, so it asks for itself, and one neighbour at a
    // time.
    if ((speaker.isAsleep() && lead < 0) || (lane.isAsleep() && comparisons.size() > 1))
      return false;
    // One who is behind while catch-up flows is most likely being served.
    boolean flows =
        lane.isBusy()
            || lane.isGivingCatchUp()
            || (lane.isBroadcast() && lane.wasBusy() && !speaker.isSpeaker());
    int hintSum = (int) (digest.hash() - held.hash(digest.range(), salt));
    boolean mendsItself =
        lead < 0
            ? flows
            : !lane.falseIdBackoff.isGrave()
                && isOnOrder(lead, lane)
                && !isUnnoticed(lead, hintSum, speaker);
    return !mendsItself && differenceBackoff.isWorthALook(speaker.device, hintSum);
  }

  /**
   * In a brisk crowd a leaf is nearly always waiting for some repair, which must not pass for an
   * older event that it has never heard of.
   */
  private boolean isUnnoticed(int lead, int hintSum, Neighbour speaker) {
    return lead > 0
        && speaker.isSpeaker()
        && speaker.lane.isBriskCrowd()
        && !speaker.lane.isBusy()
        && !isComparing()
        && !fetcher.mayAccountFor(hintSum);
  }

  /** What has only just come here may still be on its way there. The next digest will tell. */
  private boolean mayBeInFlight(Range range, int surplus, Lane lane) {
    long millis = (lane.isQuietCrowd() ? 2 : 1) * Digests.settleMillis(lane);
    int inFlight = held.addedWithin(millis).subSet(range.from(), true, range.to(), true).size();
    return inFlight > 0 && surplus <= inFlight;
  }

  private boolean isOnOrder(int lead, Lane lane) {
    // A leaf only waits for the catch-up that it knows by name, and its turn sees to that.
    long count =
        (long) fetcher.count()
            - (lane.isBroadcast() && !lane.isSpeaker() && lead >= StoreSweep.FAR_FROM
                ? fetcher.bulkCount()
                : 0);
    for (Comparison each : comparisons.values())
      if (each.sweep != null) count += each.sweep.expectedCount();
    if (count == 0 || 2 * count < lead) return false;
    if (context.timers.since(distractedAt) > DISTRACTION_MAX_MILLIS / 3)
      attentiveAt = context.timers.now();
    distractedAt = context.timers.now();
    if (context.timers.since(attentiveAt) < DISTRACTION_MAX_MILLIS) return true;
    attentiveAt = context.timers.now();
    return false;
  }

  /**
   * Returns whether a comparison is now open.
   *
   * @param digest the one that differs, if any has been heard
   */
  private boolean compare(Neighbour source, Item.@Nullable Digest digest, int salt) {
    Comparison open = comparisons.get(source);
    if (open == null) {
      if (!hasPlaceFor(source)) return false;
      open = new Comparison(source, digest);
      comparisons.put(source, open);
      Lane lane = source.lane;
      if (lane.isBroadcast()
          && open.lead() >= StoreSweep.FAR_FROM
          && context.timers.since(listedForAnotherAt) < 3L * lane.bulkRoundTripMillis())
        open.sweepSuppression.defer();
    }
    if (digest != null) {
      open.digest = digest;
      open.salt = salt;
      open.digestAt = context.timers.now();
    }
    return true;
  }

  /** Whether so many differ in the same way that their sweeps would only fill the channel. */
  private boolean isLeftToTheCrowd(Neighbour source) {
    Lane lane = source.lane;
    if (lane.isGathering() && !source.standing().hasMatched) return true;
    if (lane.isSpeaker() || context.isServer) return false;
    if (!lane.isAmongStrangers() && !lane.mayHaveJoinedACrowd()) return false;
    boolean isPartial = reconciliationPolicy.isPartial();
    // The sweep of its room finds what it has missed of a rush. With a roster, stores differ by
    // little else.
    boolean waits =
        context.roster.isInDemand() ? lane.rush.isBringingAll() : lane.rush.mayFillTheChannel();
    if (isPartial && waits) return true;
    // Any two leaves differ until both are level with their hub.
    return !source.isSpeaker() && !source.saysServer() && (isPartial || !isLevel());
  }

  private boolean hasPlaceFor(Neighbour source) {
    if (source.isStandby()) return false;
    // A phone has no air for other rooms then, but a stocktake has to end.
    boolean isPulling = reconciliationPolicy.isPartial() && pull.isBehind();
    if ((isPulling || air.isSwamped(source.lane)) && !context.isServer && !isTakingStock())
      return false;
    if (isLeftToTheCrowd(source)) return false;
    // Made-up names must not leave a hub, or a peer, without a place.
    boolean isKnown = source.isSpeaker() || !source.lane.isBroadcast();
    boolean isRumour = !source.lane.isSpeaker() && source.lane.falseIdBackoff.isRaised();
    int places = isKnown ? 2 * COMPARISONS_MAX : isRumour ? 1 : COMPARISONS_MAX;
    if (comparisons.size() >= places && !homeLag.isHome(source)) return false;
    // A full node will never agree with anyone, but may hold what nobody else does.
    if (!context.canStore())
      return sweepsWhileFull.merge(source.device, 1, Integer::sum) <= SWEEPS_WHILE_FULL_MAX;
    sweepsWhileFull.clear();
    return true;
  }

  /** A sweep of one neighbour's store, from the wait for its turn to its end. */
  private final class Comparison implements StoreSweep.Owner {
    final Neighbour source;
    final SweepSuppression sweepSuppression;
    Item.@Nullable Digest digest;
    int salt;
    long digestAt;
    @Nullable StoreSweep sweep;
    private Range range = Range.ALL;
    private boolean wasAnswered;

    Comparison(Neighbour source, Item.@Nullable Digest digest) {
      this.digest = digest;
      this.source = source;
      this.sweepSuppression =
          new SweepSuppression(source.lane, context, this::lead, this::takeTurn);
    }

    int lead() {
      return digest == null ? 0 : leadOf(digest);
    }

    int orderedCount() {
      return sweep == null ? 0 : sweep.orderedCount();
    }

    /** Whoever has asked meanwhile has also offered what the source lacked. */
    private void takeTurn() {
      if (sweep != null || comparisons.get(source) != this) return;
      boolean isMet =
          (digest != null && matches(digest, salt))
              || (sweepSuppression.hasWaited() && lead() <= 0);
      if (isMet || !source.lane.isOpen() || isLeftToTheCrowd(source)) comparisons.remove(source);
      else begin();
    }

    void begin() {
      sweepSuppression.cancel();
      // After a split, what the digest leaves out as unsettled is missing here too.
      if (digest != null && (source.isApart() || isBlurredByTalk(digest))) range = digest.range();
      sweep = pull.sweepStore(source, new StoreSweep.Plan(range, lead(), salt), this);
    }

    /** Talk that is on its way would outnumber a slight difference, and hide twins. */
    private boolean isBlurredByTalk(Item.Digest heard) {
      return (Math.abs(lead()) < SLIGHT && StoreSweep.inFlight(source.lane) > SLIGHT)
          || (lead() == 0 && (int) heard.hash() == (int) held.hash(heard.range(), salt));
    }

    @Override
    public boolean counted(Range asked, int count) {
      wasAnswered = true;
      comparisonCount++;
      if (!asked.equals(range)) return true;
      Item.Digest word = new Item.Digest(range, count, 0);
      if (leadOf(word) != 0 && !reconciliationPolicy.mends(source, range, leadOf(word))) {
        letGo(source, leadOf(word));
        return false;
      }
      if (leadOf(word) >= StoreSweep.FAR_FROM && !source.isLevelByLog()) {
        knownGaps.counted(List.of(word), source);
        homeLag.foundBehind(source);
      }
      return true;
    }

    @Override
    public boolean admits(int lacking, int surplus) {
      if (context.isServer) return !source.isStandby();
      if (reconciliationPolicy.admits(source, lacking, surplus)) return true;
      reconciliationPolicy.abandon(source, range);
      letGo(source, 0);
      return false;
    }

    @Override
    public boolean named(int hint) {
      if (!inFlight.takes(hint, source)) {
        knownGaps.named(hint, source);
        homeLag.named(hint, source, true);
      }
      return fetcher.isComing(hint, source);
    }

    @Override
    public void ended(StoreSweep last) {
      sweep = null;
      if (!wasAnswered && source.lane.isBroadcast()) source.lane.falseIdBackoff.noteFutile();
      if (!last.isVouchedFor()) reconciliationPolicy.noteLevelWithPartial();
      if (last.hasProved()) prove(source, last.beganAt(), 0, last.surplusCount());
      if (last.wasPassedOver() && sweepSuppression.defer()) return;
      comparisons.remove(source);
      // The source has counted more meanwhile, and its next digest may be minutes away.
      if (digestAt > last.beganAt() && last.hasProved() && lead() > 0)
        compare(source, digest, salt);
    }
  }
}
