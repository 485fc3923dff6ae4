package harbor.room.identity;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The secret that all badges of a venue share, with which its nodes seal their frames. It keeps out
 * strangers, and nobody else.
 */
public final class FrameKey {
  public static final int BYTES = 16;
  private static final int CHECK_BYTES = 4;

  /** As it is written. No signature covers it, so a check follows it. */
  static final int WRITTEN_BYTES = BYTES + CHECK_BYTES;

  private final byte[] secret;

  private FrameKey(byte[] secret) {
    this.secret = secret;
  }

  public static FrameKey of(SigningKey organiser) {
    return new FrameKey(Arrays.copyOf(organiser.derive("frames", new byte[0]), BYTES));
  }

  public static FrameKey read(WireReader in) {
    FrameKey key = new FrameKey(in.bytes(BYTES));
    Malformed.unless(Arrays.equals(key.check(), in.bytes(CHECK_BYTES)), Flaw.BAD_KEY);
    return key;
  }

  public void write(WireWriter out) {
    out.bytes(secret).bytes(check());
  }

  private byte[] check() {
    return Arrays.copyOf(Sha256.of(secret), CHECK_BYTES);
  }

  public byte[] secret() {
    return secret.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FrameKey key && Arrays.equals(secret, key.secret);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(check());
  }
}
