package harbor.room.event;

import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A badge's word that a device key speaks for it. It carries its own proof, and needs nothing.
 *
 * <p>The badge's label comes last and is not signed, so the id and the weight are the same without
 * it.
 */
public final class Enrolment extends Event {
  private final EventId id;
  private final Badge badge;
  private final VerifyingKey deviceKey;
  private final @Nullable EncryptionKey encryptionKey;
  private final DeviceId device;
  private final int labelAt;

  /** So that a sign-in's enrolment, once checked at the door, costs the node's thread nothing. */
  private volatile @Nullable Venue genuineAt;

  Enrolment(byte[] bytes, WireReader in) {

    super(Kind.ENROLMENT, bytes);
    boolean isOld = version() < VERSION;
    Badge bare = Badge.readBare(in);
    Malformed.unless(!isOld || bare.hasOldForm(), Flaw.OUT_OF_RANGE);
    deviceKey = VerifyingKey.read(in);
    boolean hasEncryptionKey = isOld ? in.remaining() > 0 : in.bool();
    encryptionKey = hasEncryptionKey ? EncryptionKey.read(in) : null;
    labelAt = signatureAt() - in.remaining();
    badge = bare.hasOldForm() || in.remaining() == 0 ? bare : bare.withLabel(in);
    id = EventId.of(badge.user(), signedContent(), signature());
    device = DeviceId.of(badge.user(), deviceKey);
  }

  public static Enrolment sign(PrintedBadge printed, VerifyingKey deviceKey) {
    return sign(printed, deviceKey, null);
  }

  public static Enrolment sign(
      PrintedBadge printed, VerifyingKey deviceKey, @Nullable EncryptionKey encryptionKey) {
    WireWriter out = new WireWriter().u8(Kind.ENROLMENT.header());
    printed.badge().writeBare(out);
    out.bytes(deviceKey.bytes()).bool(encryptionKey != null);
    if (encryptionKey != null) out.bytes(encryptionKey.bytes());
    printed.badge().writeLabel(out);
    return (Enrolment) Event.sign(printed.venue(), printed.secret(), out);
  }

  @Override
  public boolean isErasable() {
    return !badge.hasOldForm();
  }

  @Override
  public boolean isStub() {
    return !badge.hasName();
  }

  @Override
  public Enrolment stub() {
    return (Enrolment) super.stub();
  }

  @Override
  public byte[] signedContent() {
    return Arrays.copyOf(bytes(), labelAt);
  }

  @Override
  int weighedLength() {
    return labelAt + VerifyingKey.SIGNATURE_BYTES;
  }

  /** Whether the organiser or a desk signed the badge, and the badge this. */
  public boolean isGenuine(Venue venue) {
    if (venue.equals(genuineAt)) return true;
    boolean isGenuine =
        badge.isIssuedBy(venue) && isSignedBy(venue, badge.key()) && deviceKey.isValid();
    if (isGenuine) genuineAt = venue;
    return isGenuine;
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
