package harbor.cli.bluez;

import harbor.node.link.bluetooth.AirFormat;
import java.util.List;
import java.util.Map;
import org.freedesktop.dbus.DBusPath;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.interfaces.Properties;
import org.freedesktop.dbus.types.UInt16;
import org.freedesktop.dbus.types.UInt32;
import org.freedesktop.dbus.types.Variant;
import org.jspecify.annotations.Nullable;

/** The connectable advertisement: a D-Bus object, whose properties bluetoothd reads. */
public final class Advertisement implements Bluez.LeAdvertisement, Properties {
  private static final String PATH = "/chat/harbor/advertisement";

  private final Bluez.AdvertisingManager manager;
  private volatile Map<String, Variant<?>> properties = Map.of();
  private volatile boolean registered;

  Advertisement(Bluez bluez, String adapterPath) throws DBusException {
    manager = bluez.remote(adapterPath, Bluez.AdvertisingManager.class);
    bluez.export(this);
  }

  /**
   * Registers it anew. That also starts it again after a phone has connected, which stops it, and
   * which Linux does not undo until that phone has left.
   */
  void show(int psm, byte[] presence, int intervalMillis) {
    if (registered) manager.UnregisterAdvertisement(new DBusPath(PATH));
    registered = false;
    // BlueZ sends a UUID in its short form only if it is written so.
    String service = AirFormat.ADVERTISED_SERVICE.toString().substring(0, 8);
    Variant<?> data = new Variant<>(AirFormat.encodePresence(psm, presence));
    Variant<?> interval = new Variant<>(new UInt32(intervalMillis));
    properties =
        Map.of(
            "Type", new Variant<>("peripheral"),
            "Discoverable", new Variant<>(true),
            "ServiceUUIDs", new Variant<>(List.of(service), "as"),
            "ManufacturerData", new Variant<>(Map.of(new UInt16(AirFormat.COMPANY), data), "a{qv}"),
            "MinInterval", interval,
            "MaxInterval", interval);
    manager.RegisterAdvertisement(new DBusPath(PATH), Map.of());
    registered = true;
  }

  boolean isRegistered() {
    return registered;
  }

  @Override
  public void Release() {
    registered = false;
  }

  @Override
  public String getObjectPath() {
    return PATH;
  }

  @Override
  public Map<String, Variant<?>> GetAll(String type) {
    return properties;
  }

  @Override
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public <A> @Nullable A Get(String type, String name) {
    return (A) properties.get(name);
  }

  @Override
  public <A> void Set(String type, String name, A value) {}
}
