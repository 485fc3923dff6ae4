package harbor.room.identity;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The word of the venue, or of a desk, that it has issued a badge, and in place of which. It is the
 * body of an opaque event, so no verdict depends on it: section 1.3 of the protocol.
 */
public final class Issuance {
  public static final int OPAQUE_CODE = 26;
  public static final int TAG_BYTES = 7;

  private static final String PURPOSE = "issuance";

  /**
   * @param replaces its holder's earlier badge, or null for a newcomer
   * @param holderTag by which the issuer's key, and no other, can recognise a newcomer; or 0
   */
  public record Claims(UserId badge, @Nullable UserId replaces, long holderTag) {}

  private final Claims claims;
  private final @Nullable DeskCertificate certificate;
  private final byte[] signature;

  private Issuance(Claims claims, @Nullable DeskCertificate certificate, byte[] signature) {
    this.claims = claims;
    this.certificate = certificate;
    this.signature = signature;
  }

  /**
   * @param certificate null if the issuer is the venue's own key
   */
  public static Issuance sign(
      Venue venue, SigningKey issuer, @Nullable DeskCertificate certificate, Claims claims) {
    byte[] statement = venue.statement(PURPOSE, signedPart(claims, certificate));
    return new Issuance(claims, certificate, issuer.sign(statement));
  }

  public static Issuance decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Claims claims =
        new Claims(UserId.read(in), in.bool() ? UserId.read(in) : null, in.fixed(TAG_BYTES));
    DeskCertificate certificate = in.bool() ? DeskCertificate.read(in) : null;
    Malformed.unless(
        certificate == null || certificate.range().contains(claims.badge()), Flaw.OUT_OF_RANGE);
    Issuance issuance = new Issuance(claims, certificate, in.bytes(VerifyingKey.SIGNATURE_BYTES));
    in.expectEnd();
    return issuance;
  }

  public byte[] encode() {
    return new WireWriter().bytes(signedPart(claims, certificate)).bytes(signature).toBytes();
  }

  private static byte[] signedPart(Claims claims, @Nullable DeskCertificate certificate) {
    WireWriter out = new WireWriter();
    claims.badge().write(out);
    UserId replaces = claims.replaces();
    out.bool(replaces != null);
    if (replaces != null) replaces.write(out);
    out.fixed(TAG_BYTES, claims.holderTag()).bool(certificate != null);
    if (certificate != null) certificate.write(out);
    return out.toBytes();
  }

  public boolean isGenuine(Venue venue) {
    if (certificate != null && !certificate.isIssuedBy(venue)) return false;
    VerifyingKey issuer = certificate == null ? venue.key() : certificate.key();
    return issuer.verifies(venue.statement(PURPOSE, signedPart(claims, certificate)), signature);
  }

  public Claims claims() {
    return claims;
  }

  /** Null if the issuer is the venue's own key. */
  public @Nullable DeskCertificate certificate() {
    return certificate;
  }
}
