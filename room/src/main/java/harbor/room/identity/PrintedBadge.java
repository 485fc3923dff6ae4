package harbor.room.identity;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Base64;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * All that a badge's QR code holds. Whoever has it can enrol devices, with nobody else present.
 *
 * @param frameKey null in a venue whose frames are not sealed
 */
public record PrintedBadge(
    Venue venue, Badge badge, SigningKey secret, @Nullable FrameKey frameKey) {
  private static final String PREFIX = "harbor:badge/1/";
  private static final int LENGTH_MAX = 540;

  public PrintedBadge(Venue venue, Badge badge, SigningKey secret) {
    this(venue, badge, secret, null);
  }

  public static PrintedBadge issue(
      SigningKey organiser, UserId user, Role role, String name, Random random) {
    SigningKey secret = SigningKey.generate(random);
    Badge badge = Badge.issue(organiser, user, role, name, secret);
    return new PrintedBadge(new Venue(organiser.verifyingKey()), badge, secret);
  }

  public static PrintedBadge parse(String code) {
    Malformed.unless(code.length() <= LENGTH_MAX, Flaw.TOO_LARGE);
    Malformed.unless(code.startsWith(PREFIX), Flaw.UNKNOWN_VERSION);
    WireReader in = new WireReader(base64(code.substring(PREFIX.length())));
    Venue venue = new Venue(VerifyingKey.read(in));
    Badge badge = Badge.read(in);
    boolean hasFrameKey = in.remaining() >= FrameKey.WRITTEN_BYTES + SigningKey.SEED_BYTES;
    FrameKey frameKey = hasFrameKey ? FrameKey.read(in) : null;
    SigningKey secret = new SigningKey(in.bytes(SigningKey.SEED_BYTES));
    PrintedBadge printed = new PrintedBadge(venue, badge, secret, frameKey);
    in.expectEnd();
    Malformed.unless(printed.code().equals(code), Flaw.NOT_CANONICAL);
    Malformed.unless(printed.secret.verifyingKey().equals(printed.badge.key()), Flaw.BAD_KEY);
    Malformed.unless(printed.badge.isIssuedBy(printed.venue), Flaw.BAD_KEY);
    return printed;
  }

  /** The text of the QR code. It holds the secret. */
  public String code() {
    WireWriter out =
        new WireWriter().bytes(beforeSecret(venue, badge, frameKey)).bytes(secret.seed());
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  /** The bytes of a code, up to the badge's seed. */
  public static byte[] beforeSecret(Venue venue, Badge badge, @Nullable FrameKey frameKey) {
    WireWriter out = new WireWriter().bytes(venue.key().bytes());
    badge.write(out);
    if (frameKey != null) frameKey.write(out);
    return out.toBytes();
  }

  private static byte[] base64(String text) {
    try {
      return Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new Malformed(Flaw.BAD_TEXT);
    }
  }
}
