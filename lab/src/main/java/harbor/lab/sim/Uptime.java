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
 * Runs a replica from one start to the next power cut, as {@code Node} does with a thread.
 * Computing takes no time. A sync does, and whatever piles up meanwhile goes into the next one.
 */
final class Uptime implements Receiver {

  /** About what a socket's buffer holds while nobody reads it. Streams lose nothing. */
  private static final int FRAMES_QUEUED_MAX = 256;

  /** A frame that was under way when its sender left still arrives, and is dropped unread. */
  private record Peer(Link link, long number) {}

  private final String node;
  private final Replica replica;
  private final SlowDisk disk;
  private final Outbox outbox;
  private final VirtualClock clock;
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
  private boolean busy;
  private boolean paused;
  private boolean over;

  Uptime(
      String node,
      Replica replica,
      SlowDisk disk,
      Outbox outbox,
      VirtualClock clock,
      Audit audit,
      Runnable afterAdvance) {
    this.audit = audit;
    this.audited = !audit.equals(Audit.NONE);
    this.node = node;
    this.replica = replica;
    this.disk = disk;
    this.outbox = outbox;
    this.clock = clock;
    this.agenda = clock.agenda();
    this.afterAdvance = afterAdvance;
  }

  void begin(List<Link> radios) {
    for (Link radio : radios) links.put(radio, new OutboxLink(radio, outbox, audit));
    links.values().forEach(replica::attach);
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

  void tell(Runnable input) {
    inputs.add(input);
    work();
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    if (inputs.size() >= FRAMES_QUEUED_MAX && link.medium() != Link.Medium.INTERNET) return;
    tell(
        () -> {
          if (audited && (peer == Link.EVERYONE || peers.contains(new Peer(link, peer))))
            audit.hears(frame);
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
    if (busy || paused || over) return;
    busy = true;
    try {
      outbox.release();
      while (hasWork()) turn();
    } catch (RuntimeException | AssertionError e) {
      throw new IllegalStateException(node + " crashed at " + agenda.nowSeconds() + " s", e);
    }
    busy = disk.isSyncing();
    if (busy) awaitSync();
    else if (deadlineMicros < alarmMicros) setAlarm(deadlineMicros);
  }

  private boolean hasWork() {
    if (over || disk.isSyncing()) return false;
    return !inputs.isEmpty() || deadlineMicros <= agenda.nowMicros();
  }

  private void turn() {
    while (!inputs.isEmpty()) inputs.remove().run();
    deadlineMicros = clock.agendaMicros(replica.advance());
    // A real node survives such a fault, but in the lab it must not pass unnoticed.
    if (replica.readers().faultCount() > 0)
      throw new IllegalStateException("a reader of the node failed; the log has the cause");
    audit.advanced(replica);
    afterAdvance.run();
  }

  /** The writes land half way: a later power cut keeps them, though the node never learns it. */
  private void awaitSync() {
    landsAtMicros = agenda.nowMicros() + disk.syncMicros() / 2;
    agenda.after(disk.syncMicros(), this::synced);
  }

  private void synced() {
    if (over) return;
    disk.finishSync();
    busy = false;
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
