package harbor.cli.bluez;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.node.link.bluetooth.AirFormat;
import harbor.node.link.bluetooth.Radio;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.freedesktop.dbus.interfaces.Properties;
import org.jspecify.annotations.Nullable;

/**
 * Runs in the guest, with the path of the vectors. The radio on hci0 advertises the vectors'
 * presence, and dials an old phone on hci1. Its adapter is then switched off and on at once. It
 * prints what happens, for BluezIT to judge.
 */
public final class RadioProbe implements Radio.Listener {
  private final BluezRadio radio = new BluezRadio("hci0", Executors.newSingleThreadExecutor());
  private final CountDownLatch done = new CountDownLatch(1);
  private final CountDownLatch sightedAgain = new CountDownLatch(1);
  private final ByteArrayOutputStream echoed = new ByteArrayOutputStream();
  private final ByteBuffer message = ByteBuffer.allocate(5_000);
  private final byte[] presence;
  private final GattEcho oldPhone;
  private Radio.@Nullable Connection dialled;
  private boolean wasSwitchedOff;

  private RadioProbe(JsonNode vectors) throws Exception {
    new Random(1).nextBytes(message.array());
    presence = HexFormat.of().parseHex(vectors.at("/presence/presence").asText());
    oldPhone = new GattEcho("/org/bluez/hci1", vectors.get("gatt"));
    new Advertisement(Bluez.connect(), "/org/bluez/hci1").show(AirFormat.NO_PSM, presence, 250);
  }

  public static void main(String[] arguments) throws Exception {
    RadioProbe probe = new RadioProbe(new ObjectMapper().readTree(new File(arguments[0])));
    probe.radio.start(probe);
    probe.done.await();
    Properties adapter = Bluez.connect().remote("/org/bluez/hci0", Properties.class);
    for (boolean isOn : new boolean[] {false, true}) adapter.Set(Bluez.ADAPTER, "Powered", isOn);
    probe.sightedAgain.await();
    System.out.println("sighted again");
    System.exit(0);
  }

  @Override
  public void switchedOn(boolean broadcasts) {
    radio.advertise(presence, 250);
    radio.scan(Radio.Duty.FULL);
  }

  @Override
  public void sighted(Radio.Address address, byte[] other, int signalDbm) {
    if (wasSwitchedOff) sightedAgain.countDown();
    if (dialled != null) return;
    System.out.println("sighted " + HexFormat.of().formatHex(other) + " at " + signalDbm + " dBm");
    dialled = radio.dial(address);
  }

  @Override
  public void opened(Radio.Connection connection) {
    System.out.println("opened, with writes of " + connection.writeMax());
    written(connection);
  }

  @Override
  public void written(Radio.Connection connection) {
    byte[] part = new byte[Math.min(connection.writeMax(), message.remaining())];
    message.get(part);
    if (part.length > 0) connection.write(part);
  }

  @Override
  public void received(Radio.Connection connection, byte[] bytes) {
    echoed.writeBytes(bytes);
    if (!Arrays.equals(echoed.toByteArray(), message.array())) return;
    System.out.println("all was echoed");
    oldPhone.notifyCaller(new byte[0]);
  }

  @Override
  public void closed(Radio.Connection connection) {
    System.out.println("closed");
    done.countDown();
  }

  @Override
  public void switchedOff() {
    System.out.println("switched off");
    wasSwitchedOff = true;
    done.countDown();
  }

  @Override
  public void overheard(byte[] frame) {}

  @Override
  public void broadcastDone() {}
}
