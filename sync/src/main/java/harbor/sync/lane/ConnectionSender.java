package harbor.sync.lane;

import harbor.room.wire.WireWriter;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a radio's connection to a peer. It takes its turns in the radio's {@link SendQueue},
 * compresses events, and makes up for the frames that the link loses, so that the rest of sync can
 * rely on every connection. Only riders, pings and pongs may still be lost.
 */
final class ConnectionSender extends Sender implements SendQueue.Flow {
  /** Where anyone can send in this node's place, the peer may have been told a false name. */
  private static final long NAME_GAP_MILLIS = 30_000;

  private static final int SPARSE_BYTES = 1_000;
  private static final long STAMP_GAP_MIN_MILLIS = 100;

  final LagDetector lag;
  private final SharedChannel channel;
  private final PeerDelay delay;
  private final RetransmitBuffer kept;
  private final ReceiveWindow received;
  private final Compressor compressor = new Compressor();
  private final Decompressor decompressor = new Decompressor();

  /** Pings, pongs, tallies and acknowledgements. They are worthless once late, and take no turn. */
  private WireWriter signals = new WireWriter();

  /** Whether a ping or a pong is among them. */
  private boolean isTimed;

  /** Whether the frame that is being sent counts against the rate for backfill. */
  private boolean isBackfill;

  Runnable onRestart = () -> {};
  private long namedAt = Timers.LONG_AGO;
  private long stampedAt = Timers.LONG_AGO;

  private final class Payload extends ItemQueue.Payload {
    boolean vital;

    Payload(int bytesMax) {
      super(bytesMax);
    }

    @Override
    boolean add(ItemQueue.Entry entry) {
      byte[] packed = entry.endsInSlice() ? compressor.pack(entry.bytes(), room()) : null;
      boolean fits = add(packed != null ? packed : entry.bytes());
      vital |= fits && entry.vital();
      if (lane.link.isLossless()) compressor.delivered(compressor.count());
      return fits;
    }

    /** They go in front of the frame's number, and so are not sent again. */
    @Override
    boolean addRider(byte[] item) {
      return write(item, signals);
    }
  }

  ConnectionSender(Lane lane, SyncContext context) {
    super(lane, context);
    this.channel = lane.channel;
    this.delay = new PeerDelay(timers);
    this.lag = new LagDetector(timers);
    this.kept = new RetransmitBuffer(lane, context, this::signal, compressor::delivered);
    this.received = new ReceiveWindow(lane, timers, this::signal, this::restarted);
    if (lane.isHurried()) pacer.beginWithSlowStart();
  }

  @Override
  List<Item> heard(Frame frame, Neighbour from, int bytes) {
    for (Item item : frame.items()) {
      if (item instanceof Item.Pulse pulse) heard(pulse);
      else if (item instanceof Item.Ack ack) kept.heard(ack);
    }
    boolean hadGaps = received.hasGaps();
    List<Item> items = lane.link.isLossless() ? frame.items() : received.heard(frame.items());
    for (Item item : items) if (item instanceof Item.Unreadable lost) sendAnew(lost);
    if (kept.size() > 0 || itemQueue.first() != null) flush.within(0);
    kept.notePeerLives();
    return decompressor.unpack(
        items, !hadGaps && !received.hasGaps(), lost -> lane.send(Priority.CONTROL, lost));
  }

  private void heard(Item.Pulse pulse) {
    boolean wasExempt = delay.deniesQueue();
    long millis = delay.read(pulse);
    lag.note(millis);
    channel.measured(delay, millis);
    // The pacer takes over, and its first guess for Wi-Fi may never have been tested.
    if (!wasExempt && delay.deniesQueue() && lane.link.medium() == Link.Medium.WIFI)
      pacer.expect(0);
  }

  private void sendAnew(Item.Unreadable lost) {
    Item.Slice slice = compressor.takeBack(lost.index());
    if (slice != null && lane.budget.affordsEvents(1, slice.bytes().length))
      lane.send(slice.bulk() ? Priority.BULK : Priority.LIVE, slice);
  }

  private void restarted() {
    kept.clear();
    compressor.reset();
    onRestart.run();
  }

  @Override
  void pong(int serial, Neighbour from) {
    pacer.ageOf(serial).ifPresent(millis -> delay.calibrate(channel.measuredRoundTrip(millis)));
    super.pong(serial, from);
  }

  @Override
  boolean isOthersQueue(Neighbour from) {
    return isLeftToTheChannel() || (super.isOthersQueue(from) && !hasMuch());
  }

  /** The pacer minds only this link's own queue, and not one that several peers share. */
  private boolean isLeftToTheChannel() {
    return channel.isCrowded() && !delay.deniesQueue();
  }

  private boolean hasMuch() {
    return hasBacklog() || itemQueue.bytes() > 4 * lane.room();
  }

  @Override
  void sendTimed(Item item) {
    isTimed = true;
    signal(item);
  }

  private void signal(Item item) {
    byte[] bytes = Frame.encode(item);
    if (signals.size() + bytes.length <= lane.room() / 2) signals.bytes(bytes);
    flush.within(0);
  }

  @Override
  long cycleMillis() {
    return channel.isFull() && channel.isCongested() ? JAMMED_CYCLE_MILLIS : 0;
  }

  int framesInFlight() {
    return kept.size();
  }

  @Override
  long sendNext() {
    long gathering = lane.gatherMillis() - timers.since(sentAt);
    if (gathering > 0 && !isTimed && itemQueue.bytes() < lane.room() / 2) return gathering;
    Priority unpaced = delay.deniesQueue() ? Priority.BULK : channel.unpaced(isSparse());
    Priority first = first();
    long dueAt = first != null ? Timers.LONG_AGO : kept.copyDueAt();
    if (!kept.isFull()) dueAt = Math.min(dueAt, itemQueue.dueAt(lane.room(), unpaced));
    long wait = waitMillis(dueAt);
    if (wait == 0 && first != null && !first.isAtLeast(unpaced)) {
      channel.queue.await(this, first);
      wait = kept.isFull() ? Timers.NEVER : waitMillis(itemQueue.dueAt(lane.room(), unpaced));
    }
    if (wait == 0) transmit(unpaced);
    else if (signals.size() == 0) return wait;
    else if (lane.link.isLossless() && (wait = waitMillis(Timers.LONG_AGO)) > 0) return wait;
    else transmit(takeSignals());
    return 0;
  }

  @Override
  public void takeTurn(Priority least) {
    if (!lane.isOpen()) return;
    // A node that only sends is shown the queue by nothing but the answers to its pings.
    if (channel.wantsSample()) lane.ping();
    if (first() != null && waitMillis(Timers.LONG_AGO) == 0) transmit(least);
    flush.within(0);
  }

  /** As in FQ-CoDel (RFC 8290). What has piled up must not be let go all at once. */
  private boolean isSparse() {
    int bytes = itemQueue.bytes() - itemQueue.queuedBytes(Priority.BULK) + kept.lostBytes();
    return bytes <= SPARSE_BYTES;
  }

  private @Nullable Priority first() {
    Priority fresh = kept.isFull() ? null : itemQueue.first();
    Priority lost = kept.firstLost();
    return fresh == null || (lost != null && lost.isAtLeast(fresh)) ? lost : fresh;
  }

  private void transmit(Priority least) {
    if (hasMuch() && !lane.link.isLossless() && !isLeftToTheChannel()) lane.pingIfDue();
    pacer.setBacklog(hasMuch() ? Long.MAX_VALUE : 0);
    Priority first = first();
    if (first != null && !first.isAtLeast(least)) first = null;
    isBackfill = first == Priority.BULK;
    if (first != null && first == kept.firstLost()) {
      transmit(kept.takeLost());
    } else if (kept.copyDueAt() <= timers.now() && (first == null || first == Priority.BULK)) {
      transmit(kept.takeCopy());
    } else {
      Payload payload = new Payload(lane.room() - signals.size());
      if (first != null) itemQueue.pack(payload, timers.now(), least);
      itemQueue.packRiders(payload);
      byte[] items = payload.bytes.toBytes();
      if (first != null && items.length > 0 && !lane.link.isLossless())
        items = kept.add(items, first, payload.vital, compressor.count());
      transmit(new WireWriter().bytes(takeSignals()).bytes(items).toBytes());
    }
  }

  private byte[] takeSignals() {
    byte[] bytes = signals.toBytes();
    signals = new WireWriter();
    isTimed = false;
    return bytes;
  }

  /** In front of the items goes whatever else is worth saying and fits. */
  private void transmit(byte[] items) {
    boolean isKnown = lane.link.isLossless() ? pacer.hasMeasured() : kept.isConfirmed();
    boolean named =
        !isKnown || (!lane.link.isLossless() && timers.since(namedAt) > NAME_GAP_MILLIS);
    if (named) namedAt = timers.now();
    ItemQueue.Payload extras =
        new ItemQueue.Payload(lane.link.frameBytesMax() - header(named).length - items.length);
    if (!lane.link.isLossless() && !isKnown) extras.add(Frame.encode(kept.opening()));
    if (received.owesAck() && extras.add(Frame.encode(received.ack()))) received.noteAcked();
    if (timers.since(stampedAt) >= STAMP_GAP_MIN_MILLIS + lane.roundTripMillis() / 8
        && extras.add(Frame.encode(OneWayDelay.stamp(timers.now())))) stampedAt = timers.now();
    emit(named, extras.bytes.bytes(items).toBytes());
  }

  @Override
  void sent(int bytesOnAir) {
    (isBackfill ? channel.backfillRate : channel.rate).sent(bytesOnAir);
    isBackfill = false;
    // A link that loses nothing holds its sender back by itself.
    if (!lane.link.isLossless()) super.sent(bytesOnAir);
  }

  @Override
  long memoryBytes() {
    return super.memoryBytes() + kept.memoryBytes() + decompressor.memoryBytes();
  }

  @Override
  void dropQueued() {
    super.dropQueued();
    kept.clear();
    compressor.reset();
    decompressor.clear();
  }
}
