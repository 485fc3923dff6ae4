package harbor.cli.bluez;

import java.util.Map;
import org.freedesktop.dbus.types.Variant;

/**
 * A Bluetooth LE address.
 *
 * @param text such as 00:AA:01:00:00:00
 * @param random false for an address that the maker assigned
 */
record DeviceAddress(String text, boolean random) {
  /** From the properties of an adapter or a device. */
  static DeviceAddress of(Map<String, Variant<?>> properties) {
    return new DeviceAddress(
        String.valueOf(Bluez.value(properties, "Address")),
        "random".equals(Bluez.value(properties, "AddressType")));
  }
}
