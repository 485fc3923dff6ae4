package harbor.node.link.bluetooth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harbor.room.event.Device;
import harbor.room.identity.FrameKey;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.fpe.FPEEngine;
import org.bouncycastle.crypto.fpe.FPEFF1Engine;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.FPEParameters;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.jspecify.annotations.Nullable;

/**
 * Turns advertisements and greetings into the bytes on the air, and back. They have no room for a
 * nonce or a seal, so each is enciphered as one block (FF1, NIST SP 800-38G): any change changes
 * all of it, and the venue's tag shows whether it was made with the frame key. A venue that has no
 * such key sends them plainly, as it does its frames.
 */
final class PresenceCodec {
  private static final int KEY_BYTES = 16;
  private static final int RADIX = 256;

  private final int tag;
  private final @Nullable FPEEngine outgoing;
  private final @Nullable FPEEngine incoming;

  PresenceCodec(Device device) {
    FrameKey key = device.frameKey();
    tag = Presence.tagOf(device.venue());
    outgoing = key == null ? null : engine(key, true);
    incoming = key == null ? null : engine(key, false);
  }

  byte[] encode(Advert advert) {
    return through(outgoing, advert.encode(tag));
  }

  byte[] encode(Greeting greeting) {
    return through(outgoing, greeting.encode(tag));
  }

  @Nullable Advert advertIn(byte[] bytes) {
    return bytes.length == Advert.BYTES ? Advert.decode(tag, through(incoming, bytes)) : null;
  }

  @Nullable Greeting greetingIn(byte[] bytes) {
    return Greeting.decode(tag, through(incoming, bytes));
  }

  private static FPEEngine engine(FrameKey frameKey, boolean enciphers) {
    byte[] key = new byte[KEY_BYTES];
    HKDFBytesGenerator hkdf = new HKDFBytesGenerator(new SHA256Digest());
    hkdf.init(new HKDFParameters(frameKey.secret(), null, "harbor/3/presence".getBytes(US_ASCII)));
    hkdf.generateBytes(key, 0, key.length);
    FPEEngine engine = new FPEFF1Engine();
    engine.init(enciphers, new FPEParameters(new KeyParameter(key), RADIX, new byte[0]));
    return engine;
  }

  private static byte[] through(@Nullable FPEEngine engine, byte[] bytes) {
    if (engine == null) return bytes;
    byte[] out = new byte[bytes.length];
    engine.processBlock(bytes, 0, bytes.length, out, 0);
    return out;
  }
}
