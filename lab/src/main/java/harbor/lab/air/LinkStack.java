package harbor.lab.air;

import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.link.bluetooth.Bluetooth;
import harbor.node.link.lan.Lan;
import harbor.node.link.radio.EmulatedLinks;
import harbor.node.link.radio.EmulatedWifi;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.sync.link.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The shipping link code of one simulated node, between its station and its replica, from a start
 * to the next power cut. On a device that code has threads of its own, so here it runs on the air's
 * agenda and never waits for the node's disk. It does freeze with the node.
 */
public final class LinkStack implements Receiver, Executor, Clock {
  /** About what a socket's buffer holds while nobody reads it. */
  private static final int DATAGRAMS_QUEUED_MAX = 256;

  private final Station station;
  private final Agenda agenda;
  private final Device device;
  private final Receiver node;
  private final Random random;
  private final List<Link> links = new ArrayList<>();
  private final Queue<Runnable> frozen = new ArrayDeque<>();
  private @Nullable Bluetooth bluetooth;
  private @Nullable EmulatedWifi wifi;
  private boolean paused;
  private boolean over;

  /**
   * Switches the station on.
   *
   * @param connects false to leave a phone's Bluetooth as a bare broadcast link
   */
  public LinkStack(Station station, Device device, Receiver node, Random random, boolean connects) {
    this.station = station;
    this.agenda = station.agenda;
    this.device = device;
    this.node = node;
    this.random = random;
    station.switchOn(this);
    for (Link link : station.links()) {
      PhoneRadio radio =
          connects && link.medium() == Link.Medium.BLUETOOTH ? station.bluetooth() : null;
      if (radio != null) startBluetooth(radio);
      else if (link.medium() == Link.Medium.WIFI) startWifi(link);
      else links.add(link);
    }
  }

  /** As the replica sees them. */
  public List<Link> links() {
    return links;
  }

  public void setPaused(boolean freeze) {
    paused = freeze;
    station.setPaused(freeze);
    while (!paused && !frozen.isEmpty()) execute(frozen.remove());
  }

  public void switchOff() {
    over = true;
    station.switchOff();
  }

  private void startBluetooth(PhoneRadio radio) {
    Bluetooth started = new Bluetooth(radio, node, device, this, this, random);
    bluetooth = started;
    links.addAll(started.links());
    started.setPower(EmulatedLinks.powerOf(device, station.isScreenOn()));
    radio.reportOn(this);
    started.start();
    every(Bluetooth.TICK_MILLIS, started::tick);
  }

  private void startWifi(Link radio) {
    EmulatedWifi started =
        new EmulatedWifi(radio, station.address, node, device, this, this, random);
    wifi = started;
    links.addAll(started.links());
    every(Lan.TICK_MILLIS, started::tick);
  }

  private void every(long millis, Runnable task) {
    long micros = millis * Micros.MILLISECOND;
    agenda.after(random.nextLong(micros), () -> repeat(micros, task));
  }

  private void repeat(long micros, Runnable task) {
    if (over) return;
    if (!paused) task.run();
    agenda.after(micros, () -> repeat(micros, task));
  }

  /** Runs a task of the link code at once, or when the node is resumed. */
  @Override
  public void execute(Runnable task) {
    if (over) return;
    if (paused) frozen.add(task);
    else task.run();
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    if (link.medium() != Link.Medium.WIFI) node.heard(link, peer, frame);
    else if (frozen.size() < DATAGRAMS_QUEUED_MAX) onWifi(it -> it.heard(link, peer, frame));
  }

  @Override
  public void peerCame(Link link, long peer) {
    if (link.medium() != Link.Medium.WIFI) node.peerCame(link, peer);
    else onWifi(it -> it.peerCame(link, peer));
  }

  @Override
  public void peerLeft(Link link, long peer) {
    if (link.medium() != Link.Medium.WIFI) node.peerLeft(link, peer);
    else onWifi(it -> it.peerLeft(link, peer));
  }

  private void onWifi(Consumer<EmulatedWifi> report) {
    execute(() -> report.accept(Objects.requireNonNull(wifi)));
  }

  @Override
  public void screenSwitched(boolean on) {
    if (bluetooth != null) bluetooth.setPower(EmulatedLinks.powerOf(device, on));
    node.screenSwitched(on);
  }

  @Override
  public long steadyMillis() {
    return Math.floorDiv(agenda.nowMicros(), Micros.MILLISECOND);
  }

  @Override
  public long wallMillis() {
    return steadyMillis();
  }
}
