package harbor.node.link;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harbor.room.identity.FrameKey;
import java.security.MessageDigest;
import java.util.Arrays;
import org.bouncycastle.crypto.Mac;
import org.bouncycastle.crypto.StreamCipher;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.macs.CMac;
import org.bouncycastle.crypto.modes.SICBlockCipher;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.crypto.params.ParametersWithIV;
import org.jspecify.annotations.Nullable;

/**
 * Seals frames in SIV mode (Rogaway and Shrimpton), with a tag of 8 bytes. That needs no nonce,
 * which would cost air, and which a restored node could repeat.
 */
public final class FrameCipher {
  static final int TAG_BYTES = 8;
  private static final int BLOCK_BYTES = 16;

  private final Mac mac = new CMac(AESEngine.newInstance(), Byte.SIZE * TAG_BYTES);
  private final StreamCipher counter = SICBlockCipher.newInstance(AESEngine.newInstance());

  public FrameCipher(FrameKey key) {
    this(key.secret());
  }

  public FrameCipher(byte[] secret) {
    byte[] keys = new byte[2 * BLOCK_BYTES];
    HKDFBytesGenerator hkdf = new HKDFBytesGenerator(new SHA256Digest());
    hkdf.init(new HKDFParameters(secret, null, "harbor/3/frames".getBytes(US_ASCII)));
    hkdf.generateBytes(keys, 0, keys.length);
    mac.init(new KeyParameter(keys, 0, BLOCK_BYTES));
    counter.init(
        true,
        new ParametersWithIV(
            new KeyParameter(keys, BLOCK_BYTES, BLOCK_BYTES), new byte[TAG_BYTES]));
  }

  public synchronized byte[] seal(byte[] frame) {
    byte[] tag = tagOf(frame);
    byte[] sealed = Arrays.copyOf(tag, TAG_BYTES + frame.length);
    counter.init(true, new ParametersWithIV(null, tag));
    counter.processBytes(frame, 0, frame.length, sealed, TAG_BYTES);
    return sealed;
  }

  /** Null unless it was sealed with this key. */
  public synchronized byte @Nullable [] open(byte[] sealed) {
    if (sealed.length < TAG_BYTES) return null;
    byte[] tag = Arrays.copyOf(sealed, TAG_BYTES);
    byte[] frame = new byte[sealed.length - TAG_BYTES];
    counter.init(true, new ParametersWithIV(null, tag));
    counter.processBytes(sealed, TAG_BYTES, frame.length, frame, 0);
    return MessageDigest.isEqual(tag, tagOf(frame)) ? frame : null;
  }

  private byte[] tagOf(byte[] frame) {
    byte[] tag = new byte[TAG_BYTES];
    mac.update(frame, 0, frame.length);
    mac.doFinal(tag, 0);
    return tag;
  }
}
