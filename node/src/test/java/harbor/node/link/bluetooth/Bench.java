package harbor.node.link.bluetooth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.Organiser;
import harbor.node.link.Recorder;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.FrameKey;
import harbor.room.identity.Role;
import harbor.sync.link.Link;
import harbor.sync.link.Rooms;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** One phone, whose radio and all that is beyond it is played by a test. */
final class Bench implements Radio, Clock {
  /** Of a venue that has no frame key. */
  static final Device KEYLESS = new Organiser(1).device(Role.ATTENDEE);

  static final Device DEVICE =
      new Device(KEYLESS.venue(), KEYLESS.enrolment(), KEYLESS.key(), FrameKey.of(KEYLESS.key()));
  static final PresenceCodec CODEC = new PresenceCodec(DEVICE);

  record At(int phone) implements Address {}

  final Recorder inbox = new Recorder();
  final Bluetooth bluetooth =
      new Bluetooth(this, inbox, DEVICE, Runnable::run, this, new Random(1));
  final Link broadcast = bluetooth.links().get(0);
  final Link unicast = bluetooth.links().get(1);
  final List<Pipe> pipes = new ArrayList<>();
  final List<Duty> duties = new ArrayList<>();
  final List<String> broadcasts = new ArrayList<>();

  byte[] advertised = {};
  int advertisingMillis;
  private @Nullable Listener listener;
  private long nowMillis;

  Bench(boolean extendedAdvertising) {
    bluetooth.start();
    reports().switchedOn(extendedAdvertising);
    bluetooth.tick();
  }

  Listener reports() {
    return requireNonNull(listener);
  }

  /** As it is advertised, but with the whole name of a mesh that this phone leads. */
  Presence presence() {
    Presence told = advert().presence();
    if (told.mesh() != (short) told.phone()) return told;
    return Presence.of(told.phone(), told.phone(), told.beat(), told.flags());
  }

  Advert advert() {
    return requireNonNull(CODEC.advertIn(advertised));
  }

  void pass(long millis) {
    for (long left = millis; left > 0; left -= Bluetooth.TICK_MILLIS) {
      nowMillis += Bluetooth.TICK_MILLIS;
      bluetooth.tick();
    }
  }

  /** While those who have greeted go on doing so. */
  void passInCompany(int seconds) {
    for (int i = 0; i < seconds; i++) {
      for (Pipe each : held()) each.keepAlive();
      pass(1_000);
    }
  }

  void sight(Presence other, int signalDbm, Integer... offered) {
    sight(other, signalDbm, Advert.State.LEVEL, offered);
  }

  void sight(Presence other, int signalDbm, Advert.State state, Integer... offered) {
    Advert advert = Advert.of(other, (byte) 0, state, List.of(offered));
    reports().sighted(new At(other.phone()), CODEC.encode(advert), signalDbm);
  }

  void offer(List<Integer> rooms) {
    unicast.setRooms(new Rooms(rooms, List.of(), List.of(), List.of(), false));
  }

  void seekPages(List<Integer> rooms) {
    unicast.setRooms(new Rooms(List.of(), List.of(), rooms, List.of(), true));
  }

  /** Somebody connects, and has yet to say who it is. */
  Pipe call() {
    Pipe pipe = new Pipe(null);
    reports().opened(pipe);
    return pipe;
  }

  /** A phone of our own mesh. */
  Presence mate(int phone, int neighbours) {
    return far(phone, presence().mesh(), true, neighbours);
  }

  /** A phone with no listener near it. */
  static Presence far(int phone, int mesh, boolean settled, int neighbours) {
    return new Presence(phone, mesh, (short) 0, settled, Presence.FAR, neighbours);
  }

  /** A phone of our own mesh that hears broadcasts. */
  Presence listener(int phone) {
    return new Presence(phone, presence().mesh(), (short) 0, true, 0, 0);
  }

  List<Pipe> held() {
    return pipes.stream().filter(each -> !each.closed).toList();
  }

  List<Pipe> dials() {
    return pipes.stream().filter(each -> each.dialled != null).toList();
  }

  static byte[] framed(Greeting greeting) {
    Framer framer = new Framer();
    framer.greet(CODEC.encode(greeting));
    return framer.take(Integer.MAX_VALUE);
  }

  @Override
  public void start(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void advertise(byte[] bytes, int intervalMillis) {
    advertisingMillis = intervalMillis;
    advertised = bytes;
  }

  @Override
  public void scan(Duty duty) {
    duties.add(duty);
  }

  @Override
  public Connection dial(Address address) {
    return new Pipe((At) address);
  }

  @Override
  public void broadcast(byte[] frame) {
    broadcasts.add(new String(frame, UTF_8));
  }

  @Override
  public long steadyMillis() {
    return nowMillis;
  }

  @Override
  public long wallMillis() {
    return nowMillis;
  }

  final class Pipe implements Connection {
    final @Nullable At dialled;
    final List<String> frames = new ArrayList<>();
    boolean closed;
    int bytesWritten;

    private final Deframer deframer = new Deframer();
    private @Nullable Greeting greeting;
    private boolean writing;

    private Pipe(@Nullable At dialled) {
      this.dialled = dialled;
      pipes.add(this);
    }

    Pipe answer() {
      reports().opened(this);
      return this;
    }

    Pipe greet(Presence as) {
      return greet(new Greeting(as, false, !as.isListener()));
    }

    Pipe greet(Greeting with) {
      greeting = with;
      reports().received(this, framed(with));
      return this;
    }

    void keepAlive() {
      drain();
      if (greeting != null) greet(greeting);
    }

    void drain() {
      while (writing) {
        writing = false;
        reports().written(this);
      }
    }

    @Override
    public int writeMax() {
      return 20;
    }

    @Override
    public void write(byte[] bytes) {
      assertThat(writing || closed).as("a write out of turn").isFalse();
      assertThat(bytes).hasSizeBetween(1, writeMax());
      writing = true;
      bytesWritten += bytes.length;
      deframer.read(bytes, ours -> {}, frame -> frames.add(new String(frame, UTF_8)));
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
