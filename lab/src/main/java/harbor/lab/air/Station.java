package harbor.lab.air;

import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.link.bluetooth.Radio.Duty;
import harbor.sync.link.Link;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node as the air knows it: its radios, where it stands, and whether it has power. */
public final class Station {
  private static final Receiver NOBODY =
      new Receiver() {
        @Override
        public void heard(Link link, long peer, byte[] frame) {}

        @Override
        public void peerCame(Link link, long peer) {}

        @Override
        public void peerLeft(Link link, long peer) {}
      };

  /** A radio that does not listen all the time does so for this long at once. */
  private static final long WINDOW_MICROS = 500 * Micros.MILLISECOND;

  final String id;
  final long address;

  /** Those whose radio frames do not reach it, even in range. */
  final Set<String> unheard = new HashSet<>();

  final Agenda agenda;
  final ActivityMeter activity = new ActivityMeter(this);
  private final Map<Link.Medium, Radio> radios = new EnumMap<>(Link.Medium.class);
  private final Set<Cell> cells = new LinkedHashSet<>();
  private @Nullable Receiver receiver;
  private @Nullable Consumer<byte[]> tap;
  private @Nullable Witness witness;
  private boolean standsIn;
  private boolean paused;
  private boolean screenOn = true;
  private Duty duty = Duty.FULL;
  private @Nullable PhoneRadio bluetooth;

  Station(String id, long address, Agenda agenda) {
    this.id = id;
    this.address = address;
    this.agenda = agenda;
  }

  /** Its radios' agenda. That of its streams is the world's. */
  public Agenda agenda() {
    return agenda;
  }

  /** One for each kind of cell that the node ever stands in. */
  public List<Link> links() {
    return List.copyOf(radios.values());
  }

  /**
   * Null unless the node ever stands on a floor of the mode {@code both}. Once this is started it
   * gets the broadcasts, in place of the {@link Receiver}.
   */
  public @Nullable PhoneRadio bluetooth() {
    return bluetooth;
  }

  public boolean isScreenOn() {
    return screenOn;
  }

  void setScreenOn(boolean on) {
    if (on != screenOn) tell(told -> told.screenSwitched(on));
    screenOn = on;
  }

  /** A radio that is not a started {@link PhoneRadio} listens all the time. */
  void setDuty(Duty chosen) {
    duty = chosen;
  }

  /** Whether its radio on a floor is listening, at this time on the radio's own clock. */
  boolean listensAt(long micros) {
    int windows = windowsPerPeriod();
    return windows > 0 && Math.floorMod(micros, windows * WINDOW_MICROS) < WINDOW_MICROS;
  }

  /** The share of the time for which its Bluetooth listens. Fixed connections need no scan. */
  double listeningShare() {
    int windows =
        radios.get(Link.Medium.BLUETOOTH) instanceof BroadcastRadio ? windowsPerPeriod() : 0;
    return windows == 0 ? 0 : 1.0 / windows;
  }

  /** It listens in one window of so many; 0 stands for never. */
  private int windowsPerPeriod() {
    return switch (screenOn || duty == Duty.OFF ? duty : Duty.LOW) {
      case OFF -> 0;
      case LOW -> 10;
      case MEDIUM -> 4;
      case FULL -> 1;
    };
  }

  boolean canHear(Station sender) {
    return unheard.isEmpty() || !unheard.contains(sender.id);
  }

  void superviseConnections() {
    if (bluetooth != null) bluetooth.superviseConnections();
  }

  public void switchOn(Receiver listening) {
    if (receiver != null) throw new IllegalStateException(id + " is on already");
    receiver = listening;
    if (witness != null) witness.switched(true);
    for (Cell cell : cells) radioFor(cell).join(cell, listening);
  }

  /** What it has not yet sent is lost, its neighbours are told, and its streams stall. */
  public void switchOff() {
    receiver = null;
    if (witness != null) witness.switched(false);
    paused = false;
    for (Cell cell : cells) radioFor(cell).leave(cell);
    radios.values().forEach(Radio::reset);
    if (bluetooth != null) bluetooth.switchOff();
  }

  /**
   * A paused node's radios still work, and nobody is told. It completes no handshake, and holds up
   * its connections.
   */
  public void setPaused(boolean frozen) {
    paused = frozen;
    superviseConnections();
  }

  /** For a node that does its own TLS. Null if the home server is out of reach. */
  public @Nullable Circuit circuitHome() {
    return radios.get(Link.Medium.INTERNET) instanceof Modem modem ? modem.circuitHome() : null;
  }

  /** Shows a spy every frame that this node sends or hears. */
  public void tap(Consumer<byte[]> spy) {
    tap = spy;
  }

  public void showTo(Witness seeing) {
    witness = seeing;
  }

  /** Its node is on another machine. It only echoes that one's station, and is not metered here. */
  public void standIn() {
    standsIn = true;
  }

  public boolean isOn() {
    return receiver != null;
  }

  public boolean standsIn() {
    return standsIn;
  }

  public void echoPower(boolean on) {
    if (on == isOn()) return;
    if (on) switchOn(NOBODY);
    else switchOff();
  }

  public void echoFrame(Link.Medium medium, long peer, byte[] frame) {
    Objects.requireNonNull(radios.get(medium)).send(peer, frame);
  }

  void sent(Radio radio, long peer, byte[] frame) {
    activity.sent(radio.medium(), Air.cost(radio.medium(), frame));
    showToTap(radio, frame);
    if (witness != null) witness.sent(radio.medium(), peer, frame);
  }

  void acted(RadioAct act) {
    if (witness != null) witness.acted(act);
  }

  void heard(Radio radio, byte[] frame) {
    activity.heard(radio.medium());
    showToTap(radio, frame);
  }

  private void showToTap(Radio radio, byte[] bytes) {
    if (tap == null) return;
    byte[] frame = radio.frameIn(bytes);
    if (frame.length > 0) tap.accept(frame);
  }

  boolean isPaused() {
    return paused;
  }

  void equip(Link.Medium medium, Supplier<Radio> radio) {
    radios.computeIfAbsent(medium, unused -> radio.get());
  }

  void equipToConnect(SplittableRandom random) {
    if (bluetooth == null && radios.get(Link.Medium.BLUETOOTH) instanceof BroadcastRadio radio) {
      bluetooth = new PhoneRadio(radio, random.split());
    }
  }

  void enter(Cell cell) {
    if (cells.add(cell) && receiver != null) radioFor(cell).join(cell, receiver);
  }

  void exit(Cell cell) {
    if (cells.remove(cell)) radioFor(cell).leave(cell);
  }

  /** Passes news on once the change that caused it is complete, unless the power fails first. */
  void tell(Consumer<Receiver> news) {
    Receiver told = receiver;
    if (told == null) return;
    agenda.after(
        0,
        () -> {
          if (told.equals(receiver)) news.accept(told);
        });
  }

  private Radio radioFor(Cell cell) {
    return Objects.requireNonNull(radios.get(cell.spec.medium()));
  }
}
