package harbor.room.identity;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireWriter;
import java.util.Random;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.macs.HMac;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** An Ed25519 secret. The caller supplies the randomness. */
public final class SigningKey {
  public static final int SEED_BYTES = 32;

  /** For a draft that someone else is to sign. Its signatures are zeros, which cost no work. */
  public static final SigningKey PLACEHOLDER = new SigningKey(new byte[SEED_BYTES]);

  private final byte[] seed;
  private final VerifyingKey verifyingKey;

  public SigningKey(byte[] seed) {
    Malformed.unless(seed.length == SEED_BYTES, Flaw.BAD_KEY);
    this.seed = seed.clone();
    byte[] encoded = new byte[VerifyingKey.BYTES];
    Ed25519.generatePublicKey(seed, 0, encoded, 0);
    this.verifyingKey = new VerifyingKey(encoded);
  }

  /** Outside tests and the lab, {@code random} must be a {@code SecureRandom}. */
  public static SigningKey generate(Random random) {
    byte[] seed = new byte[SEED_BYTES];
    random.nextBytes(seed);
    return new SigningKey(seed);
  }

  public byte[] sign(byte[] message) {
    byte[] signature = new byte[VerifyingKey.SIGNATURE_BYTES];
    if (isPlaceholder()) return signature;
    Ed25519.sign(seed, 0, verifyingKey.bytes(), 0, message, 0, message.length, signature, 0);
    return signature;
  }

  @SuppressWarnings("ReferenceEquality") // A real key with the same seed does sign.
  public boolean isPlaceholder() {
    return this == PLACEHOLDER;
  }

  /** 32 bytes that only this secret's holder can know: HMAC-SHA256 of a purpose and an input. */
  public byte[] derive(String purpose, byte[] input) {
    byte[] message = new WireWriter().sizedText("harbor/2/" + purpose).bytes(input).toBytes();
    HMac mac = new HMac(new SHA256Digest());
    mac.init(new KeyParameter(seed));
    mac.update(message, 0, message.length);
    byte[] derived = new byte[mac.getMacSize()];
    mac.doFinal(derived, 0);
    return derived;
  }

  public VerifyingKey verifyingKey() {
    return verifyingKey;
  }

  public byte[] seed() {
    return seed.clone();
  }

  /** By the public half, so that neither timing nor a hash code tells anything of the secret. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SigningKey key && verifyingKey.equals(key.verifyingKey);
  }

  @Override
  public int hashCode() {
    return verifyingKey.hashCode();
  }

  @Override
  public String toString() {
    return "secret of " + verifyingKey;
  }
}
