package harbor.cli.bluez;

import harbor.node.link.bluetooth.AirFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.exceptions.DBusExecutionException;
import org.freedesktop.dbus.types.Variant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to the GATT service of a phone that has no L2CAP channels.
 *
 * <p>Linux only dials. It does not offer the service, because BlueZ 5.66 sends each notification to
 * every subscriber, and so cannot keep two callers apart.
 */
final class GattClient implements ByteStream {
  private static final Logger LOG = LoggerFactory.getLogger(GattClient.class);

  /** The same as the empty notification with which the other end asks us to hang up. */
  private static final byte[] END = {};

  /** Two radio packets. Not every server takes the 512 that is allowed: BlueZ 5.66 does not. */
  private static final int WRITE_MAX = 495;

  private final Bluez bluez;
  private final String device;
  private final CountDownLatch resolved = new CountDownLatch(1);
  private final BlockingQueue<byte[]> notifications = new LinkedBlockingQueue<>();
  private final List<AutoCloseable> undo = new ArrayList<>();
  private boolean closed;
  private volatile String outgoing = "";

  /**
   * @param device the path of BlueZ's object for the phone
   */
  GattClient(Bluez bluez, String device) {
    this.bluez = bluez;
    this.device = device;
  }

  @Override
  public void open() throws IOException {
    try {
      Bluez.Device phone = bluez.remote(device, Bluez.Device.class);
      undoOnClose(bluez.onChanged(Bluez.DEVICE, this::deviceChanged));
      undoOnClose(phone::Disconnect);
      Map<String, Variant<?>> before = bluez.properties(device, Bluez.DEVICE);
      if (Boolean.TRUE.equals(Bluez.value(before, "ServicesResolved"))) resolved.countDown();
      // The phone may have connected to us already, in search of a service that we lack.
      if (!Boolean.TRUE.equals(Bluez.value(before, "Connected"))) phone.Connect();
      resolved.await();
      outgoing = characteristic(AirFormat.GATT_FROM_CALLER);
      String incoming = characteristic(AirFormat.GATT_TO_CALLER);
      undoOnClose(
          bluez.onChanged(
              Bluez.CHARACTERISTIC,
              (path, changes) -> {
                byte[] value = Bluez.bytes(Bluez.value(changes, "Value"));
                if (path.equals(incoming) && value != null) notifications.add(value);
              }));
      bluez.remote(incoming, Bluez.Characteristic.class).StartNotify();
    } catch (DBusException | DBusExecutionException | InterruptedException e) {
      throw failure(e);
    }
  }

  @Override
  public int writeMax() throws IOException {
    try {
      Object mtu = Bluez.value(bluez.properties(outgoing, Bluez.CHARACTERISTIC), "MTU");
      int agreed = mtu instanceof Number known ? known.intValue() : AirFormat.GATT_MTU_MIN;
      return Math.min(WRITE_MAX, AirFormat.gattWriteMax(agreed));
    } catch (DBusException | DBusExecutionException e) {
      throw failure(e);
    }
  }

  @Override
  public byte[] read() throws IOException {
    try {
      byte[] bytes = notifications.take();
      if (bytes.length == 0) throw new IOException("the other end hung up");
      return bytes;
    } catch (InterruptedException e) {
      throw failure(e);
    }
  }

  /** It asks for a response, since bluetoothd queues writes without one beyond any limit. */
  @Override
  public void write(byte[] bytes) throws IOException {
    try {
      bluez
          .remote(outgoing, Bluez.Characteristic.class)
          .WriteValue(bytes, Map.of("type", new Variant<>("request")));
    } catch (DBusException | DBusExecutionException e) {
      throw failure(e);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    wakeReader();
    for (AutoCloseable step : undo) {
      try {
        step.close();
      } catch (Exception e) {
        LOG.debug("The phone or bluetoothd has gone already", e);
      }
    }
    undo.clear();
  }

  private synchronized void undoOnClose(AutoCloseable step) throws IOException {
    undo.add(step);
    if (!closed) return;
    close();
    throw new IOException("the dial was given up");
  }

  private void deviceChanged(String path, Map<String, Variant<?>> changes) {
    if (!path.equals(device)) return;
    if (Boolean.TRUE.equals(Bluez.value(changes, "ServicesResolved"))) resolved.countDown();
    if (Boolean.FALSE.equals(Bluez.value(changes, "Connected"))) wakeReader();
  }

  private void wakeReader() {
    resolved.countDown();
    notifications.add(END);
  }

  private String characteristic(UUID uuid) throws DBusException, IOException {
    for (var each : bluez.objects(Bluez.CHARACTERISTIC).entrySet()) {
      if (each.getKey().startsWith(device + "/")
          && uuid.toString().equals(Bluez.value(each.getValue(), "UUID"))) return each.getKey();
    }
    throw new IOException("the phone does not offer Harbor's GATT service");
  }

  private static IOException failure(Exception cause) {
    if (cause instanceof InterruptedException) Thread.currentThread().interrupt();
    return new IOException("GATT: " + cause.getMessage(), cause);
  }
}
