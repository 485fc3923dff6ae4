package harbor.cli.bluez;

import harbor.node.link.bluetooth.AirFormat;
import harbor.node.link.bluetooth.Radio;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.exceptions.DBusExecutionException;
import org.freedesktop.dbus.types.Variant;
import org.jspecify.annotations.Nullable;

/**
 * The use of one adapter through one run of bluetoothd. After any failure it is closed as a whole,
 * and another is opened. Only {@link #dial} does not block.
 */
final class AdapterSession implements AutoCloseable {
  /** What to advertise. */
  record Advert(byte[] presence, int intervalMillis) {}

  private final Bluez bluez;
  private final String path;
  private final DeviceAddress address;
  private final Advertisement advertisement;
  private final Scanner scanner;
  private final Connections connections;
  private final L2capSocket server;
  private @Nullable Advert shown;
  private volatile @Nullable IOException acceptFailure;
  private volatile boolean wasCalled;

  /** That ends the scan, even if the adapter is on again by the next check. */
  private volatile boolean wasSwitchedOff;

  private AdapterSession(
      Bluez bluez,
      @Nullable String name,
      Executor workers,
      Consumer<Consumer<Radio.Listener>> report)
      throws IOException, DBusException {
    this.bluez = bluez;
    path = choose(bluez, name);
    bluez.onChanged(
        Bluez.ADAPTER,
        (changed, properties) -> {
          if (changed.equals(path) && Boolean.FALSE.equals(Bluez.value(properties, "Powered")))
            wasSwitchedOff = true;
        });
    address = DeviceAddress.of(bluez.properties(path, Bluez.ADAPTER));
    advertisement = new Advertisement(bluez, path);
    scanner =
        new Scanner(
            bluez,
            path,
            seen ->
                report.accept(to -> to.sighted(seen, seen.advertised().presence(), seen.dbm())));
    connections = new Connections(workers, report);
    server = L2capSocket.listen(address);
    workers.execute(this::acceptAll);
  }

  /**
   * @param name of the adapter, or null for the first that is switched on
   * @throws IOException with a reason for the node's owner to read
   */
  static AdapterSession open(
      @Nullable String name, Executor workers, Consumer<Consumer<Radio.Listener>> report)
      throws IOException {
    Bluez bluez = Bluez.connect();
    AdapterSession session = null;
    try {
      session = new AdapterSession(bluez, name, workers, report);
      return session;
    } catch (DBusException | DBusExecutionException e) {
      throw explain(e);
    } finally {
      if (session == null) bluez.close();
    }
  }

  /** Such as hci0. */
  String name() {
    return nameOf(path);
  }

  /** Checks that the adapter still works, and has it advertise and scan as wanted. */
  void update(@Nullable Advert wanted, boolean scanning) throws IOException {
    try {
      if (wasSwitchedOff || !isPowered(bluez.properties(path, Bluez.ADAPTER)))
        throw switchedOff(path);
      IOException failure = acceptFailure;
      if (failure != null) throw failure;
      if (wanted != null && (!wanted.equals(shown) || wasCalled || !advertisement.isRegistered())) {
        wasCalled = false;
        advertisement.show(server.psm(), wanted.presence(), wanted.intervalMillis());
        shown = wanted;
      }
      scanner.setScanning(scanning);
    } catch (DBusException | DBusExecutionException e) {
      throw explain(e);
    }
  }

  Radio.Connection dial(Scanner.Sighting other) {
    int psm = other.advertised().psm();
    return connections.add(
        psm == AirFormat.NO_PSM
            ? () -> new GattClient(bluez, other.path())
            : () -> L2capSocket.dial(address, other.address(), psm));
  }

  @Override
  public void close() {
    server.close();
    connections.close();
    bluez.close();
  }

  private void acceptAll() {
    try {
      while (true) {
        L2capSocket caller = server.accept();
        wasCalled = true;
        connections.add(() -> caller);
      }
    } catch (IOException e) {
      acceptFailure = e;
    }
  }

  private static String choose(Bluez bluez, @Nullable String name)
      throws DBusException, IOException {
    var adapters = new TreeMap<>(bluez.objects(Bluez.ADAPTER));
    if (name != null) adapters.keySet().removeIf(path -> !nameOf(path).equals(name));
    if (adapters.isEmpty()) throw new IOException("bluetoothd does not offer the adapter");
    for (var each : adapters.entrySet()) if (isPowered(each.getValue())) return each.getKey();
    throw switchedOff(adapters.firstKey());
  }

  private static String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private static boolean isPowered(Map<String, Variant<?>> adapter) {
    return Boolean.TRUE.equals(Bluez.value(adapter, "Powered"));
  }

  private static IOException switchedOff(String path) {
    return new IOException(nameOf(path) + " is switched off (try: bluetoothctl power on)");
  }

  private static IOException explain(Exception e) {
    String reason =
        switch (e.getClass().getSimpleName()) {
          case "ServiceUnknown", "NoReply" -> Bluez.NOT_RUNNING;
          case "AccessDenied" -> "this user may not use bluetoothd (add it to the group bluetooth)";
          default -> "bluetoothd answered: " + e.getMessage();
        };
    return new IOException(reason, e);
  }
}
