package harbor.lab.record;

/** What a device's radios did that costs energy. The air counts each of these for each node. */
public enum Activity {
  /** With power. */
  SECONDS,
  /** With the Bluetooth receiver on. */
  SCAN_SECONDS,
  ADVERTISEMENTS_SENT,
  ADVERTISEMENTS_HEARD,
  /** Summed over its Bluetooth connections. */
  CONNECTION_SECONDS,
  BLUETOOTH_BYTES_SENT,
  WIFI_BYTES_SENT,
  INTERNET_BYTES_SENT,
  /** Sent or heard, on any link. */
  FRAMES,
  /** With the Wi-Fi chip out of power save. */
  WIFI_AWAKE_SECONDS,
  /** With the processor kept awake, while the screen is off. */
  AWAKE_SECONDS,
  WAKE_UPS
}
