package harbor.cli.bluez;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.freedesktop.dbus.DBusPath;
import org.freedesktop.dbus.annotations.DBusInterfaceName;
import org.freedesktop.dbus.connections.impl.DBusConnection;
import org.freedesktop.dbus.connections.impl.DBusConnectionBuilder;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.interfaces.DBusInterface;
import org.freedesktop.dbus.interfaces.ObjectManager;
import org.freedesktop.dbus.interfaces.Properties;
import org.freedesktop.dbus.types.Variant;

/** Stands in for the GATT service of a phone with Android 9. It sends back whatever it is sent. */
public final class GattEcho implements ObjectManager {
  private static final String ROOT = "/echo";
  private static final String SERVICE = ROOT + "/service";
  private static final String FROM_CALLER = SERVICE + "/from";
  private static final String TO_CALLER = SERVICE + "/to";

  @DBusInterfaceName("org.bluez.GattManager1")
  public interface GattManager extends DBusInterface {
    void RegisterApplication(DBusPath application, Map<String, Variant<?>> options);
  }

  /**
   * One thread takes the calls. bluetoothd confirms a write before this service has handled it, so
   * with dbus-java's usual four, one echo can overtake another.
   */
  private final DBusConnection bus =
      DBusConnectionBuilder.forSystemBus()
          .receivingThreadConfig()
          .withMethodCallThreadCount(1)
          .connectionConfig()
          .build();

  private final JsonNode uuids;

  GattEcho(String adapterPath, JsonNode uuids) throws DBusException {
    this.uuids = uuids;
    bus.exportObject(this);
    bus.exportObject(FROM_CALLER, new Characteristic());
    bus.exportObject(TO_CALLER, new Characteristic());
    bus.getRemoteObject("org.bluez", adapterPath, GattManager.class)
        .RegisterApplication(new DBusPath(ROOT), Map.of());
  }

  void notifyCaller(byte[] value) {
    try {
      Map<String, Variant<?>> change = Map.of("Value", new Variant<>(value));
      bus.sendMessage(
          new Properties.PropertiesChanged(TO_CALLER, Bluez.CHARACTERISTIC, change, List.of()));
    } catch (DBusException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public String getObjectPath() {
    return ROOT;
  }

  @Override
  public Map<DBusPath, Map<String, Map<String, Variant<?>>>> GetManagedObjects() {
    Map<String, Variant<?>> service =
        Map.of("UUID", uuid("service"), "Primary", new Variant<>(true));
    return Map.of(
        new DBusPath(SERVICE), Map.of("org.bluez.GattService1", service),
        new DBusPath(FROM_CALLER), characteristic("fromCaller", "write", "write-without-response"),
        new DBusPath(TO_CALLER), characteristic("toCaller", "notify"));
  }

  private Map<String, Map<String, Variant<?>>> characteristic(String name, String... flags) {
    return Map.of(
        Bluez.CHARACTERISTIC,
        Map.of(
            "UUID", uuid(name),
            "Service", new Variant<>(new DBusPath(SERVICE)),
            "Flags", new Variant<>(List.of(flags), "as")));
  }

  private Variant<?> uuid(String name) {
    return new Variant<>(uuids.get(name).asText());
  }

  /** Public for dbus-java. */
  public final class Characteristic implements Bluez.Characteristic {
    @Override
    public void StartNotify() {}

    @Override
    public void WriteValue(byte[] value, Map<String, Variant<?>> options) {
      notifyCaller(value);
    }

    @Override
    public String getObjectPath() {
      return SERVICE;
    }
  }
}
