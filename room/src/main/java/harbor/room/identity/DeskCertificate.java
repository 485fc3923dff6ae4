package harbor.room.identity;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/**
 * The venue's word that a desk's key may issue attendees' badges with certain numbers. Nobody else
 * may ever issue one of those: a desk could then enrol devices for that badge's holder.
 */
public final class DeskCertificate {
  /** Every desk has had so many numbers, and no lot of the poster's has. */
  public static final int BADGES_A_DESK = 1_000;

  private static final String PURPOSE = "desk";

  private final BadgeRange range;
  private final VerifyingKey key;
  private final byte[] signature;

  private DeskCertificate(BadgeRange range, VerifyingKey key, byte[] signature) {
    this.range = range;
    this.key = key;
    this.signature = signature;
  }

  public static DeskCertificate issue(SigningKey organiser, BadgeRange range, VerifyingKey desk) {
    Venue venue = new Venue(organiser.verifyingKey());
    byte[] signature = organiser.sign(venue.statement(PURPOSE, claims(range, desk)));
    return new DeskCertificate(range, desk, signature);
  }

  public static DeskCertificate read(WireReader in) {
    return new DeskCertificate(
        BadgeRange.read(in), VerifyingKey.read(in), in.bytes(VerifyingKey.SIGNATURE_BYTES));
  }

  public void write(WireWriter out) {
    out.bytes(claims(range, key)).bytes(signature);
  }

  public boolean isIssuedBy(Venue venue) {
    return venue.key().verifies(venue.statement(PURPOSE, claims(range, key)), signature);
  }

  public BadgeRange range() {
    return range;
  }

  /** Whether a server has it for the poster, where no volunteer looks at whom it admits. */
  public boolean isPosters() {
    return range.size() != BADGES_A_DESK;
  }

  /** The desk's. */
  public VerifyingKey key() {
    return key;
  }

  private static byte[] claims(BadgeRange range, VerifyingKey key) {
    WireWriter out = new WireWriter();
    range.write(out);
    return out.bytes(key.bytes()).toBytes();
  }
}
