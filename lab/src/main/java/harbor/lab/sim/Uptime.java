package harbor.lab.sim;

import harbor.lab.air.Receiver;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.Replica;
import harbor.node.link.radio.EmulatedLinks;
import harbor.sync.link.Link;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/**
 * Runs a replica from one start to the next power cut, as {@code Node} does with a thread. A turn
 * takes its {@link Processor}'s time and then its disk's, and whatever piles up meanwhile goes into
 * the next.
 */
final class Uptime implements Receiver {

  /** About what a socket's buffer holds while nobody reads it. Streams lose nothing. */
  private static final int FRAMES_QUEUED_WHILE_PAUSED_MAX = 256;

  /** What a node queues that is only busy. */
  private static final int FRAMES_QUEUED_MAX = 4_096;

  /** After so long over its inputs, a node turns to its timers and answers. */
  private static final long SLICE_MICROS = 50 * Micros.MILLISECOND;

  /** A frame that was under way when its sender left still arrives, and is dropped unread. */
  private record Peer(Link link, long number) {}

  private final String node;
  private final Replica replica;
  private final SlowDisk disk;
  private final Outbox outbox;
  private final VirtualClock clock;
  private final Processor processor;
  private final Agenda agenda;
  private final Audit audit;
  private final boolean audited;
  private final Runnable afterAdvance;
  private final Map<Link, Link> links = new LinkedHashMap<>();
  private final Queue<Runnable> inputs = new ArrayDeque<>();
  private final Set<Peer> peers = new HashSet<>();
  private long deadlineMicros = Long.MIN_VALUE;
  private long alarmMicros = Micros.NEVER;
  private long landsAtMicros;
  private boolean begun;
  private boolean working;
  private boolean paused;
  private boolean over;

  Uptime(
      String node,
      Replica replica,
      SlowDisk disk,
      Outbox outbox,
      VirtualClock clock,
      Agenda agenda,
      Audit audit,
      Runnable afterAdvance) {
    this.audit = audit;
    this.audited = !audit.equals(Audit.NONE);
    this.node = node;
    this.replica = replica;
    this.disk = disk;
    this.outbox = outbox;
    this.clock = clock;
    this.processor = clock.processor();
    this.agenda = agenda;
    this.afterAdvance = afterAdvance;
  }

  /** The start is over. */
  void begin(List<Link> radios) {
    for (Link radio : radios) links.put(radio, new OutboxLink(radio, outbox, audit));
    links.values().forEach(replica::attach);
    begun = true;
    processor.spend(Processor.Work.FIRST_TURN);
    work();
  }

  void end() {
    over = true;
    outbox.close();
    if (disk.isSyncing() && agenda.nowMicros() >= landsAtMicros) disk.finishSync();
    disk.close();
  }

  void setPaused(boolean frozen) {
    paused = frozen;
    work();
  }

  /** For what the client learns without a turn. It does not overtake what the last turn did. */
  void show(Runnable effect) {
    outbox.execute(effect);
    work();
  }

  void tell(Runnable input) {
    inputs.add(input);
    work();
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    int room = paused ? FRAMES_QUEUED_WHILE_PAUSED_MAX : FRAMES_QUEUED_MAX;
    if (inputs.size() >= room && link.medium() != Link.Medium.INTERNET) return;
    tell(
        () -> {
          if (audited && (peer == Link.EVERYONE || peers.contains(new Peer(link, peer))))
            audit.hears(frame);
          processor.spend(Processor.Work.FRAME);
          replica.heard(attached(link), peer, frame);
        });
  }

  @Override
  public void peerCame(Link link, long peer) {
    tell(
        () -> {
          peers.add(new Peer(link, peer));
          replica.peerCame(attached(link), peer);
        });
  }

  @Override
  public void sightedOtherPartition(Link link) {
    tell(() -> replica.sightedOtherPartition(attached(link)));
  }

  @Override
  public void peerLeft(Link link, long peer) {
    tell(
        () -> {
          peers.remove(new Peer(link, peer));
          replica.peerLeft(attached(link), peer);
        });
  }

  @Override
  public void screenSwitched(boolean on) {
    tell(() -> replica.setPower(EmulatedLinks.powerOf(replica.device(), on)));
  }

  private Link attached(Link radio) {
    return Objects.requireNonNull(links.get(radio));
  }

  private void work() {
    if (!begun || working || paused || over) return;
    if (!processor.isBusy()) {
      working = true;
      try {
        outbox.release();
        if (hasWork()) turn();
      } catch (RuntimeException | AssertionError e) {
        throw new IllegalStateException(node + " crashed at " + agenda.nowSeconds() + " s", e);
      }
      working = false;
    }
    long dueMicros = dueMicros();
    if (dueMicros < alarmMicros) setAlarm(dueMicros);
  }

  private boolean hasWork() {
    if (over || disk.isSyncing()) return false;
    return !inputs.isEmpty() || deadlineMicros <= agenda.nowMicros();
  }

  /** When it must work again, unless an input or the end of a sync comes first. */
  private long dueMicros() {
    if (outbox.awaitsWork()) return processor.nowMicros();
    if (disk.isSyncing()) return Micros.NEVER;
    return inputs.isEmpty()
        ? Math.max(deadlineMicros, processor.nowMicros())
        : processor.nowMicros();
  }

  private void turn() {
    outbox.hold();
    processor.spend(Processor.Work.TURN);
    long sliceEndMicros = processor.nowMicros() + SLICE_MICROS;
    while (!inputs.isEmpty() && processor.nowMicros() < sliceEndMicros) inputs.remove().run();
    deadlineMicros = clock.agendaMicros(replica.advance());
    // A real node survives such a fault, but in the lab it must not pass unnoticed.
    if (replica.readers().faultCount() > 0)
      throw new IllegalStateException("a reader of the node failed; the log has the cause");
    audit.advanced(replica);
    afterAdvance.run();
    if (disk.isSyncing()) awaitSync();
  }

  /** The writes land half way: a later power cut keeps them, though the node never learns it. */
  private void awaitSync() {
    processor.spend(Processor.Work.COMMIT);
    landsAtMicros = processor.nowMicros() + disk.syncMicros() / 2;
    agenda.at(processor.nowMicros() + disk.syncMicros(), this::synced);
  }

  private void synced() {
    if (over) return;
    disk.finishSync();
    work();
  }

  /** A deadline that moves later keeps its alarm, so most frames add nothing to the agenda. */
  private void setAlarm(long micros) {
    alarmMicros = micros;
    agenda.at(
        micros,
        () -> {
          if (alarmMicros != micros) return;
          alarmMicros = Micros.NEVER;
          work();
        });
  }
}
