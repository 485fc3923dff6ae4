package harbor.sync.parcel;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends catch-up over one lossy lane in {@link FecBlock}s, with as many spare shares as it needs.
 */
public final class FecSender {
  private static final int SHARE_OVERHEAD_BYTES = 7;
  private static final int SHARE_BYTES_MAX = 4_096;
  private static final int SMALL_CROWD = 8;

  /** Small ones count by their size, since a dozen can go before the first shortage comes. */
  private static final int FULL_PARCELS_KEPT = 6;

  private static final int PARCELS_KEPT = 48;
  private static final long KEEP_MILLIS = 60_000;

  /**
   * For a tenth lost in runs, until listeners say otherwise. A short catch-up is over before they
   * can, and its unluckiest listener would add two round trips to it.
   */
  private static final double SPARE_USUAL = 0.24;

  private static final double SPARE_MIN = 0.04;
  private static final double SPARE_TOO_MANY_TO_DEFLATE = 0.35;
  private static final double SPARE_MAX = 0.7;
  private static final double SPARE_DECAY = 0.01;
  private static final double DELIVERY_RATE_MIN = 0.4;

  /** A server that holds so many feeds phones all day, and its thread is dearer than the air. */
  private static final int LONG_PAST_EVENTS = 100_000;

  /**
   * Two thirds of the time of the best, for under 1% more bytes. See journal/serving-the-past.md.
   */
  private static final int QUICK_LEVEL = 5;

  private static final class Consignment {
    final FecBlock block;
    final Set<Integer> hints = new HashSet<>();
    long sentAt = Timers.LONG_AGO;
    int sent;
    int owed;

    /** Shares from this index on were asked for, and went at {@code toppedUpAt}. */
    int topUpFrom;

    long toppedUpAt = Timers.LONG_AGO;

    Consignment(FecBlock block, List<Event> events) {
      this.block = block;
      for (Event event : events) hints.add(event.id().hint());
    }
  }

  private final Lane lane;
  private final SyncContext context;
  private final Map<Integer, Consignment> consignments = new BoundedMap<>(PARCELS_KEPT);
  private final Timers.Alarm forget;
  private double spare = SPARE_USUAL;

  public FecSender(Lane lane, SyncContext context) {
    this.lane = lane;
    this.context = context;
    this.forget =
        context.timers.alarm(() -> consignments.values().removeIf(each -> each.owed == 0));
  }

  /** How many bytes one parcel takes, as counted by {@link #bytesOf}. */
  public int capacity() {
    return FecBlock.capacity(shareBytesMax());
  }

  public static int bytesOf(Event event) {
    return event.bytes().length + FecBlock.BYTES_PER_EVENT;
  }

  /**
   * @param last nothing else is waiting, so a shortage would cost a round trip of silence
   */
  public void pack(List<Event> events, boolean last) {
    // The first must be of use even if the meeting ends, and so must all where most fall short.
    boolean deflated = !consignments.isEmpty() && spare < SPARE_TOO_MANY_TO_DEFLATE;
    pack(events, last, deflated, context.random.nextInt(Item.Share.RUSH));
  }

  /** As {@link #pack}, for listeners who will ask until they have all of it. */
  public void packRush(List<Event> events) {
    pack(events, true, true, Item.Share.RUSH | context.random.nextInt(Item.Share.RUSH));
  }

  private void pack(List<Event> events, boolean last, boolean deflated, int number) {
    Consignment consignment = new Consignment(blockOf(events, deflated), events);
    int size = consignment.block.size();
    // Among many listeners, one is always unlucky.
    double margin =
        !last || lane.isHurried()
            ? 0
            : 0.8 * Math.sqrt(size) + (lane.neighbourTable.size() > SMALL_CROWD ? 2.5 : 0.5);
    // Every hub sends all of a rush, in parcels of every size, so there the margin counts as spare.
    double wished =
        (number & Item.Share.RUSH) == 0
            ? size * spare + margin
            : Math.max(size * spare, size * SPARE_USUAL / 2 + margin);
    // A connection repeats what it loses, so spares only save the last parcel a round trip.
    boolean needsSpares =
        lane.isBroadcast() || (last && !lane.link.isLossless() && lane.isInARow());
    int spares = !needsSpares ? 0 : Math.min(2 * size, (int) Math.ceil(wished));
    boolean affordable = lane.budget.affordsEvents(spares, consignment.block.share(0).length);
    consignment.owed = size + (affordable ? spares : 0);
    consignments.put(number, consignment);
    dropOldest();
    for (Event event : events) {
      lane.hintLog.parcelled(event.id().hint());
      // That a parcel was sent to one peer does not show that the peer has it.
      if (!lane.isBroadcast()) lane.hintLog.lacked(event.id().hint());
    }
    spare = Math.max(SPARE_MIN, spare - SPARE_DECAY * size / FecBlock.SIZE_MAX);
  }

  private FecBlock blockOf(List<Event> events, boolean deflated) {
    boolean hasMuchToServe =
        context.isServer && lane.isHurried() && context.held.size() >= LONG_PAST_EVENTS;
    return deflated && hasMuchToServe
        ? FecBlock.deflated(events, shareBytesMax(), QUICK_LEVEL)
        : FecBlock.of(events, shareBytesMax(), deflated);
  }

  private void dropOldest() {
    int bytes = 0;
    for (Consignment each : consignments.values()) bytes += each.block.size() * shareBytesMax();
    Iterator<Consignment> oldest = consignments.values().iterator();
    while (consignments.size() > FULL_PARCELS_KEPT && bytes > FULL_PARCELS_KEPT * capacity()) {
      bytes -= oldest.next().block.size() * shareBytesMax();
      oldest.remove();
    }
  }

  /** Returns whether more shares are now owed. */
  public boolean heard(Item.Shortage shortage) {
    Consignment consignment = consignments.get(shortage.parcel());
    if (consignment == null || consignment.sent < consignment.block.size()) return false;
    // What the request crossed in the air will serve it too.
    if (context.timers.since(consignment.toppedUpAt) > lane.bulkRoundTripMillis() * 0.9)
      consignment.topUpFrom = consignment.sent;
    int planned = consignment.sent + consignment.owed;
    int lacking = Math.min(shortage.count(), consignment.block.size());
    int wanted =
        consignment.topUpFrom
            + ((shortage.parcel() & Item.Share.RUSH) != 0
                ? sharesToDeliver(lacking, consignment)
                : lacking + 1 + (int) Math.ceil(lacking * 2 * spare));
    int more = Math.min(wanted, FecBlock.SHARES_MAX) - planned;
    if (more <= 0 || !lane.budget.affordsEvents(more, consignment.block.share(0).length))
      return false;
    if (consignment.topUpFrom == consignment.sent) consignment.toppedUpAt = context.timers.now();
    consignment.owed += more;
    spare = Math.min(SPARE_MAX, spare + 0.3 * Math.max(0, more - 2) / FecBlock.SIZE_MAX);
    return true;
  }

  /** A hub's own leaf has listened to all of a parcel, so its shortage shows how well it hears. */
  private static int sharesToDeliver(int lacking, Consignment consignment) {
    double heard = (double) (consignment.block.size() - lacking) / consignment.topUpFrom;
    double rate = Math.max(DELIVERY_RATE_MIN, heard);
    return (int) Math.ceil((lacking + 1 + 2 * Math.sqrt(lacking * (1 - rate))) / rate);
  }

  /** Whether a request for the event, if it came now, has crossed its parcel in the air. */
  public boolean isCarrying(int hint) {
    for (Consignment each : consignments.values()) {
      boolean inTheAir =
          each.owed > 0 || context.timers.since(each.sentAt) < lane.roundTripMillis();
      if (inTheAir && each.hints.contains(hint)) return true;
    }
    return false;
  }

  /** About how much memory the kept parcels take, with their events' hints. */
  public long memoryBytes() {
    long bytes = 0;
    for (Consignment each : consignments.values())
      bytes += (long) each.block.size() * shareBytesMax() + 64L * each.hints.size();
    return bytes;
  }

  public void dropAll() {
    consignments.clear();
  }

  public int sharesOwed() {
    int owed = 0;
    for (Consignment each : consignments.values()) owed += each.owed;
    return owed;
  }

  /** Sends one share, of the oldest parcel that is owed any. */
  public void sendNext() {
    for (Map.Entry<Integer, Consignment> entry : consignments.entrySet()) {
      Consignment each = entry.getValue();
      if (each.owed == 0) continue;
      each.owed--;
      each.sentAt = context.timers.now();
      // A parcel can take minutes, and its events are on their way until it has ended.
      if (each.owed == 0 && !lane.isBroadcast()) each.hints.forEach(lane.hintLog::aired);
      int index = each.sent++;
      lane.send(
          Priority.BULK,
          new Item.Share(entry.getKey(), each.block.size(), index, each.block.share(index)));
      forget.after(KEEP_MILLIS);
      return;
    }
  }

  private int shareBytesMax() {
    return Math.min(SHARE_BYTES_MAX, lane.room() - SHARE_OVERHEAD_BYTES);
  }
}
