package harbor.lab.bluetooth;

import static java.util.Objects.requireNonNull;

import harbor.lab.air.PhoneRadio;
import harbor.lab.air.Station;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.link.bluetooth.Radio;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;

/**
 * Adds to one of the lab's radios the faults of a phone's that it lacks: addresses rotate, some
 * dials hang, some phones take only small GATT writes, and connections end for no reason. The
 * figures are guesses at Android's.
 */
final class UnreliableRadio implements Radio {
  private static final long ADDRESS_LASTS_MICROS = 300 * Micros.SECOND;
  private static final double HANG_CHANCE = 0.05;
  private static final double END_LASTS_MEAN_MICROS = 3_600.0 * Micros.SECOND;
  private static final long SUPERVISION_MICROS = 5 * Micros.SECOND;
  private static final long WRITE_MICROS = 15 * Micros.MILLISECOND;
  private static final List<Integer> GATT_WRITES = List.of(20, 182, 509);

  private record Rotating(UnreliableRadio radio, long turn) implements Address {}

  /** A dial that is never answered, and that its caller must give up. */
  private static final class Hanging implements Connection {
    @Override
    public int writeMax() {
      return 1;
    }

    @Override
    public void write(byte[] bytes) {
      throw new AssertionError("a write before the connection is open");
    }

    @Override
    public void close() {}
  }

  private final Station station;
  private final PhoneRadio radio;
  private final Agenda agenda;
  private final Random random;
  private final List<UnreliableRadio> all;
  private final long addressPhaseMicros;
  private final int writeMax;
  private final Map<Connection, End> ends = new HashMap<>();

  /**
   * @param all the radios of the floor, to which this one adds itself
   */
  UnreliableRadio(Station station, Agenda agenda, Random random, List<UnreliableRadio> all) {
    this.station = station;
    this.radio = requireNonNull(station.bluetooth());
    this.agenda = agenda;
    this.random = random;
    this.all = all;
    addressPhaseMicros = random.nextLong(ADDRESS_LASTS_MICROS);
    // A third have no L2CAP channels.
    writeMax = random.nextInt(3) == 0 ? GATT_WRITES.get(random.nextInt(3)) : Integer.MAX_VALUE;
    all.add(this);
  }

  @Override
  public int broadcastMax() {
    return radio.broadcastMax();
  }

  @Override
  public void start(Listener listener) {
    ends.clear();
    radio.start(new Reports(listener));
  }

  @Override
  public void advertise(byte[] presence, int intervalMillis) {
    radio.advertise(presence, intervalMillis);
  }

  @Override
  public void scan(Duty duty) {
    radio.scan(duty);
  }

  @Override
  public Connection dial(Address address) {
    Rotating callee = (Rotating) address;
    if (callee.turn() != callee.radio().addressTurn() || random.nextDouble() < HANG_CHANCE)
      return new Hanging();
    return new End(radio.dial(callee.radio().radio.address()), callee.radio());
  }

  @Override
  public void broadcast(byte[] frame) {
    radio.broadcast(frame);
  }

  private long addressTurn() {
    return (agenda.nowMicros() + addressPhaseMicros) / ADDRESS_LASTS_MICROS;
  }

  private UnreliableRadio find(Predicate<UnreliableRadio> wanted) {
    for (UnreliableRadio each : all) if (wanted.test(each)) return each;
    throw new AssertionError("a radio that is not on the floor");
  }

  private final class End implements Connection {
    private final Connection connection;
    private final UnreliableRadio far;
    private Runnable written = () -> {};

    /** Nothing passes any more, and the end is reported after the supervision timeout. */
    private boolean broken;

    End(Connection connection, UnreliableRadio far) {
      this.connection = connection;
      this.far = far;
      ends.put(connection, this);
    }

    @Override
    public int writeMax() {
      return Math.min(connection.writeMax(), Math.min(writeMax, far.writeMax));
    }

    @Override
    public void write(byte[] bytes) {
      if (bytes.length > writeMax()) throw new AssertionError("too long a write");
      if (broken) whileHeld(WRITE_MICROS, written);
      else connection.write(bytes);
    }

    @Override
    public void close() {
      ends.remove(connection);
      connection.close();
    }

    void open(Listener listener) {
      written = () -> listener.written(this);
      long lastsMicros = (long) (-END_LASTS_MEAN_MICROS * StrictMath.log(1 - random.nextDouble()));
      whileHeld(lastsMicros, () -> broken = true);
      whileHeld(
          lastsMicros + SUPERVISION_MICROS,
          () -> {
            close();
            listener.closed(this);
          });
      listener.opened(this);
    }

    private void whileHeld(long afterMicros, Runnable task) {
      agenda.after(
          afterMicros,
          () -> {
            if (station.isOn() && ends.containsKey(connection)) task.run();
          });
    }
  }

  private final class Reports implements Listener {
    private final Listener listener;
    private final Map<Address, UnreliableRadio> advertisers = new HashMap<>();

    Reports(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void switchedOn(boolean broadcasts) {
      listener.switchedOn(broadcasts);
    }

    @Override
    public void switchedOff() {
      listener.switchedOff();
    }

    @Override
    public void sighted(Address address, byte[] presence, int signalDbm) {
      UnreliableRadio advertiser =
          advertisers.computeIfAbsent(address, key -> find(it -> it.radio.address().equals(key)));
      listener.sighted(new Rotating(advertiser, advertiser.addressTurn()), presence, signalDbm);
    }

    @Override
    public void overheard(byte[] frame) {
      listener.overheard(frame);
    }

    @Override
    public void broadcastDone() {
      listener.broadcastDone();
    }

    @Override
    public void opened(Connection connection) {
      End end = ends.get(connection);
      if (end == null) {
        // A call is reported as soon as it is taken, so the caller is the latest partner.
        List<Station> partners = radio.partners();
        Station caller = partners.get(partners.size() - 1);
        end = new End(connection, find(it -> it.station.equals(caller)));
      }
      end.open(listener);
    }

    @Override
    public void received(Connection connection, byte[] bytes) {
      End end = ends.get(connection);
      if (end != null && !end.broken) listener.received(end, bytes);
    }

    @Override
    public void written(Connection connection) {
      End end = ends.get(connection);
      if (end != null) listener.written(end);
    }

    @Override
    public void closed(Connection connection) {
      End end = ends.remove(connection);
      if (end != null) listener.closed(end);
    }
  }
}
