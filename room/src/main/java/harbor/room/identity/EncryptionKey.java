package harbor.room.identity;

import harbor.room.wire.WireReader;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.util.encoders.Hex;

/** A device's public X25519 key, to which others can encrypt. Any 32 bytes are one. */
public final class EncryptionKey {
  private final byte[] bytes;

  private EncryptionKey(byte[] bytes) {
    this.bytes = bytes;
  }

  public static EncryptionKey read(WireReader in) {
    return new EncryptionKey(in.bytes(X25519.POINT_SIZE));
  }

  /** It comes from the device's secret, not the badge's, which anyone who saw the badge knows. */
  public static EncryptionKey of(SigningKey device) {
    byte[] bytes = new byte[X25519.POINT_SIZE];
    X25519.generatePublicKey(secretOf(device), 0, bytes, 0);
    return new EncryptionKey(bytes);
  }

  public static byte[] secretOf(SigningKey device) {
    return device.derive("encryption", new byte[0]);
  }

  public byte[] bytes() {
    return bytes.clone();
  }

  @Override
  public String toString() {
    return Hex.toHexString(bytes);
  }
}
