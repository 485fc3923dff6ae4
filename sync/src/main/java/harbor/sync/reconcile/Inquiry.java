package harbor.sync.reconcile;

import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.Local;
import harbor.sync.lane.Doubt;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The ranges in which this node differs from one neighbour, and has yet to learn how. */
final class Inquiry {
  private static final int RANGES_MAX = 64;
  private static final int TRIES_MAX = 5;
  private static final int ON_ORDER_MIN = 64;
  private static final long ROOM_REVIEW_MILLIS = 10;

  private final Neighbour speaker;
  private final Local local;
  private final Fetcher fetcher;
  private final Appetites appetites;
  private final Timers.Alarm turn;
  private List<Range> open = new ArrayList<>();
  private long askedAt = Timers.LONG_AGO;
  private long deferredAt = Timers.LONG_AGO;

  /** The speaker has chosen this node to ask on behalf of all. */
  private boolean leads;

  private boolean personal;

  /** Only such a node has reason to press. A whole hall that holds more than its hub has none. */
  private boolean farBehind;

  /** A sketch may yet settle it. */
  private boolean brief;

  private boolean wantsPage;

  /** Where the last page that was wanted begins. */
  private long pagedFrom = -1;

  private boolean answered;
  private int tries;
  private int deferrals;

  Inquiry(Neighbour speaker, Local local, Fetcher fetcher, Appetites appetites) {
    this.appetites = appetites;
    this.speaker = speaker;
    this.local = local;
    this.fetcher = fetcher;
    this.turn = local.timers.alarm(this::ask);
  }

  boolean isOpen() {
    return !open.isEmpty();
  }

  /**
   * A digest that differs either repeats what is known, or narrows it down.
   *
   * @param slight by so few events that the difference is probably this node's alone
   */
  void differs(Range range, boolean slight, boolean behind, boolean fitsSketch) {
    if (!hasAsked() && open.stream().anyMatch(each -> each.covers(range))) return;
    // A digest of everything must not send it back to the first page.
    if (isPaging() && isOpen() && range.from() < open.get(0).from()) return;
    boolean fresh = open.isEmpty();
    boolean narrows = open.stream().anyMatch(each -> each.covers(range) && !each.equals(range));
    subtract(range);
    if (open.size() < RANGES_MAX) open.add(range);
    if (fresh) {
      wantsPage = false;
      pagedFrom = -1;
      tries = 0;
      deferrals = 0;
      answered = false;
      leads = false;
    }
    brief = fitsSketch && (fresh || brief);
    personal = slight;
    farBehind = (farBehind && !fresh) || (behind && !slight);
    if (fresh || narrows) turn.after(speaker.lane.bulkRoundTripMillis() / 8 + turnMillis());
  }

  /** As soon as there is room for it, so that a long catch-up goes at the pace of this node. */
  void askForNextPage() {
    open.sort(Comparator.comparingLong(Range::from));
    if (open.isEmpty() || (isPaging() && !wantsPage && open.get(0).from() == pagedFrom)) return;
    pagedFrom = open.get(0).from();
    wantsPage = true;
    turn.within(0);
  }

  boolean isPaging() {
    return wantsPage || (pagedFrom >= 0 && hasJustAsked());
  }

  boolean awaitsSketch() {
    return brief && hasAsked();
  }

  /** A sketch came, and the difference was too large for it. */
  void needsRanges() {
    if (!awaitsSketch()) return;
    brief = false;
    tries = 0;
    turn.within(turnMillis());
  }

  boolean hasJustAsked() {
    return local.timers.since(askedAt) < 2L * speaker.lane.bulkRoundTripMillis();
  }

  private boolean hasAsked() {
    return tries > 0 || deferrals > 0 || answered;
  }

  void explained(Range range) {
    // A forged listing must not end an inquiry before anyone has asked.
    if (speaker.lane.doubt.isRaised() && !hasAsked()) return;
    if (subtract(range)) {
      answered = true;
      tries = 0;
      turn.after(speaker.lane.bulkRoundTripMillis() / 2 + turnMillis());
    }
  }

  /** Whatever was asked about this range and more has had its answer. */
  void letGo(Range range) {
    open.removeIf(each -> each.contains(range.from()) || range.covers(each));
  }

  void lead() {
    leads = true;
    answered = true;
  }

  /**
   * The speaker is listing for another who lacks the same. What that leaves, a sketch will show.
   */
  void leaveToAnother() {
    if (!leads && !speaker.lane.isSpeaker() && !speaker.lane.doubt.isRaised()) open.clear();
  }

  void overheard(Item.Ask ask) {
    if (ask.brief() && !brief) return;
    Range asked = ask.brief() ? Range.ALL : ask.range();
    if (speaker.lane.doubt.isGrave() && subtract(asked)) speaker.lane.doubt.noteFutile();
    else if (open.stream().allMatch(asked::covers)) defer();
  }

  private void defer() {
    if (local.timers.since(deferredAt) < speaker.lane.bulkRoundTripMillis() / 2) return;
    deferredAt = local.timers.now();
    if (deferrals++ < TRIES_MAX) awaitAnswer();
  }

  private boolean subtract(Range range) {
    List<Range> rest = new ArrayList<>();
    for (Range each : open) rest.addAll(each.without(range));
    boolean changed = !rest.equals(open);
    open = new ArrayList<>(rest.subList(0, Math.min(rest.size(), RANGES_MAX)));
    return changed;
  }

  private void ask() {
    Doubt doubt = speaker.lane.doubt;
    boolean hopeless = tries >= (answered ? TRIES_MAX : doubt.tries(TRIES_MAX));
    if (hopeless) open.forEach(range -> doubt.noteFutile());
    if (hopeless || !speaker.lane.isOpen()) open.clear();
    // In a crowd, what a lost listing named is on the air for someone else. The next digest will
    // tell.
    boolean idle = farBehind && fetcher.credibleBulkCount() < ON_ORDER_MIN;
    if (speaker.lane.isBusy()
        && speaker.lane.crowd.size() > 3
        && !speaker.lane.isSpeaker()
        && !leads
        && !idle) open.clear();
    if (open.isEmpty()) return;
    if (wantsPage && !fetcher.hasRoomForCatchUp()) {
      turn.after(ROOM_REVIEW_MILLIS);
      return;
    }
    if (fetcher.hasRoomForCatchUp() || doubt.isGrave()) {
      tries++;
      askedAt = local.timers.now();
      deferrals = 0;
      for (Range range : brief || wantsPage ? open.subList(0, 1) : open) {
        Item ask =
            new Item.Ask(
                speaker.address(),
                range,
                local.held.count(range),
                brief,
                appetites.own(speaker.lane));
        boolean pays = farBehind && (tries > 1 || doubt.isGrave());
        for (int i = pays ? fetcher.copiesThatPay() : 1; i > 0; i--)
          speaker.lane.send(Priority.CONTROL, ask);
        if (open.size() == 1 && !personal && speaker.lane.isBroadcast())
          speaker.lane.sendAgain(ask);
      }
    }
    wantsPage = false;
    awaitAnswer();
  }

  private void awaitAnswer() {
    turn.after(speaker.lane.bulkRoundTripMillis() * 3L / 2 + turnMillis() / 2);
  }

  private long turnMillis() {
    if (speaker.lane.isSpeaker() || leads || hasJustAsked()) return 0;
    // A question is small, and one answer serves all, so a few more may as well ask.
    return speaker.lane.bulkTurnMillis() / (personal ? 2 : 3);
  }
}
