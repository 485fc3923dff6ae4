package harbor.lab.air;

import harbor.lab.record.Activity;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.sync.frame.TrafficClass;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A real phone's Bluetooth, on a floor of the mode {@code both}, behind the interface that it has
 * on a device. It broadcasts, advertises, scans and dials. A power cut makes it forget everything,
 * so it must be started again. It throws if it is used against its contract.
 */
public final class PhoneRadio implements harbor.node.link.bluetooth.Radio {
  private static final int CONNECTIONS_MAX = 7;
  private static final double DIAL_FAILURE_CHANCE = 0.3;
  private static final Load DIAL = Load.of(TrafficClass.UPKEEP, 200);
  private static final long ADVERTISE_MILLIS_MIN = 100;

  private record Advertiser(PhoneRadio radio) implements Address {}

  final Station station;
  final Agenda agenda;
  private final BroadcastRadio broadcasts;
  private final SplittableRandom random;
  private final Address address = new Advertiser(this);

  /** Its connections, and the dials that have a place among them. */
  private final List<ConnectionEnd> ends = new ArrayList<>();

  /** Those that it has closed, while the far end has yet to learn of it. */
  private final List<ConnectionEnd> closing = new ArrayList<>();

  private @Nullable Listener listener;
  private Executor reports = Runnable::run;
  private byte @Nullable [] presence;
  private long advertiseMillis;
  private boolean extendedAdvertising = true;
  private boolean broadcasting;
  private long connectionsMade;

  // Each counts up to cancel what is on the agenda.
  private int powerCuts;
  private int advertisingRuns;

  PhoneRadio(BroadcastRadio broadcasts, SplittableRandom random) {
    this.station = broadcasts.station;
    this.agenda = broadcasts.agenda;
    this.broadcasts = broadcasts;
    this.random = random;
  }

  /** It is the largest write too. */
  @Override
  public int broadcastMax() {
    return broadcasts.mtu();
  }

  /** Until the next power cut, what it reports goes through this, which may hold it back. */
  void reportOn(Executor thread) {
    reports = thread;
  }

  /** Makes it an older phone's radio, which cannot broadcast. Only before it is started. */
  public void removeExtendedAdvertising() {
    extendedAdvertising = false;
  }

  /** What others dial. */
  public Address address() {
    return address;
  }

  /** The stations that it has a connection to, as far as this end knows. */
  public List<Station> partners() {
    return ends.stream().filter(ConnectionEnd::isOpen).map(ConnectionEnd::farStation).toList();
  }

  /** How many connections are open. */
  public int connections() {
    return (int) ends.stream().filter(ConnectionEnd::isOpen).count();
  }

  @Override
  public void start(Listener told) {
    require(listener == null && station.isOn(), "a second start, or one without power");
    listener = told;
    station.setDuty(Duty.OFF);
    tellAt(agenda.nowMicros(), it -> it.switchedOn(extendedAdvertising));
  }

  @Override
  public void advertise(byte[] bytes, int intervalMillis) {
    require(bytes.length <= PRESENCE_MAX, "too long an advertisement");
    require(intervalMillis >= ADVERTISE_MILLIS_MIN, "too short an advertising interval");
    if (listener == null) return;
    boolean restarts = presence == null || intervalMillis != advertiseMillis;
    presence = bytes.clone();
    advertiseMillis = intervalMillis;
    if (restarts) restartAdvertising();
  }

  private void restartAdvertising() {
    int run = ++advertisingRuns;
    agenda.after(random.nextLong(advertiseMillis * Micros.MILLISECOND), () -> advertiseOnce(run));
  }

  private void advertiseOnce(int run) {
    if (run != advertisingRuns || presence == null) return;
    sendAdvertisement(presence);
    // The gaps vary, or one that missed a listener's window would miss it for ever.
    long gapMicros = Math.round(advertiseMillis * Micros.MILLISECOND * random.nextDouble(0.9, 1.1));
    agenda.after(gapMicros, () -> advertiseOnce(run));
  }

  private void sendAdvertisement(byte[] bytes) {
    Seat seat = seat();
    if (seat == null) return;
    station.activity.add(Activity.ADVERTISEMENTS_SENT, 1);
    station.acted(new RadioAct.Advertised(bytes));
    ((Floor) seat.cell).advertise(seat, this, bytes);
  }

  void echoAdvertisement(byte[] bytes) {
    presence = bytes;
    sendAdvertisement(bytes);
  }

  @Override
  public void scan(Duty wanted) {
    if (listener != null) station.setDuty(wanted);
  }

  @Override
  public void broadcast(byte[] frame) {
    if (listener == null) return;
    require(extendedAdvertising, "a broadcast that it cannot make");
    require(!broadcasting, "a broadcast before the last was done");
    broadcasting = true;
    broadcasts.send(Link.EVERYONE, frame);
    tellAt(
        broadcasts.readyMicros(),
        it -> {
          broadcasting = false;
          it.broadcastDone();
        });
  }

  @Override
  public Connection dial(Address callee) {
    ConnectionEnd end = new ConnectionEnd(this);
    if (listener == null) return end;
    if (ends.size() < CONNECTIONS_MAX) ends.add(end);
    long micros = random.nextLong(Micros.SECOND, 4 * Micros.SECOND);
    Seat seat = seat();
    if (seat != null) micros += seat.cell.roundTripMicros();
    sendDial();
    tellAt(agenda.nowMicros() + micros, it -> answer(end, ((Advertiser) callee).radio));
    return end;
  }

  void sendDial() {
    Seat seat = seat();
    if (seat == null) return;
    station.acted(new RadioAct.Dialled());
    broadcasts.meter(seat.cell, DIAL);
    station.activity.sent(Link.Medium.BLUETOOTH, DIAL.bytes());
    ((Floor) seat.cell).occupy(seat, DIAL);
  }

  private void answer(ConnectionEnd end, PhoneRadio callee) {
    if (end.isClosed()) return;
    boolean connects =
        ends.contains(end)
            && callee.takesCalls()
            && reaches(callee)
            && random.nextDouble() >= DIAL_FAILURE_CHANCE;
    if (!connects) {
      end.lose();
      return;
    }
    long number = station.address << 32 | connectionsMade++;
    station.acted(new RadioAct.Connected(number, (int) callee.station.address));
    ConnectionEnd far = join(number, end, callee);
    tell(it -> it.opened(end));
    callee.tell(it -> it.opened(far));
  }

  /** The caller's machine knew the callee only as it was a moment ago, so it may yet refuse. */
  void echoConnection(long number, PhoneRadio callee) {
    if (!callee.station.isOn()) return;
    boolean taken = callee.station.standsIn() || callee.takesCalls();
    ConnectionEnd end = new ConnectionEnd(this);
    ends.add(end);
    ConnectionEnd far = join(number, end, callee);
    if (taken) callee.tell(it -> it.opened(far));
    else far.close();
    end.superviseBothEnds();
  }

  private boolean takesCalls() {
    return presence != null && ends.size() < CONNECTIONS_MAX;
  }

  private static ConnectionEnd join(long number, ConnectionEnd end, PhoneRadio callee) {
    ConnectionEnd far = new ConnectionEnd(callee);
    callee.ends.add(far);
    ConnectionEnd.join(number, end, far);
    return far;
  }

  Optional<ConnectionEnd> end(long number) {
    return ends.stream().filter(end -> end.isOpen() && end.number() == number).findAny();
  }

  /** Whether a frame could pass between the two now, in either direction. */
  public boolean reaches(PhoneRadio other) {
    Seat here = seat();
    Seat there = other.seat();
    return here != null
        && there != null
        && ((Floor) here.cell).joins(here, there)
        && station.canHear(other.station)
        && other.station.canHear(station);
  }

  /** Null while it is off, or on no floor. */
  @Nullable Seat seat() {
    List<Seat> seats = broadcasts.seats();
    return seats.isEmpty() ? null : seats.get(0);
  }

  boolean isStarted() {
    return listener != null;
  }

  void sighted(PhoneRadio advertiser, byte[] bytes, int signalDbm) {
    station.activity.heardAdvertisement();
    if (listener != null && !station.isPaused())
      listener.sighted(advertiser.address, bytes, signalDbm);
  }

  void tell(Consumer<Listener> news) {
    Listener told = listener;
    if (told != null) reports.execute(() -> news.accept(told));
  }

  /** Unless the power fails first. */
  void tellAt(long micros, Consumer<Listener> news) {
    int cuts = powerCuts;
    agenda.at(
        micros,
        () -> {
          if (cuts == powerCuts) tell(news);
        });
  }

  void release(ConnectionEnd end) {
    ends.remove(end);
    closing.add(end);
    closing.removeIf(ConnectionEnd::isOver);
  }

  void superviseConnections() {
    for (ConnectionEnd end : ends) end.superviseBothEnds();
    for (ConnectionEnd end : closing) end.superviseBothEnds();
  }

  void switchOff() {
    powerCuts++;
    listener = null;
    reports = Runnable::run;
    station.setDuty(Duty.FULL);
    presence = null;
    broadcasting = false;
    for (ConnectionEnd end : ends) end.losePower();
    for (ConnectionEnd end : closing) end.losePower();
    ends.clear();
    closing.clear();
  }

  static void require(boolean condition, String otherwise) {
    if (!condition) throw new IllegalStateException(otherwise);
  }
}
