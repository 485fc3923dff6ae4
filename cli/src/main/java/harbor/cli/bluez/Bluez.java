package harbor.cli.bluez;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.freedesktop.dbus.DBusPath;
import org.freedesktop.dbus.annotations.DBusInterfaceName;
import org.freedesktop.dbus.connections.impl.DBusConnection;
import org.freedesktop.dbus.connections.impl.DBusConnectionBuilder;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.exceptions.DBusExecutionException;
import org.freedesktop.dbus.interfaces.DBus;
import org.freedesktop.dbus.interfaces.DBusInterface;
import org.freedesktop.dbus.interfaces.ObjectManager;
import org.freedesktop.dbus.interfaces.Properties;
import org.freedesktop.dbus.types.Variant;
import org.jspecify.annotations.Nullable;

/**
 * A D-Bus connection to one run of bluetoothd. It calls the daemon by its unique name, so that
 * every call fails once the daemon has restarted and forgotten us. Calls block.
 */
public final class Bluez implements AutoCloseable {
  static final String ADAPTER = "org.bluez.Adapter1";
  static final String DEVICE = "org.bluez.Device1";
  static final String CHARACTERISTIC = "org.bluez.GattCharacteristic1";
  static final String NOT_RUNNING = "bluetoothd is not running";

  /** The parts of BlueZ's API that Harbor calls. They are public for dbus-java's proxies. */
  @DBusInterfaceName(ADAPTER)
  public interface Adapter extends DBusInterface {
    void SetDiscoveryFilter(Map<String, Variant<?>> filter);

    void StartDiscovery();

    void StopDiscovery();
  }

  @DBusInterfaceName("org.bluez.LEAdvertisingManager1")
  public interface AdvertisingManager extends DBusInterface {
    void RegisterAdvertisement(DBusPath advertisement, Map<String, Variant<?>> options);

    void UnregisterAdvertisement(DBusPath advertisement);
  }

  @DBusInterfaceName("org.bluez.LEAdvertisement1")
  public interface LeAdvertisement extends DBusInterface {
    void Release();
  }

  @DBusInterfaceName(DEVICE)
  public interface Device extends DBusInterface {
    void Connect();

    void Disconnect();
  }

  @DBusInterfaceName(CHARACTERISTIC)
  public interface Characteristic extends DBusInterface {
    void StartNotify();

    void WriteValue(byte[] value, Map<String, Variant<?>> options);
  }

  private final DBusConnection bus;
  private final String daemon;

  private Bluez(DBusConnection bus, String daemon) {
    this.bus = bus;
    this.daemon = daemon;
  }

  static Bluez connect() throws IOException {
    DBusConnection bus;
    try {
      DBusConnectionBuilder builder = DBusConnectionBuilder.forSystemBus().withShared(false);
      bus = builder.transportConfig().withTimeout(0).back().build();
    } catch (DBusException | DBusExecutionException e) {
      throw new IOException("the system's D-Bus cannot be reached", e);
    }
    try {
      DBus names = bus.getRemoteObject("org.freedesktop.DBus", "/org/freedesktop/DBus", DBus.class);
      return new Bluez(bus, names.GetNameOwner("org.bluez"));
    } catch (DBusException | DBusExecutionException e) {
      bus.disconnect();
      throw new IOException(NOT_RUNNING, e);
    }
  }

  <T extends DBusInterface> T remote(String path, Class<T> type) throws DBusException {
    return bus.getRemoteObject(daemon, path, type);
  }

  void export(DBusInterface object) throws DBusException {
    bus.exportObject(object);
  }

  Map<String, Variant<?>> properties(String path, String type) throws DBusException {
    return remote(path, Properties.class).GetAll(type);
  }

  /** The properties of each object of a type, by its path. */
  Map<String, Map<String, Variant<?>>> objects(String type) throws DBusException {
    Map<String, Map<String, Variant<?>>> found = new HashMap<>();
    for (var object : remote("/", ObjectManager.class).GetManagedObjects().entrySet()) {
      Map<String, Variant<?>> properties = object.getValue().get(type);
      if (properties != null) found.put(object.getKey().getPath(), properties);
    }
    return found;
  }

  /** Reports the path and the changed properties of objects of a type, in order. */
  AutoCloseable onChanged(String type, BiConsumer<String, Map<String, Variant<?>>> handler)
      throws DBusException {
    return bus.addSigHandler(
        Properties.PropertiesChanged.class,
        daemon,
        signal -> {
          if (signal.getInterfaceName().equals(type))
            handler.accept(signal.getPath(), signal.getPropertiesChanged());
        });
  }

  void onAdded(String type, BiConsumer<String, Map<String, Variant<?>>> handler)
      throws DBusException {
    bus.addSigHandler(
        ObjectManager.InterfacesAdded.class,
        daemon,
        signal -> {
          Map<String, Variant<?>> properties = signal.getInterfaces().get(type);
          if (properties != null) handler.accept(signal.getSignalSource().getPath(), properties);
        });
  }

  void onRemoved(String type, Consumer<String> handler) throws DBusException {
    bus.addSigHandler(
        ObjectManager.InterfacesRemoved.class,
        daemon,
        signal -> {
          if (signal.getInterfaces().contains(type))
            handler.accept(signal.getSignalSource().getPath());
        });
  }

  /** bluetoothd then withdraws our advertisement and ends our scan. */
  @Override
  public void close() {
    bus.disconnect();
  }

  static @Nullable Object value(Map<?, ?> map, Object key) {
    Object value = map.get(key);
    return value instanceof Variant<?> variant ? variant.getValue() : value;
  }

  /** dbus-java gives a byte array as a list when it is inside a variant. */
  static byte @Nullable [] bytes(@Nullable Object value) {
    if (!(value instanceof List<?> list)) return value instanceof byte[] array ? array : null;
    byte[] bytes = new byte[list.size()];
    for (int i = 0; i < bytes.length; i++) bytes[i] = (Byte) list.get(i);
    return bytes;
  }
}
