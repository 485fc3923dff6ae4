package harbor.sync.mesh;

import harbor.sync.frame.Item;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Follows the numbers of one peer's {@link Dispatch}, and asks for those that are skipped. */
final class GapWatch {
  private static final int GAPS_MAX = 32;
  private static final int COPIES_MAX = 6;
  private static final int SHORT_REPORT_MAX = 8;
  private static final int UNKNOWN = -1;
  private static final long REST_MIN_MILLIS = 1_500;
  private static final long BACK_OFF_MILLIS = 100;

  private record Gap(long dueAt, int tries, int talliesLost, boolean last) {}

  private final Lane lane;
  private final Timers timers;
  private final Losses losses;
  private final Runnable onRestart;
  private final Timers.Alarm ask;
  private final Timers.Alarm confirm;
  private final Map<Integer, Gap> gaps = new Latest<>(GAPS_MAX);
  private int run = UNKNOWN;
  private int expected;

  /**
   * @param onRestart for when the peer has forgotten this node, although the link stayed up
   */
  GapWatch(Lane lane, Timers timers, Losses losses, Runnable onRestart) {
    this.lane = lane;
    this.timers = timers;
    this.losses = losses;
    this.onRestart = onRestart;
    this.ask = timers.alarm(this::ask);
    this.confirm = timers.alarm(this::confirm);
  }

  /** How long after the last number the count is confirmed, unless a frame goes that way sooner. */
  static long restMillis(Lane lane) {
    return Math.max(REST_MIN_MILLIS, 2L * lane.repeatRoundTripMillis());
  }

  void heard(Item.Serial serial) {
    gaps.remove(serial.mark().number());
    if (!skipTo(serial.mark())) return;
    expected = (expected + 1) & 0xff;
    losses.noteHeard();
    confirm.after(restMillis(lane));
  }

  void heard(Item.Tally tally) {
    skipTo(tally.mark());
    if (!confirm.isSet()) confirm.after(tally.mark().tallies() == 0 ? restMillis(lane) : 0);
  }

  /** A frame is about to go to the peer anyway. */
  void confirmIfDue() {
    if (!confirm.isSet()) return;
    confirm.cancel();
    confirm();
  }

  private void confirm() {
    lane.sendWithin(lane.lingerMillis(), new Item.Counted(expected));
  }

  /** Returns false if the number is behind. */
  private boolean skipTo(Item.Mark mark) {
    int number = mark.number();
    if (mark.run() != run) {
      if (run != UNKNOWN) onRestart.run();
      run = mark.run();
      gaps.clear();
      expected = number < GAPS_MAX ? 0 : number;
    }
    if (((number - expected) & 0xff) >= Dispatch.WINDOW) return false;
    // Frames overtake each other.
    long wait = lane.repeatRoundTripMillis() / 20;
    for (; expected != number; expected = (expected + 1) & 0xff) {
      boolean last = ((expected + 1) & 0xff) == number;
      gaps.put(expected, new Gap(timers.now() + wait, 0, last ? mark.tallies() : 1, last));
      ask.within(wait);
    }
    return true;
  }

  private void ask() {
    if (!lane.isOpen()) return;
    long now = timers.now();
    gaps.values().removeIf(gap -> gap.dueAt() <= now && gap.tries() == Dispatch.RESENDS_MAX);
    List<Integer> due = new ArrayList<>();
    for (Map.Entry<Integer, Gap> each : gaps.entrySet()) {
      Gap gap = each.getValue();
      if (gap.dueAt() <= now) {
        due.add(each.getKey());
        each.setValue(
            new Gap(
                now
                    + Math.max(
                        lane.repeatRoundTripMillis() * 9L / 8, BACK_OFF_MILLIS << gap.tries() + 1),
                gap.tries() + 1,
                0,
                false));
        // What a full queue has dropped says nothing of the radio.
        if (gap.tries() == 0 && !lane.channel.isFull() && !lane.channel.isCongested())
          losses.noteLost(gap.talliesLost(), gap.last());
      }
      ask.within(Math.max(each.getValue().dueAt() - now, lane.repeatRoundTripMillis() / 20));
    }
    if (due.isEmpty()) return;
    Item request = new Item.Gaps(due);
    lane.send(Priority.CONTROL, request);
    // A long list is of an outage, or a lie, and is not worth more than two.
    sendAgain(request, 2, due.size() > SHORT_REPORT_MAX ? 2 : COPIES_MAX);
  }

  /** Where losses come in runs, a second copy is mostly lost with the first. */
  private void sendAgain(Item request, int copy, int copiesMax) {
    if (lane.channel.isFull() || lane.channel.isCongested()) return;
    lane.doAgain(
        () -> {
          lane.send(Priority.CONTROL, request);
          if (copy < copiesMax && losses.comeInRuns() && losses.isRisky(copy))
            sendAgain(request, copy + 1, copiesMax);
        });
  }
}
