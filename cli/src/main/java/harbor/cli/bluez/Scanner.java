package harbor.cli.bluez;

import harbor.node.link.bluetooth.AirFormat;
import harbor.node.link.bluetooth.Radio;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.exceptions.DBusExecutionException;
import org.freedesktop.dbus.types.UInt16;
import org.freedesktop.dbus.types.Variant;

/** Hears other nodes' advertisements, which BlueZ reports as changes to its device objects. */
final class Scanner {
  /**
   * @param path of BlueZ's object for the device
   */
  record Sighting(String path, DeviceAddress address, AirFormat.Advertised advertised, int dbm)
      implements Radio.Address {}

  /** An adapter refuses while it is busy, which is no reason to give up its connections. */
  private static final int REFUSALS_MAX = 10;

  private final Bluez.Adapter adapter;
  private final String adapterPath;
  private final Consumer<Sighting> onSighting;
  private final Map<String, Map<String, Variant<?>>> devices = new ConcurrentHashMap<>();
  private boolean scanning;
  private int refusals;

  Scanner(Bluez bluez, String adapterPath, Consumer<Sighting> onSighting) throws DBusException {
    this.adapter = bluez.remote(adapterPath, Bluez.Adapter.class);
    this.adapterPath = adapterPath;
    this.onSighting = onSighting;
    bluez.onAdded(Bluez.DEVICE, this::changed);
    bluez.onChanged(Bluez.DEVICE, this::changed);
    bluez.onRemoved(Bluez.DEVICE, devices::remove);
    bluez.objects(Bluez.DEVICE).forEach(this::merge);
    adapter.SetDiscoveryFilter(
        Map.of(
            "Transport", new Variant<>("le"),
            "UUIDs", new Variant<>(List.of(AirFormat.ADVERTISED_SERVICE.toString()), "as"),
            "DuplicateData", new Variant<>(true)));
  }

  /** To be called again and again, since it may not succeed at once. */
  void setScanning(boolean wanted) {
    if (wanted == scanning) return;
    try {
      if (wanted) adapter.StartDiscovery();
      else adapter.StopDiscovery();
      scanning = wanted;
      refusals = 0;
    } catch (DBusExecutionException e) {
      if (++refusals > REFUSALS_MAX) throw e;
    }
  }

  private void changed(String path, Map<String, Variant<?>> changes) {
    if (!path.startsWith(adapterPath + "/")) return;
    Map<String, Variant<?>> device = merge(path, changes);
    // Other properties change without anything having been heard.
    if (!changes.containsKey("ManufacturerData") && !changes.containsKey("RSSI")) return;
    if (!device.containsKey("Address")
        || !(Bluez.value(device, "ManufacturerData") instanceof Map<?, ?> byCompany)
        || !(Bluez.value(device, "RSSI") instanceof Short dbm)) return;
    AirFormat.Advertised advertised =
        AirFormat.decodePresence(
            Bluez.bytes(Bluez.value(byCompany, new UInt16(AirFormat.COMPANY))));
    if (advertised != null)
      onSighting.accept(new Sighting(path, DeviceAddress.of(device), advertised, dbm));
  }

  private Map<String, Variant<?>> merge(String path, Map<String, Variant<?>> changes) {
    return devices.merge(
        path,
        changes,
        (old, fresh) -> {
          Map<String, Variant<?>> all = new HashMap<>(old);
          all.putAll(fresh);
          return all;
        });
  }
}
