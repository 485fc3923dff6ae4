package harbor.node.link.radio;

import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.link.LinkListener;
import harbor.node.link.Network;
import harbor.node.link.bluetooth.Bluetooth;
import harbor.node.link.lan.Lan;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The links that one of the lab's radios gives a process. Wi-Fi, and Bluetooth that connects, run
 * the same link code as they do on a device.
 */
public final class EmulatedLinks {
  private final Node node;
  private final Device device;
  private final List<Link> links;
  private final Runnable start;
  private @Nullable Bluetooth bluetooth;
  private @Nullable Power power;

  public EmulatedLinks(
      Network network, Node node, LinkListener inbox, Device device, RadioSpec spec, int station)
      throws IOException {
    this.node = node;
    this.device = device;
    Consumer<Boolean> screen = this::screenSwitched;
    SecureRandom random = new SecureRandom();
    if (spec.connects()) {
      EmulatedBluetooth radio = new EmulatedBluetooth(network, spec, screen);
      Bluetooth code = new Bluetooth(radio, inbox, device, network.loop(), Clock.SYSTEM, random);
      bluetooth = code;
      links = code.links();
      start =
          () -> {
            network.loop().execute(code::start);
            network.every(Bluetooth.TICK_MILLIS, code::tick);
          };
      return;
    }
    EmulatedRadio radio = new EmulatedRadio(network, spec, station, screen);
    if (spec.medium() == Link.Medium.WIFI) {
      EmulatedWifi code =
          new EmulatedWifi(radio, station, inbox, device, network.loop(), Clock.SYSTEM, random);
      links = code.links();
      start =
          () -> {
            radio.start(code);
            network.every(Lan.TICK_MILLIS, code::tick);
          };
    } else {
      links = List.of(radio);
      start = () -> radio.start(inbox);
    }
  }

  /** What a node of the lab runs on, with its screen on or off. */
  public static Power powerOf(Device device, boolean screenOn) {
    return screenOn ? Replica.usualPower(device) : Power.SCREEN_OFF;
  }

  public List<Link> links() {
    return links;
  }

  /** Call this once the links are attached to their replica. */
  public void start() {
    start.run();
  }

  private void screenSwitched(boolean on) {
    Power now = powerOf(device, on);
    if (now == power) return;
    power = now;
    if (bluetooth != null) bluetooth.setPower(now);
    node.tell(replica -> replica.setPower(now));
  }
}
