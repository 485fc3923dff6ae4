package harbor.room.seal;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.SigningKey;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.math.ec.rfc7748.X25519Field;
import org.jspecify.annotations.Nullable;

/**
 * Seals a secret to a device: RFC 9180's base mode, with X25519, HKDF-SHA256 and AES-128-GCM. A
 * device that enrolled no encryption key has its Ed25519 key converted, as libsodium does that.
 */
final class Hpke {
  static final int SEALED_BYTES = X25519.POINT_SIZE + Epoch.SECRET_BYTES + 16;

  private static final byte[] NOTHING = new byte[0];

  private Hpke() {}

  private static HPKE suite() {
    return new HPKE(
        HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
  }

  /** Zeros for a key of small order, which must neither give the secret away nor stop the room. */
  static byte[] seal(byte[] publicKey, byte[] info, byte[] coins, byte[] secret) {
    HPKE hpke = suite();
    try {
      HPKEContextWithEncapsulation context =
          hpke.setupBaseS(hpke.deserializePublicKey(publicKey), info, hpke.deriveKeyPair(coins));
      byte[] ciphertext = context.seal(NOTHING, secret);
      return new WireWriter().bytes(context.getEncapsulation()).bytes(ciphertext).toBytes();
    } catch (IllegalStateException | InvalidCipherTextException noAgreement) {
      return new byte[SEALED_BYTES];
    }
  }

  /** Null unless it was sealed to this device, with this info. */
  static byte @Nullable [] open(Device reader, byte[] info, byte[] sealed) {
    HPKE hpke = suite();
    byte[] encapsulation = Arrays.copyOf(sealed, X25519.POINT_SIZE);
    byte[] publicKey = publicKeyOf(reader.enrolment());
    try {
      return hpke.setupBaseR(
              encapsulation, hpke.deserializePrivateKey(secretKeyOf(reader), publicKey), info)
          .open(NOTHING, Arrays.copyOfRange(sealed, X25519.POINT_SIZE, sealed.length));
    } catch (IllegalStateException | InvalidCipherTextException damaged) {
      return null;
    }
  }

  static byte[] publicKeyOf(Enrolment device) {
    EncryptionKey enrolled = device.encryptionKey();
    return enrolled != null ? enrolled.bytes() : toMontgomery(device.deviceKey());
  }

  /** RFC 7748's map: u = (1 + y) / (1 - y). */
  private static byte[] toMontgomery(VerifyingKey key) {
    int[] one = X25519Field.create();
    int[] y = X25519Field.create();
    int[] u = X25519Field.create();
    int[] divisor = X25519Field.create();
    X25519Field.one(one);
    X25519Field.decode255(key.bytes(), y);
    X25519Field.apm(one, y, u, divisor);
    X25519Field.inv(divisor, divisor);
    X25519Field.mul(u, divisor, u);
    X25519Field.normalize(u);
    byte[] encoded = new byte[X25519.POINT_SIZE];
    X25519Field.encode(u, encoded);
    return encoded;
  }

  private static byte[] secretKeyOf(Device device) {
    if (device.enrolment().encryptionKey() != null) return EncryptionKey.secretOf(device.key());
    SHA512Digest sha512 = new SHA512Digest();
    sha512.update(device.key().seed(), 0, SigningKey.SEED_BYTES);
    byte[] hash = new byte[sha512.getDigestSize()];
    sha512.doFinal(hash, 0);
    return Arrays.copyOf(hash, X25519.SCALAR_SIZE);
  }
}
