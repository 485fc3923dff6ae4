package harbor.room.identity;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/**
 * A step by which two servers agree that one run of the issuer may give some numbers to the
 * poster's visitors. It is the body of an opaque event, so no verdict depends on it: section 1.3 of
 * the protocol.
 *
 * @param nonce drawn for each claim, and repeated by the steps that follow it
 */
public record Reservation(Step step, UserId issuer, UserId witness, long nonce, BadgeRange range) {
  public static final int OPAQUE_CODE = 28;

  /** The order is part of the wire format. */
  public enum Step {
    /** The issuer asks for the range. */
    CLAIM,
    /** The witness knows of no other claim to any of it. */
    CONSENT,
    /** The issuer has not given this part of its claim to anyone, and never will. */
    RELEASE,
    /** The issuer has given these to people. It serves only to count them, and has no nonce. */
    GIVEN,
    /** The witness has heard of this claim, whose event is lost. It is no consent. */
    REMINDER
  }

  public static Reservation decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Reservation reservation = read(in);
    in.expectEnd();
    return reservation;
  }

  public static Reservation read(WireReader in) {
    return new Reservation(
        in.choice(Step.values()),
        UserId.read(in),
        UserId.read(in),
        in.fixed(Long.BYTES),
        BadgeRange.read(in));
  }

  public byte[] encode() {
    WireWriter out = new WireWriter();
    write(out);
    return out.toBytes();
  }

  public void write(WireWriter out) {
    issuer.write(out.u8(step.ordinal()));
    witness.write(out);
    range.write(out.fixed(Long.BYTES, nonce));
  }

  /** Only this server's event counts. */
  public UserId signer() {
    return step == Step.CONSENT || step == Step.REMINDER ? witness : issuer;
  }

  public Reservation as(Step other) {
    return new Reservation(other, issuer, witness, nonce, range);
  }

  public Reservation releaseFrom(UserId first) {
    return new Reservation(
        Step.RELEASE, issuer, witness, nonce, new BadgeRange(first, range.last()));
  }
}
