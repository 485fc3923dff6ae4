package harbor.sync.lane;

import harbor.sync.frame.Item;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The receiving half of selective-repeat ARQ. It follows the numbers of one peer's {@link
 * RetransmitBuffer}, drops second copies, and reports the numbers that were skipped.
 *
 * <p>Items are handed on as they come, so a loss holds up no other talk. Only those that change
 * what the two ends know of each other wait for the frames before them.
 */
final class ReceiveWindow {
  private static final int UNKNOWN = -1;
  private static final int FRAMES_PER_ACK = 12;
  private static final int REPORTS_MAX = 6;
  private static final int COPIES_MAX = 6;
  private static final int HELD_MAX = 64;
  private static final long REST_MIN_MILLIS = 700;
  private static final long BACK_OFF_MILLIS = 100;

  /**
   * @param talliesLost how many frames after it were lost with it
   */
  private record Gap(long noticedAt, int talliesLost, boolean last) {}

  private record Held(int number, Item item) {}

  private final Lane lane;
  private final Timers timers;
  private final Consumer<Item> signal;
  private final Runnable onRestart;
  private final Timers.Alarm report;
  private final Timers.Alarm rest;

  /** By number, the oldest first. */
  private final Map<Integer, Gap> gaps = new LinkedHashMap<>();

  private final List<Held> held = new ArrayList<>(0);
  private int run = UNKNOWN;

  /** The number after the highest that the peer is known to have sent. */
  private int expected;

  /** The longest that a frame has been seen to lag behind a later one, as in RACK (RFC 8985). */
  private long overtakenMillis;

  private int unacked;
  private int reports;
  private int copies;

  /**
   * @param onRestart for when the peer has forgotten this node, although the link stayed up
   */
  ReceiveWindow(Lane lane, Timers timers, Consumer<Item> signal, Runnable onRestart) {
    this.lane = lane;
    this.timers = timers;
    this.signal = signal;
    this.onRestart = onRestart;
    this.report = timers.alarm(this::report);
    this.rest = timers.alarm(this::acknowledge);
  }

  /** How long after the last frame it is acknowledged, unless one goes that way sooner. */
  static long restMillis(Lane lane) {
    return Math.max(REST_MIN_MILLIS, 2L * lane.repeatRoundTripMillis());
  }

  /** Returns the items to act on. */
  List<Item> heard(List<Item> items) {
    List<Item> due = new ArrayList<>();
    int number = UNKNOWN;
    boolean opens = false;
    for (Item item : items) {
      if (item instanceof Item.Opening opening) {
        open(opening);
        opens = true;
      } else if (item instanceof Item.Tally tally) {
        skipTo(tally.mark());
        reports = Math.min(reports, REPORTS_MAX - 1);
        rest.within(opens ? 0 : restMillis(lane));
      } else if (item instanceof Item.Serial serial) {
        if (!isNew(serial.mark())) break;
        number = serial.mark().number();
      }
      if (number != UNKNOWN && item instanceof Item.Ordered) held.add(new Held(number, item));
      else due.add(item);
    }
    if (!held.isEmpty()) due.addAll(0, release());
    return due;
  }

  boolean hasGaps() {
    return !gaps.isEmpty();
  }

  boolean owesAck() {
    return rest.isSet() && run != UNKNOWN;
  }

  Item ack() {
    List<Integer> missing = new ArrayList<>();
    int next = firstMissing();
    gaps.forEach(
        (number, gap) -> {
          if (timers.since(gap.noticedAt()) >= overtakingMillis())
            missing.add(Item.Mark.wrap(number - next));
        });
    return new Item.Ack(next, missing);
  }

  void noteAcked() {
    unacked = 0;
    rest.cancel();
  }

  private void acknowledge() {
    if (run != UNKNOWN && lane.isOpen()) signal.accept(ack());
    noteAcked();
  }

  private void open(Item.Opening opening) {
    if (opening.run() != run && run != UNKNOWN) {
      held.clear();
      onRestart.run();
    }
    if (opening.run() != run || age(opening.oldest()) > RetransmitBuffer.WINDOW) {
      gaps.clear();
      expected = opening.oldest();
    }
    run = opening.run();
    gaps.keySet().removeIf(number -> age(number) > age(opening.oldest()));
    rest.within(restMillis(lane));
  }

  private boolean isNew(Item.Mark mark) {
    Gap gap = gaps.remove(mark.number());
    if (gap == null && !skipTo(mark)) return false;
    if (gap == null) expected = Item.Mark.wrap(expected + 1);
    else reports = 0;
    // No repeat could have come so soon.
    if (gap != null && timers.since(gap.noticedAt()) < lane.repeatRoundTripMillis() / 4)
      overtakenMillis = Math.max(overtakenMillis, timers.since(gap.noticedAt()) + 1);
    // What a full queue has dropped says nothing of the radio.
    if (gap == null || timers.since(gap.noticedAt()) < overtakingMillis())
      lane.channel.losses.noteHeard();
    else if (!lane.isShortOfAir()) lane.channel.losses.noteLost(gap.talliesLost(), gap.last());
    rest.after(++unacked >= FRAMES_PER_ACK ? 0 : restMillis(lane));
    return true;
  }

  /** Returns false if the number is behind, or out of the window. */
  private boolean skipTo(Item.Mark mark) {
    int ahead = Item.Mark.wrap(mark.number() - expected);
    if (run == UNKNOWN || age(firstMissing()) + ahead > RetransmitBuffer.WINDOW) return false;
    for (; ahead > 0; ahead--) {
      gaps.put(expected, new Gap(timers.now(), ahead == 1 ? mark.tallies() : 1, ahead == 1));
      expected = Item.Mark.wrap(expected + 1);
      reports = 0;
      copies = 0;
      if (gaps.size() == 1) report.after(overtakingMillis());
      else report.within(overtakingMillis());
    }
    return true;
  }

  private List<Item> release() {
    held.sort(Comparator.comparingInt(each -> -age(each.number())));
    List<Item> items = new ArrayList<>();
    while (held.size() > HELD_MAX
        || (!held.isEmpty() && age(held.get(0).number()) > age(firstMissing())))
      items.add(held.remove(0).item());
    return items;
  }

  private void report() {
    if (gaps.isEmpty() || reports == REPORTS_MAX) return;
    acknowledge();
    long roundTrip = lane.repeatRoundTripMillis();
    LossEstimate losses = lane.channel.losses;
    // Where losses come in runs, a second copy is mostly lost with the first.
    boolean isRisky =
        ++copies == 1 || (copies < COPIES_MAX && losses.comeInRuns() && losses.isRisky(copies));
    if (isRisky && !lane.isShortOfAir()) {
      report.after(roundTrip / 16);
    } else {
      copies = 0;
      report.after(Math.max(roundTrip * 17 / 16, BACK_OFF_MILLIS << reports++));
    }
  }

  /** Frames overtake each other by so much. */
  private long overtakingMillis() {
    long roundTrip = lane.repeatRoundTripMillis();
    return Math.max(roundTrip / 16, Math.min(overtakenMillis, roundTrip / 8));
  }

  private int firstMissing() {
    return gaps.isEmpty() ? expected : gaps.keySet().iterator().next();
  }

  /** 1 for the latest number. */
  private int age(int number) {
    return Item.Mark.wrap(expected - number);
  }
}
