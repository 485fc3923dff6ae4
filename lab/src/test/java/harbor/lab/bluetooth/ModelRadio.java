package harbor.lab.bluetooth;

import static java.util.Objects.requireNonNull;

import harbor.node.link.bluetooth.Radio;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A radio somewhere on a floor. It scans in windows, its address rotates, it holds seven
 * connections, and three dials in ten fail. It throws if it is used against its contract.
 */
final class ModelRadio implements Radio {
  private static final int CONNECTIONS_MAX = 7;
  private static final long WINDOW_MILLIS = 512;
  private static final long ADDRESS_LASTS_MILLIS = 300_000;
  private static final double BYTES_PER_MILLI = 12.5;

  private record Rotating(ModelRadio radio, int turn) implements Address {}

  final List<End> ends = new ArrayList<>();
  double x;
  double y;

  /** Android may stop a scan without saying so. */
  boolean deaf;

  private final Ether ether;
  private final boolean broadcasts;

  /** A third have no L2CAP channels. */
  private final int writeMax;

  private @Nullable Listener listener;
  private boolean on;
  private byte @Nullable [] presence;
  private @Nullable Duty duty;
  private int windows;
  private int addressTurn;
  private double freeAtMillis;

  ModelRadio(Ether ether, boolean broadcasts) {
    this.ether = ether;
    this.broadcasts = broadcasts;
    writeMax = ether.chance(1 / 3.0) ? List.of(20, 182, 509).get(ether.random.nextInt(3)) : 4_096;
    windows = ether.random.nextInt(20);
    ether.radios.add(this);
    ether.every(WINDOW_MILLIS, this::scanWindow);
    ether.every(ADDRESS_LASTS_MILLIS, () -> addressTurn++);
    ether.every(1_000, this::supervise);
  }

  boolean isOn() {
    return on;
  }

  void switchOn() {
    on = true;
    listener().switchedOn(broadcasts);
  }

  /** Without a word to its neighbours, who find out as they would if it had walked off. */
  void switchOff() {
    on = false;
    presence = null;
    duty = null;
    ends.clear();
    listener().switchedOff();
  }

  /** Behind the backs of both, each of which takes the other for a caller. */
  void connectTo(ModelRadio other) {
    End end = new End();
    ends.add(end);
    open(end, other);
  }

  /** Those with whom it can talk by broadcast alone, since both listen all the time. */
  List<ModelRadio> broadcastPartners() {
    if (!hearsAllBroadcasts()) return List.of();
    return ether.radios.stream().filter(it -> it.hearsAllBroadcasts() && reaches(it)).toList();
  }

  private boolean hearsAllBroadcasts() {
    return broadcasts && duty == Duty.FULL && !deaf;
  }

  boolean reaches(ModelRadio other) {
    return on && other.on && !other.equals(this) && metresTo(other) < Ether.RANGE_METRES;
  }

  @Override
  public void start(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void advertise(byte[] presence, int intervalMillis) {
    require(presence.length <= PRESENCE_MAX, "too long a presence");
    this.presence = presence;
  }

  @Override
  public void scan(Duty duty) {
    this.duty = duty;
  }

  @Override
  public Connection dial(Address address) {
    require(ends.stream().allMatch(End::isOpen), "a second dial");
    End end = new End();
    ends.add(end);
    ether.after(1_000 + 3_000 * ether.random.nextDouble(), () -> connect(end, (Rotating) address));
    return end;
  }

  @Override
  public void broadcast(byte[] frame) {
    require(broadcasts && frame.length <= BROADCAST_MAX, "a broadcast that it cannot make");
    ether.bytesSent += frame.length;
    ether.after(100, () -> listener().broadcastDone());
    ether.after(
        (double) ether.delayMillis,
        () -> {
          for (ModelRadio each : ether.radios)
            if (each.broadcasts && reaches(each) && each.isListening() && ether.chance(0.8))
              each.listener().overheard(frame);
        });
  }

  private void connect(End end, Rotating address) {
    ModelRadio other = address.radio();
    boolean answered = reaches(other) && address.turn() == other.addressTurn;
    // Such a dial hangs until it is given up.
    if (!ends.contains(end) || !answered || ether.chance(0.05)) return;
    if (ether.chance(0.25) || other.ends.size() >= CONNECTIONS_MAX) {
      end.lose();
      return;
    }
    open(end, other);
  }

  private void open(End end, ModelRadio other) {
    End far = other.new End();
    other.ends.add(far);
    far.far = end;
    end.far = far;
    ether.connectionsMade++;
    listener().opened(end);
    other.listener().opened(far);
  }

  private boolean isListening() {
    if (deaf || duty == null || duty == Duty.OFF) return false;
    return windows % (duty == Duty.FULL ? 1 : duty == Duty.MEDIUM ? 4 : 10) == 0;
  }

  private void scanWindow() {
    windows++;
    if (!isListening()) return;
    for (ModelRadio each : ether.radios) {
      if (each.presence == null || !reaches(each) || !ether.chance(0.6)) continue;
      double signal = -50 - 29 * Math.log10(1 + metresTo(each)) + 4 * ether.random.nextGaussian();
      listener().sighted(new Rotating(each, each.addressTurn), each.presence, (int) signal);
    }
  }

  /** A connection that does not carry ends after 5 s. One in half an hour ends for no reason. */
  private void supervise() {
    for (End each : List.copyOf(ends)) {
      if (!each.isOpen()) continue;
      each.broken |= !each.carries() || ether.chance(1 / 3_600.0);
      if (each.broken && ++each.brokenSeconds == 5) each.lose();
    }
  }

  private double metresTo(ModelRadio other) {
    return Math.sqrt((x - other.x) * (x - other.x) + (y - other.y) * (y - other.y));
  }

  private Listener listener() {
    return requireNonNull(listener);
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) throw new AssertionError(otherwise);
  }

  /** One end of a connection. */
  final class End implements Connection {
    private @Nullable End far;
    private boolean writing;
    private boolean broken;
    private int brokenSeconds;

    boolean isOpen() {
      return far != null;
    }

    boolean carries() {
      return far != null && !broken && !far.broken && isHeld() && far.isHeld() && reaches(peer());
    }

    ModelRadio peer() {
      return requireNonNull(far).radio();
    }

    @Override
    public int writeMax() {
      return far == null ? writeMax : Math.min(writeMax, peer().writeMax);
    }

    @Override
    public void write(byte[] bytes) {
      require(isOpen() && !writing && bytes.length <= writeMax(), "a write out of turn or size");
      writing = true;
      ether.bytesSent += bytes.length;
      // All its connections share 100 kbit/s, and each takes one write in 15 ms at most.
      freeAtMillis = Math.max(freeAtMillis, (double) ether.nowMillis());
      freeAtMillis += bytes.length / BYTES_PER_MILLI;
      double millis = Math.max(15, freeAtMillis - (double) ether.nowMillis());
      ether.after(millis, this::taken);
      ether.after(millis + (double) ether.delayMillis, () -> deliver(bytes));
    }

    @Override
    public void close() {
      boolean isHeard = carries();
      ends.remove(this);
      if (isHeard) ether.after((double) ether.delayMillis, requireNonNull(far)::lose);
    }

    private void taken() {
      writing = false;
      if (isHeld()) listener().written(this);
    }

    private void deliver(byte[] bytes) {
      if (carries()) peer().listener().received(requireNonNull(far), bytes);
      else broken = true;
    }

    private void lose() {
      if (ends.remove(this)) listener().closed(this);
    }

    private boolean isHeld() {
      return ends.contains(this);
    }

    private ModelRadio radio() {
      return ModelRadio.this;
    }
  }
}
