package harbor.lab.bluetooth;

import static java.util.Objects.requireNonNull;

import harbor.lab.air.PhoneRadio;
import harbor.lab.air.Receiver;
import harbor.lab.air.Station;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.Replica;
import harbor.node.link.bluetooth.Bluetooth;
import harbor.node.link.bluetooth.Radio;
import harbor.node.store.MemoryStore;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.sync.link.Link;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shipping replica and Bluetooth code, on one of the lab's radios. */
final class Phone implements Receiver, Clock {
  static final long WALL_AT_ZERO_MILLIS = 1_800_000_000_000L;

  final Station station;
  final PhoneRadio radio;
  final Replica replica;
  final Bluetooth bluetooth;

  /** Android may stop a scan without saying so. */
  boolean deaf;

  /** It keeps its connections as any phone does, but takes in nothing and so relays nothing. */
  boolean mute;

  /** It does all its work, except for this device's events, which it will not store or pass on. */
  @Nullable VerifyingKey censored;

  /** It does all its work, but stores no room event of anyone's. */
  boolean censorsAll;

  private final Agenda agenda;
  private boolean listens = true;
  private long wakeAtMillis = Long.MAX_VALUE;

  Phone(
      Station station,
      Radio used,
      Agenda agenda,
      Device device,
      MemoryStore disk,
      Notary notary,
      Random random) {
    this.station = station;
    this.agenda = agenda;
    radio = requireNonNull(station.bluetooth());
    replica = new Replica(device, disk, censoring(notary), this, random);
    bluetooth = new Bluetooth(used, this, device, it -> agenda.after(0, it), this, random);
    tell(each -> bluetooth.links().forEach(each::attach));
    agenda.after(random.nextLong(Bluetooth.TICK_MILLIS * Micros.MILLISECOND), this::tick);
  }

  boolean isHonest() {
    return !mute && !censorsAll && censored == null;
  }

  private Notary censoring(Notary notary) {
    return new Notary() {
      @Override
      public Event decode(byte[] bytes) {
        return notary.decode(bytes);
      }

      @Override
      public boolean isGenuine(Enrolment enrolment, Venue venue) {
        return notary.isGenuine(enrolment, venue);
      }

      @Override
      public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
        return !censorsAll && !key.equals(censored) && notary.isSignedBy(event, venue, key);
      }
    };
  }

  void removeExtendedAdvertising() {
    listens = false;
    radio.removeExtendedAdvertising();
  }

  /** Only its radio comes and goes: the replica runs on. */
  void switchOn() {
    station.switchOn(this);
    bluetooth.start();
  }

  /** Without a word to its neighbours, who find out as they would if it had walked off. */
  void switchOff() {
    station.switchOff();
    bluetooth.stop();
  }

  /** Whether it hears every broadcast that reaches it. */
  boolean listens() {
    return listens;
  }

  private void tick() {
    bluetooth.tick();
    if (deaf) radio.scan(Radio.Duty.OFF);
    agenda.after(Bluetooth.TICK_MILLIS * Micros.MILLISECOND, this::tick);
  }

  void tell(Consumer<Replica> input) {
    input.accept(replica);
    long next = Math.max(replica.advance(), steadyMillis() + 1);
    if (next >= wakeAtMillis || next > steadyMillis() + Integer.MAX_VALUE) return;
    wakeAtMillis = next;
    agenda.after((next - steadyMillis()) * Micros.MILLISECOND, () -> wake(next));
  }

  private void wake(long atMillis) {
    if (atMillis != wakeAtMillis) return;
    wakeAtMillis = Long.MAX_VALUE;
    tell(each -> {});
  }

  @Override
  public void peerCame(Link link, long peer) {
    if (!mute) tell(each -> each.peerCame(link, peer));
  }

  @Override
  public void peerLeft(Link link, long peer) {
    if (!mute) tell(each -> each.peerLeft(link, peer));
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    if (!mute) tell(each -> each.heard(link, peer, frame));
  }

  @Override
  public long steadyMillis() {
    return agenda.nowMicros() / Micros.MILLISECOND;
  }

  @Override
  public long wallMillis() {
    return WALL_AT_ZERO_MILLIS + steadyMillis();
  }
}
