package harbor.sync.parcel;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.lane.Rush;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Gathers the shares of {@link FecBlock}s, and asks for more where too few came. A forged share
 * spoils its own events and those of the shares that were lost, or the rest of a bundle. They fail
 * their checks, and are in the end asked for plainly.
 */
public final class FecReceiver {
  private static final int OPEN_MAX = 48;
  private static final int TRIES_MAX = 4;

  /** On a link that loses nothing, the rest of a parcel is only waiting for air. */
  private static final long PAUSE_MAX_MILLIS = 10_000;

  private static final long WARY_MILLIS = 60_000;

  /** A bundle can prove nothing, but to make up so much costs more than the asking for it. */
  private static final int COSTLY_BYTES = 2_000;

  public interface Recipient {
    /** Takes what may be an event, and gives its hint if this node lacked it. */
    OptionalInt take(byte[] bytes, Neighbour from);

    boolean isBehind();
  }

  private record Label(Neighbour sender, int parcel, int size, int shareBytes) {
    boolean isOfRush() {
      return (parcel & Item.Share.RUSH) != 0;
    }
  }

  private static final class Heap {
    final NavigableMap<Integer, byte[]> shares = new TreeMap<>();

    /** What has been salvaged from it that this node lacked. Anyone can make those up. */
    final List<Integer> news = new ArrayList<>();

    long beganAt;
    long dueAt;
    boolean salvaged;
    boolean opaque;
    boolean inTurn;
    boolean wasAskedFor;
    int tries;

    boolean isPromising() {
      return opaque || !news.isEmpty();
    }
  }

  private final SyncContext context;
  private final Recipient recipient;
  private final Map<Label, Heap> open = new LinkedHashMap<>();
  private final Map<Label, Boolean> closed = new BoundedMap<>(256);
  private final Timers.Alarm review;
  private long fooledAt = Timers.LONG_AGO;

  public FecReceiver(SyncContext context, Recipient recipient) {
    this.context = context;
    this.recipient = recipient;
    this.review = context.timers.alarm(this::review);
  }

  public void heard(Item.Share share, Neighbour from) {
    Label label = new Label(from, share.parcel(), share.size(), share.bytes().length);
    if (closed.containsKey(label) || !context.canStore()) return;
    if (!FecBlock.isPossible(label.size, label.shareBytes)) return;
    if (open.size() == OPEN_MAX && !open.containsKey(label)) dropSmallest();
    Heap heap = open.computeIfAbsent(label, each -> new Heap());
    if (heap.shares.isEmpty()) heap.beganAt = context.timers.now();

    if (heap.shares.putIfAbsent(share.index(), share.bytes()) != null) return;
    if (heap.shares.size() == share.size()) {
      unpack(label, heap);
      close(label);
    } else {
      heap.inTurn = false;
      // Until the spare shares have begun, a silence is more likely a pause than the end.
      int roundTrip = from.lane.bulkRoundTripMillis();
      if (!from.lane.isBroadcast()) await(heap, PAUSE_MAX_MILLIS);
      else await(heap, 100 + (heap.shares.lastKey() < share.size() ? roundTrip : roundTrip / 5));
    }
  }

  /** Another's request serves this node too, if it is for as much. */
  public void overheard(Item.Shortage shortage, Lane lane) {
    open.forEach(
        (label, heap) -> {
          boolean same =
              label.parcel == shortage.parcel() && label.sender.device.equals(shortage.to());
          if (same && heap.inTurn && shortage.count() >= label.size - heap.shares.size())
            awaitAnswer(heap, lane);
        });
  }

  /** Whether a parcel that held news is about to be completed, so that asking anew is too soon. */
  public boolean isCompleting(Lane lane) {
    for (Map.Entry<Label, Heap> each : open.entrySet()) {
      if (each.getKey().sender.lane == lane && isWanted(each.getKey(), each.getValue()))
        return true;
    }
    return false;
  }

  /** Whether some shares of a parcel have come, and not yet enough. */
  public boolean hasOpenParcel() {
    return !open.isEmpty();
  }

  /** Whether a parcel that had begun to come from that neighbour by then may yet be completed. */
  public boolean awaitsParcel(Neighbour sender, long begunByMillis) {
    for (Map.Entry<Label, Heap> each : open.entrySet()) {
      if (each.getKey().sender.equals(sender) && each.getValue().beganAt <= begunByMillis)
        return true;
    }
    return false;
  }

  private void review() {
    for (Map.Entry<Label, Heap> entry : new ArrayList<>(open.entrySet())) {
      Heap heap = entry.getValue();
      if (heap.dueAt > context.timers.now()) review.within(heap.dueAt - context.timers.now());
      else fellShort(entry.getKey(), heap);
    }
  }

  private void fellShort(Label label, Heap heap) {
    Lane lane = label.sender.lane;
    // The true news of a true parcel has been stored by now, unless its authors are unknown here.
    if (heap.salvaged && heap.tries > 1 && heap.isPromising() && !isProved(heap))
      fooledAt = context.timers.now();
    if (!heap.salvaged || heap.tries == TRIES_MAX) unpack(label, heap);
    heap.salvaged = true;
    if (heap.tries == TRIES_MAX || !lane.isOpen()) {
      close(label);
    } else if (heap.inTurn || label.isOfRush() ? !isWanted(label, heap) : !heap.isPromising()) {
      // The sender may only have paused, and then what is still to come may be news.
      heap.tries = TRIES_MAX;
      heap.inTurn = false;
      await(heap, 2L * lane.bulkRoundTripMillis());
    } else if (!heap.inTurn) {
      heap.inTurn = true;
      // Where much is missing, the cause is more likely one that all listeners share.
      boolean isShared =
          4 * heap.shares.size() < 3 * label.size
              && (!label.isOfRush() || lane.isCongested() || heap.shares.lastKey() < label.size);
      await(heap, lane.bulkTurnMillis() / (isShared ? 2 : 16));
    } else {
      int lacking = label.size - heap.shares.size();
      Item shortage = new Item.Shortage(label.sender.address(), label.parcel, lacking);
      lane.send(Priority.CONTROL, shortage);
      // In a crowd many lack a few shares, and another's request stands in for a lost one.
      boolean isUsual = !heap.wasAskedFor && 8 * lacking < label.size;
      if (lane.isSpeaker() || !lane.isAmongStrangers() || !isUsual) lane.sendAgain(shortage);
      awaitAnswer(heap, lane);
    }
  }

  private void awaitAnswer(Heap heap, Lane lane) {
    heap.tries++;
    heap.wasAskedFor = true;
    heap.inTurn = false;
    long answerMillis = 100 + lane.bulkRoundTripMillis() * 5L / 4;
    await(heap, lane.isBroadcast() ? answerMillis : Math.max(answerMillis, PAUSE_MAX_MILLIS));
  }

  private void await(Heap heap, long millis) {
    heap.dueAt = context.timers.now() + millis;
    review.within(millis);
  }

  /** A newcomer cannot check news at once, so it is taken on trust until some has proved false. */
  private boolean isWanted(Label label, Heap heap) {
    if (label.isOfRush()) {
      Rush rush = label.sender.lane.rush;
      // A parcel has too few shares for one who hears under a third of them.
      return (heap.wasAskedFor || rush.isSuppliedBy(label.sender))
          && 3 * heap.shares.size() > heap.shares.lastKey()
          && (rush.wasSeenWithin(Rush.WAKE_MILLIS) || isProved(heap));
    }
    return context.timers.since(fooledAt) < WARY_MILLIS ? isProved(heap) : heap.isPromising();
  }

  private boolean isProved(Heap heap) {
    return heap.news.stream().anyMatch(context.held::hasHint)
        || (heap.opaque
            && heap.shares.size() * heap.shares.firstEntry().getValue().length >= COSTLY_BYTES);
  }

  private void unpack(Label label, Heap heap) {
    List<byte[]> contents = FecBlock.from(label.size, heap.shares).contents();
    for (byte[] bytes : contents) recipient.take(bytes, label.sender).ifPresent(heap.news::add);
    // What cannot be looked into is worth having for anyone who is behind.
    heap.opaque |=
        contents.isEmpty() && 2 * heap.shares.size() > label.size && recipient.isBehind();
  }

  /** Made-up parcels of one share each then push out only one another. */
  private void dropSmallest() {
    open.remove(
        Collections.min(
                open.entrySet(), Comparator.comparingInt(each -> each.getValue().shares.size()))
            .getKey());
  }

  private void close(Label label) {
    open.remove(label);
    // A label holds on to its whole lane.
    closed.keySet().removeIf(each -> !each.sender.lane.isOpen());
    closed.put(label, true);
  }
}
