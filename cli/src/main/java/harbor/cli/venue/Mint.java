package harbor.cli.venue;

import harbor.room.identity.Badge;
import harbor.room.identity.FrameKey;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.Venue;
import harbor.room.wire.WireWriter;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Makes a badge from its line in the register, and the same one every time. So the register is all
 * that must survive a crash, and a sheet can be printed again although no badge's secret is kept.
 */
record Mint(SigningKey organiser, @Nullable FrameKey frameKey) {
  private static final String HMAC = "HmacSHA256";

  PrintedBadge badge(Register.Entry entry) {
    SigningKey secret = new SigningKey(seedOf(entry));
    Badge badge = Badge.issue(organiser, entry.user(), entry.role(), entry.name(), secret);
    return new PrintedBadge(new Venue(organiser.verifyingKey()), badge, secret, frameKey);
  }

  private byte[] seedOf(Register.Entry entry) {
    WireWriter input = new WireWriter().sizedText("harbor badge secret");
    entry.write(input);
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(organiser.seed(), HMAC));
      return mac.doFinal(input.toBytes());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java has " + HMAC, e);
    }
  }
}
