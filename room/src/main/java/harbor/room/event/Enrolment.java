package harbor.room.event;

import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A badge's word that a device key speaks for it. It carries its own proof, and needs nothing. */
public final class Enrolment extends Event {
  private final EventId id;
  private final Badge badge;
  private final VerifyingKey deviceKey;
  private final @Nullable EncryptionKey encryptionKey;
  private final DeviceId device;

  Enrolment(byte[] bytes, WireReader in) {
    super(Kind.ENROLMENT, bytes);
    badge = Badge.read(in);
    id = EventId.of(badge.user(), signedContent(), signature());
    deviceKey = VerifyingKey.read(in);
    encryptionKey = in.remaining() > 0 ? EncryptionKey.read(in) : null;
    device = DeviceId.of(badge.user(), deviceKey);
  }

  public static Enrolment sign(PrintedBadge printed, VerifyingKey deviceKey) {
    return sign(printed, deviceKey, null);
  }

  public static Enrolment sign(
      PrintedBadge printed, VerifyingKey deviceKey, @Nullable EncryptionKey encryptionKey) {
    WireWriter out = new WireWriter().u8(Kind.ENROLMENT.header());
    printed.badge().write(out);
    out.bytes(deviceKey.bytes());
    if (encryptionKey != null) out.bytes(encryptionKey.bytes());
    return (Enrolment) Event.sign(printed.venue(), printed.secret(), out);
  }

  /** Whether the organiser signed the badge, and the badge this. */
  public boolean isGenuine(Venue venue) {
    return badge.isIssuedBy(venue) && isSignedBy(venue, badge.key()) && deviceKey.isValid();
  }

  public Badge badge() {
    return badge;
  }

  public VerifyingKey deviceKey() {
    return deviceKey;
  }

  /** Null for a device that cannot take part in encrypted rooms. */
  public @Nullable EncryptionKey encryptionKey() {
    return encryptionKey;
  }

  public DeviceId device() {
    return device;
  }

  @Override
  public UserId author() {
    return badge.user();
  }

  @Override
  public EventId id() {
    return id;
  }

  @Override
  public long clock() {
    return 0;
  }

  @Override
  public List<EventId> namedNeeds() {
    return List.of();
  }
}
