package harbor.node.link.bluetooth;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What every platform's {@link Radio} must agree on: the contents of advertisements, and the GATT
 * service. docs/bluetooth-vectors.json has examples, to which the radios are tested.
 */
public final class AirFormat {
  /**
   * Listed in each connectable advertisement, because an iPhone in the background scans only by
   * service UUID. It is a 32-bit UUID: a 128-bit one would leave no room for the presence.
   */
  public static final UUID ADVERTISED_SERVICE =
      UUID.fromString("48617262-0000-1000-8000-00805f9b34fb");

  /** The company identifier of the manufacturer's data. This one is assigned to no company. */
  public static final int COMPANY = 0xffff;

  /**
   * The GATT service, for phones without L2CAP channels. The caller's subscription to {@link
   * #GATT_TO_CALLER} opens a connection, and an empty notification asks the caller to hang up.
   */
  public static final UUID GATT_SERVICE = UUID.fromString("8f1c52a0-6d3e-4b7a-9c41-486172626f72");

  public static final UUID GATT_FROM_CALLER =
      UUID.fromString("8f1c52a1-6d3e-4b7a-9c41-486172626f72");
  public static final UUID GATT_TO_CALLER = UUID.fromString("8f1c52a2-6d3e-4b7a-9c41-486172626f72");
  public static final int GATT_MTU_MIN = 23;

  /** Stands for the PSM of a phone that has no L2CAP channels, and is dialled over GATT. */
  public static final int NO_PSM = 0;

  /** What a broadcast adds to its frame: a length, a type, the company and the prefix. */
  public static final int BROADCAST_OVERHEAD_BYTES = 6;

  /** From Android 13 on, a longer value is dropped or throws, whatever the MTU. */
  private static final int GATT_VALUE_MAX = 512;

  /** The two kinds of manufacturer's data, which a scan's filter tells apart by their prefix. */
  public enum Kind {
    PRESENCE('p'),
    BROADCAST('b');

    private final byte letter;

    Kind(char letter) {
      this.letter = (byte) letter;
    }

    public byte[] prefix() {
      return new byte[] {'H', letter};
    }

    private ByteBuffer begin(int bodyBytes) {
      return ByteBuffer.allocate(2 + bodyBytes).put(prefix());
    }

    private byte @Nullable [] body(byte @Nullable [] data) {
      if (data == null || data.length <= 2 || data[0] != 'H' || data[1] != letter) return null;
      return Arrays.copyOfRange(data, 2, data.length);
    }
  }

  /**
   * A connectable advertisement.
   *
   * @param psm the L2CAP port (protocol/service multiplexer) to dial, or {@link #NO_PSM}
   */
  public record Advertised(int psm, byte[] presence) {}

  private AirFormat() {}

  public static byte[] encodePresence(int psm, byte[] presence) {
    return Kind.PRESENCE.begin(1 + presence.length).put((byte) psm).put(presence).array();
  }

  /** Returns null if the manufacturer's data is absent or of another kind. */
  public static @Nullable Advertised decodePresence(byte @Nullable [] data) {
    byte[] body = Kind.PRESENCE.body(data);
    if (body == null) return null;
    return new Advertised(body[0] & 0xff, Arrays.copyOfRange(body, 1, body.length));
  }

  public static byte[] encodeBroadcast(byte[] frame) {
    return Kind.BROADCAST.begin(frame.length).put(frame).array();
  }

  /** Returns null if the manufacturer's data is absent or of another kind. */
  public static byte @Nullable [] decodeBroadcast(byte @Nullable [] data) {
    return Kind.BROADCAST.body(data);
  }

  /** The most that one GATT write or notification carries. Its header takes 3 bytes of the MTU. */
  public static int gattWriteMax(int mtu) {
    return Math.min(GATT_VALUE_MAX, Math.max(GATT_MTU_MIN, mtu) - 3);
  }
}
