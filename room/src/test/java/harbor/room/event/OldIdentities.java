package harbor.room.event;

import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Writes the badges, enrolments and revocations of version 2, which the product only reads. */
public final class OldIdentities {
  private OldIdentities() {}

  public static PrintedBadge badge(
      SigningKey organiser, UserId user, Role role, String name, SigningKey secret) {
    Venue venue = new Venue(organiser.verifyingKey());
    WireWriter out = new WireWriter();
    user.write(out);
    out.u8(role.ordinal()).sizedText(name).bytes(secret.verifyingKey().bytes());
    out.bytes(organiser.sign(venue.statement("badge", out.toBytes())));
    return new PrintedBadge(venue, Badge.read(new WireReader(out.toBytes())), secret);
  }

  public static Device enrol(PrintedBadge printed, SigningKey key) {
    Enrolment enrolment = enrolment(printed, key.verifyingKey(), EncryptionKey.of(key));
    return new Device(printed.venue(), enrolment, key);
  }

  public static Enrolment enrolment(
      PrintedBadge printed, VerifyingKey deviceKey, @Nullable EncryptionKey encryptionKey) {
    WireWriter out = new WireWriter().u8(0x40);
    printed.badge().write(out);
    out.bytes(deviceKey.bytes());
    if (encryptionKey != null) out.bytes(encryptionKey.bytes());
    return (Enrolment) Event.sign(printed.venue(), printed.secret(), out);
  }

  /** Of the device, or if that is null of the user's whole badge. */
  public static Revocation revocation(
      SigningKey organiser, UserId user, @Nullable DeviceId device, Cut cut, long clock) {
    WireWriter out = new WireWriter().u8(0x41).fixed(Event.CLOCK_BYTES, clock).bool(device != null);
    if (device != null) device.write(out);
    else user.write(out);
    out.list(cut.tips(), EventId::write);
    return (Revocation) Event.sign(new Venue(organiser.verifyingKey()), organiser, out);
  }
}
