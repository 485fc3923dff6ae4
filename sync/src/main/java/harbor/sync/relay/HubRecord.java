package harbor.sync.relay;

import harbor.sync.frame.Item;
import harbor.sync.frame.Item.Office;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Rush;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Map;

/**
 * What this node knows of one hub that it has heard: how well it hears it, and whether it works.
 */
final class HubRecord {
  /** The delivery rate is taken over about so many frames. */
  private static final double FRAMES_REMEMBERED = 30;

  /** A first guess counts for so many. */
  private static final double FRAMES_GUESSED = 5;

  /** To be sure of a link, so many more frames are counted as lost: two in a row then suffice. */
  private static final double FRAMES_DOUBTED = 0.75;

  /** Shares of the best delivery rate. Two thresholds keep a link from flapping between them. */
  private static final double CLEAR_FROM = 0.75;

  private static final double UNCLEAR_BELOW = 0.58;

  private static final double BEACONS_UNTIL_GONE = 3.5;
  private static final int COUNTS = 256;
  private static final int OVERTAKEN_MAX = 16;

  /** With fewer, a far listener of a busy hub takes the count for one that has gone back. */
  private static final int SENT_PER_HEARD_MAX = 8;

  private static final int PARCELS_MAX = 48;
  private static final long LEAP_MILLIS = 20_000;

  private static final long EXCUSE_GAP_MILLIS = 30_000;
  private static final int EVENTS_UNTIL_GONE = 3;
  private static final long REACTION_MIN_MILLIS = 3_000;
  private static final double REACTION_ROUND_TRIPS = 1.75;

  /** The sparest honest stream repairs once in 13 events. */
  private static final int UNREPAIRED_MAX = 30;

  /** Of the count of recent events. */
  private static final double SILENT_BELOW = 0.5;

  final Neighbour neighbour;
  final int landmark;
  Item.Presence presence;

  private final Timers timers;
  private final double guessedRate;
  private final boolean metInOffice;
  private final Map<Integer, Integer> sharesSent = new BoundedMap<>(PARCELS_MAX);
  private int uncountedSent;
  private int uncountedHeard;
  private List<Integer> firstNamed;
  private long hubSince;
  private long presentAt;
  private long samePartitionAt;
  private int counted;
  private long countedAt;
  private long contestedAt = Timers.LONG_AGO;
  private long excusedAt = Timers.LONG_AGO;
  private int framesAtCount;
  private double framesSent;
  private double framesHeard;

  private boolean clear = true;
  private boolean measuredClear;
  private boolean wasEstablished;
  private boolean deafened;

  /** Live events that this node has stored since it last heard the hub, and when the first came. */
  private int unanswered;

  /** Claims for receipts that others have put to it since then. */
  private int claims;

  private long unansweredSince = Timers.LONG_AGO;
  private int unrepaired;
  private boolean hasRepaired;

  HubRecord(Neighbour neighbour, Item.Presence presence, double bestRate, Timers timers) {
    this.neighbour = neighbour;
    this.landmark = Landmarks.ofHub(neighbour.device, neighbour.lane.link.medium());
    this.presence = presence;
    this.timers = timers;
    this.hubSince = timers.now();
    this.presentAt = timers.now();
    this.samePartitionAt = timers.now();
    this.firstNamed = presence.landmarks();
    this.counted = presence.frames();
    this.countedAt = timers.now();
    this.framesAtCount = neighbour.frameCount();
    this.guessedRate = bestRate;
    this.metInOffice = presence.office() == Office.HUB;
  }

  /** Each beacon says how many frames its sender has sent, which gives the delivery rate. */
  void heard(Item.Presence latest) {
    if (!presence.office().isHub()) {
      hubSince = timers.now();
      firstNamed = latest.landmarks();
      unrepaired = 0;
      deafened = true;
    }
    if (latest.office().isHub()) sample(latest.frames());
    presence = latest;
    presentAt = timers.now();
  }

  private void sample(int frames) {
    int sent = Math.floorMod(frames - counted, COUNTS);
    int heard = neighbour.frameCount() - framesAtCount;
    long millis = timers.since(countedAt);
    if (sent > COUNTS - OVERTAKEN_MAX && millis < neighbour.lane.roundTripMillis() / 4) return;
    long gapMillis = presence.office() == Office.NEW_HUB ? Beacon.SOUNDING_MILLIS : 500;
    // A count that leaps was damaged or forged, or else the hub has started anew.
    boolean plausible =
        sent <= SENT_PER_HEARD_MAX * heard + 4 + millis / gapMillis || hasMissedBeacons(2, heard);
    // A link that loses so many is a poor one, so a count that says otherwise has wrapped round.
    if (hasMissedBeacons(4, heard) && 2 * heard > sent) skipSample();
    boolean leaps = !plausible && !deafened && millis < LEAP_MILLIS;
    if (leaps && sent < COUNTS / 2) return;
    // One that goes back may be the true one, after forged ones that crept ahead of it.
    if (leaps) {
      framesSent = Math.max(Math.min(framesSent, framesHeard), framesSent - (COUNTS - sent));
      contestedAt = timers.now();
    }
    // A full channel drops frames, whatever the distance.
    boolean isFull = measuredClear && neighbour.lane.isCongested();
    if (plausible && !deafened && !isFull && timers.since(contestedAt) > LEAP_MILLIS) {
      count(sent, heard);
    }
    deafened = false;
    counted = frames;
    countedAt = timers.now();
    framesAtCount = neighbour.frameCount();
  }

  /** Whether a crowd's hub was heard now and then, while so many of its beacons were not. */
  private boolean hasMissedBeacons(int count, int framesHeard) {
    double due = (double) timers.since(presentAt) / Beacon.paceMillis(presence.brisk());
    return due > count && framesHeard >= due && HubTable.isQuickCrowd(neighbour.lane);
  }

  /**
   * In a rush the beacons' count wraps round between two that a far listener hears. Shares are
   * numbered, and give the rate instead.
   */
  void heardOfRush(Item.Share share) {
    int before = sharesSent.getOrDefault(share.parcel(), 0);
    if (share.index() >= before) sharesSent.put(share.parcel(), share.index() + 1);
    heardShare(Math.max(0, share.index() + 1 - before));
  }

  /** Likewise. These measure a crowd's links before its first word, but begin at any number. */
  void heardOfRoster(Item.RosterShare share) {
    Integer last = sharesSent.putIfAbsent(share.block(), share.index());
    if (last == null) return;
    int step = Math.floorMod(share.index() - last, COUNTS);
    boolean wasOvertaken = step > COUNTS / 2;
    if (!wasOvertaken) sharesSent.put(share.block(), share.index());
    heardShare(wasOvertaken ? 0 : step);
  }

  private void heardShare(int sentSinceTheLast) {
    skipSample();
    uncountedSent += sentSinceTheLast;
    uncountedHeard++;
    if (uncountedSent < FRAMES_REMEMBERED * (isWellSampled() ? 2 : 0.5)) return;
    if (!measuredClear || !neighbour.lane.isCongested()) count(uncountedSent, uncountedHeard);
    uncountedSent = 0;
    uncountedHeard = 0;
  }

  private void count(int sent, int heard) {
    double kept = StrictMath.exp(-sent / FRAMES_REMEMBERED);
    framesSent = framesSent * kept + sent;
    framesHeard = framesHeard * kept + heard;
  }

  double deliveryRate() {
    return Math.min(
        1, (framesHeard + FRAMES_GUESSED * guessedRate) / (framesSent + FRAMES_GUESSED));
  }

  void compareWith(double bestRate) {
    clear = deliveryRate() >= bestRate * (clear ? UNCLEAR_BELOW : CLEAR_FROM);
    measuredClear =
        clear
            && (measuredClear
                || framesHeard / (framesSent + FRAMES_DOUBTED) >= bestRate * CLEAR_FROM);
    wasEstablished |= isEstablished();
  }

  boolean isWellSampled() {
    return framesSent >= FRAMES_REMEMBERED / 2;
  }

  /** Whether it is heard nearly as well as this node hears anyone. */
  boolean isClear() {
    return clear;
  }

  void comparePartition(Item.Partition own) {
    if (presence.partition().name() == own.name()) samePartitionAt = timers.now();
  }

  /** For how long its beacons have named another partition than this node's. */
  long otherPartitionMillis() {
    return presentAt - samePartitionAt;
  }

  Office office() {
    return presence.office();
  }

  /**
   * This node has not been listening, and what it has missed meanwhile says nothing of the link.
   */
  void skipSample() {
    deafened = true;
  }

  /**
   * It has been given up. If it was heard well until then, one of the two has left, and the silence
   * says nothing of the link that they will have when they meet again. A failing link is excused
   * only once.
   */
  void noteGone() {
    if (!measuredClear || deafened || timers.since(excusedAt) < EXCUSE_GAP_MILLIS) return;
    excusedAt = timers.now();
    skipSample();
  }

  /** Whether it had long been a hub when it was first heard: one of the two has come from afar. */
  boolean wasMetInOfficeWithin(long millis) {
    return metInOffice && timers.since(hubSince) < millis;
  }

  /** Whether it named the landmark when it took office, and so is a way to it and no rival. */
  boolean tookOfficeFor(int other) {
    return office() != Office.HUB && firstNamed.contains(other);
  }

  boolean names(int other) {
    return presence.landmarks().contains(other);
  }

  /**
   * Whether it is worth connecting to: it is measured to be clear, and is not one of several that
   * took office at once, most of which will not last.
   */
  boolean isEstablished() {
    return measuredClear && presentAt - hubSince >= neighbour.lane.roundTripMillis() * 9L / 10;
  }

  /** Whether it has gone out of range, as far as this node can tell. */
  boolean isLeftBehind() {
    return wasEstablished
        && office() == Office.HUB
        && neighbour.silentMillis() > BEACONS_UNTIL_GONE * Beacon.paceMillis(presence.brisk());
  }

  /** One that was never heard well may only be far away. A crowd hears many such by chance. */
  boolean mayBeFar() {
    if (HubTable.isQuickCrowd(neighbour.lane) && !wasEstablished) return office().isHub();
    return !clear && office() == Office.HUB;
  }

  /** An author has had no receipt from it, and asks again. */
  void noteClaim() {
    claims++;
  }

  /** A live event has been stored, which a working hub would soon name and repair. */
  void noteEvent() {
    if (neighbour.silentMillis() < timers.since(unansweredSince)) unanswered = 0;
    if (unanswered++ == 0) {
      unansweredSince = timers.now();
      claims = 0;
    }
    unrepaired++;
  }

  /** It has sent a repair that adds up. */
  void noteRepair() {
    unrepaired = 0;
    hasRepaired = true;
  }

  int unrepaired() {
    return unrepaired;
  }

  /**
   * Anyone can claim the office, so only repairs prove a hub, unless there was nothing to repair.
   */
  boolean isProved() {
    return hasRepaired
        ? unrepaired < UNREPAIRED_MAX
        : neighbour.lane.traffic.count() < SILENT_BELOW || hasSeenOnlyCatchUp();
  }

  /** A crowd's rival hubs would otherwise all stay, and each repeat the first rush. */
  private boolean hasSeenOnlyCatchUp() {
    return unrepaired == 0
        && neighbour.lane.isAmongStrangers()
        && !neighbour.lane.rush.wasSeenWithin(Rush.WAKE_MILLIS);
  }

  boolean hasRepaired() {
    return hasRepaired;
  }

  /**
   * @param patience how many times longer than usual this node may miss a hub that is there
   */
  boolean isAlive(double patience) {
    long pace = Beacon.paceMillis(presence.brisk());
    // Of a hundred leaves, one is always in a run of losses, and few frames go by to end it.
    double beacons = BEACONS_UNTIL_GONE + (neighbour.lane.isQuietCrowd() ? 1 : 0);
    return office().isHub()
        && neighbour.silentMillis() <= patience * beacons * pace
        && timers.since(presentAt) <= patience * 8 * pace
        && !ignoresTalk(patience)
        && !isOnlyAnAuthor();
  }

  /**
   * A far hub that was heard once has a good rate by a guess, and may have resigned unheard. In a
   * rush everyone posts, which would bring it back as the best of hubs.
   */
  private boolean isOnlyAnAuthor() {
    return !hasRepaired
        && !wasEstablished
        && neighbour.lane.rush.wasHeavyWithin(Rush.WAKE_MILLIS)
        && timers.since(presentAt) > BEACONS_UNTIL_GONE * Beacon.paceMillis(true)
        && HubTable.isQuickCrowd(neighbour.lane);
  }

  /**
   * Under talk a hub sends a frame every second or so, and is missed sooner than by its beacons.
   */
  private boolean ignoresTalk(double patience) {
    long waited = timers.since(unansweredSince);
    double reaction =
        Math.max(REACTION_MIN_MILLIS, REACTION_ROUND_TRIPS * neighbour.lane.roundTripMillis());
    if (neighbour.lane.isHurried()) reaction += 2 * neighbour.lane.lingerMillis();
    if (!presence.brisk()) reaction += neighbour.lane.lingerMillis();
    // Of a hundred leaves, one often misses the few frames that three events call for.
    if (neighbour.lane.isQuietCrowd() && !Election.isSmall(neighbour.lane.neighbourTable))
      return false;
    int caution = neighbour.lane.isQuietCrowd() ? 2 : 1;
    // Anyone can forge a claim, so some of the evidence must be signed events.
    return unanswered >= EVENTS_UNTIL_GONE
        && unanswered + claims >= caution * EVENTS_UNTIL_GONE
        && neighbour.silentMillis() >= waited
        && waited > patience * reaction
        && !neighbour.lane.isCongested();
  }
}
