package harbor.sync.lane;

import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.held.SyncContext;
import harbor.sync.link.Link;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * What answers may cost on one lane. Four bytes can ask for a whole event, and nobody can tell a
 * newcomer from a stranger who asks under a new name each time. So names count for nothing here.
 * Every request pays for a few times its own size, whoever else is asking. The rest comes from
 * reserves that grow with the history, take an hour to come back, and are spent together by all who
 * overhear each other's answers.
 */
public final class AnswerBudget {
  private static final int MULTIPLE = 4;
  private static final int AIRINGS = 3;

  /** With its framing. */
  private static final int USUAL_EVENT_BYTES = 200;

  private static final int RESERVE_BYTES = 128 * 1024;
  private static final long RESERVE_SPAN_MILLIS = 3_600_000;

  /** About what a header and the link's framing add. */
  private static final int FRAME_BYTES = 27;

  private static final long SLEEPER_MILLIS = 60_000;

  private final class Reserve {
    private final DecayingCounter drawn = new DecayingCounter(context.timers, RESERVE_SPAN_MILLIS);
    private final LongSupplier forHistory;

    Reserve(LongSupplier forHistory) {
      this.forHistory = forHistory;
    }

    double left() {
      return RESERVE_BYTES + forHistory.getAsLong() - drawn.count();
    }
  }

  private final SyncContext context;
  private final boolean shared;

  /** Three airings of everything. */
  private final Reserve events;

  /** Twenty listings of everything. */
  private final Reserve names;

  /** Copies for phones that hardly listen: three times everything, with all its copies. */
  private final Reserve repeats;

  private final Map<Integer, Long> firstHeardAt = new BoundedMap<>(256);
  private long sleeperAt = Timers.LONG_AGO;
  private double paidPerItem;
  private double purse;

  AnswerBudget(SyncContext context, Link.Mode mode) {
    this.context = context;
    this.shared = mode == Link.Mode.BROADCAST;
    this.events =
        new Reserve(
            () ->
                AIRINGS
                    * ((long) USUAL_EVENT_BYTES * context.held.size()
                        + context.longEvents.excessBytes()));
    this.repeats = new Reserve(() -> Repeater.COPIES * events.forHistory.getAsLong());
    this.names = new Reserve(() -> 100L * context.held.size());
  }

  /** A frame's items share what it pays, or one frame could buy an answer from everyone. */
  void heard(Frame frame, int bytesOnAir) {
    paidPerItem = (double) MULTIPLE * bytesOnAir / Math.max(1, frame.items().size());
  }

  /** What is afforded from now on answers this item of the last frame. */
  public void open(Item item) {
    purse = paidPerItem;
    if (!shared || isRepeat(item)) return;
    if (item instanceof Item.Bead bead) {
      open(bead.asSlice());
    } else if (item instanceof Item.Slice slice && slice.hops() == Item.Slice.HOPS_MAX) {
      overheard(slice);
    } else if (item instanceof Item.Share share) {
      overheard(events, share.bytes().length);
    } else if (item instanceof Item.Reply reply) {
      // With those that were missed, or each node would be left a reserve of its own to give away.
      overheard(names, (reply.bytes().length + FRAME_BYTES) * 9 / 8);
    }
  }

  /** A phone that hardly listens is near, and answers to it come in many copies. */
  void expectRepeats() {
    sleeperAt = context.timers.now();
  }

  /** The copies are paid from their sender's reserve for repeats, and are one answer here. */
  private boolean isRepeat(Item item) {
    if (context.timers.since(sleeperAt) > SLEEPER_MILLIS) return false;
    if (!(item instanceof Item.Slice || item instanceof Item.Reply)) return false;
    int hash = Arrays.hashCode(Frame.encode(item));
    Long firstAt = firstHeardAt.get(hash);
    if (firstAt != null && context.timers.since(firstAt) <= Repeater.PERIOD_MILLIS) return true;
    firstHeardAt.put(hash, context.timers.now());
    return false;
  }

  /** For slices in frames of their own. If so, it is spent. */
  public boolean affordsEvents(int copies, int bytes) {
    return affords(events, copies * (bytes + FRAME_BYTES));
  }

  /** A held event has been asked for. If it is long, the reserve grows by that much, once. */
  public void allowFor(Event event) {
    int bytes = event.bytes().length;
    context.longEvents.note(event, bytes + FRAME_BYTES * Piece.countFor(bytes) - USUAL_EVENT_BYTES);
  }

  /** For listings and digests. If so, it is spent. */
  public boolean affordsNames(int bytes) {
    return affords(names, bytes);
  }

  /** For the {@link Repeater}. If so, it is spent. */
  boolean affordsRepeats(int bytes) {
    return affords(repeats, bytes);
  }

  public boolean isShortOfEvents() {
    return events.left() < RESERVE_BYTES / 8.0;
  }

  public boolean isShortOfNames() {
    return names.left() < RESERVE_BYTES / 8.0;
  }

  private boolean affords(Reserve reserve, int bytes) {

    if (bytes <= purse) {
      purse -= bytes;
      return true;
    }
    if (bytes <= reserve.left()) {
      reserve.drawn.add(bytes);
      return true;
    }
    // The change buys a chance, so that the smallest request is answered in the end.
    boolean lucky = purse > 0 && context.random.nextDouble() * bytes < purse;
    purse = 0;
    return lucky;
  }

  /** The length of an event that is not held is anyone's claim, so it counts as a usual one. */
  private void overheard(Item.Slice slice) {
    Piece first = slice.first();
    List<Event> held = first == null ? List.of() : context.withHint(first.hint());
    // Poison is nobody's answer, and must not use up what its victims will need.
    if (!held.isEmpty() && held.stream().noneMatch(slice::isOf)) return;
    held.forEach(this::allowFor);
    int bytes = slice.bytes().length;
    overheard(
        events,
        held.isEmpty()
            ? Math.min(bytes / (first == null ? 1 : first.count()), USUAL_EVENT_BYTES)
            : bytes);
  }

  private static void overheard(Reserve reserve, int bytes) {
    reserve.drawn.add(Math.min(bytes, reserve.left()));
  }
}
