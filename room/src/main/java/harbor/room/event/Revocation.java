package harbor.room.event;

import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeviceId;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The organiser's cut, across the venue, of one device or of a range of whole badges. */
public final class Revocation extends Event {
  /** The order is part of the wire format. */
  public enum Reason {
    /** Nobody is thought to have misused it, so a {@code KEEP} can restore its talk. */
    LOST,
    STOLEN,
    /** Its holder has no more right to it. */
    ENDED,
    /** Its holder's posts and names go too, whatever the cut, and then leave the disks. */
    ERASED,
    /** The event is over. This revokes nobody, and has every node delete its store. */
    OVER
  }

  private static final BadgeRange FOUNDER = new BadgeRange(new UserId(0), new UserId(0));

  private final EventId id;
  private final long clock;
  private final @Nullable Reason reason;
  private final @Nullable DeviceId device;
  private final @Nullable BadgeRange range;
  private final UserId user;
  private final Cut cut;

  Revocation(byte[] bytes, WireReader in) {
    super(Kind.REVOCATION, bytes);
    boolean isOld = version() < VERSION;
    id = EventId.of(null, signedContent(), signature());
    clock = in.fixed(CLOCK_BYTES);
    reason = isOld ? null : in.choice(Reason.values());
    device = in.bool() ? DeviceId.read(in) : null;
    range = device != null || isOld ? null : BadgeRange.read(in);
    if (device != null) user = device.user();
    else user = range != null ? range.first() : UserId.read(in);
    cut = Cut.read(version(), in);
    Malformed.unless(!endsTheEvent() || (FOUNDER.equals(range) && cut.isEmpty()), Flaw.BAD_SHAPE);
  }

  public static Revocation ending(SigningKey organiser, long clock) {
    return ofRange(organiser, FOUNDER, Reason.OVER, Cut.KEEPS_NOTHING, clock);
  }

  public static Revocation ofBadge(
      SigningKey organiser, UserId user, Reason reason, Cut cut, long clock) {
    return ofRange(organiser, new BadgeRange(user, user), reason, cut, clock);
  }

  public static Revocation ofRange(
      SigningKey organiser, BadgeRange range, Reason reason, Cut cut, long clock) {
    return sign(organiser, clock, reason, out -> range.write(out.bool(false)), cut);
  }

  public static Revocation ofDevice(
      SigningKey organiser, DeviceId device, Reason reason, Cut cut, long clock) {
    return sign(organiser, clock, reason, out -> device.write(out.bool(true)), cut);
  }

  private static Revocation sign(
      SigningKey organiser, long clock, Reason reason, Consumer<WireWriter> whom, Cut cut) {
    Malformed.unless(0 <= clock && clock <= CLOCK_MAX, Flaw.OUT_OF_RANGE);
    WireWriter out =
        new WireWriter()
            .u8(Kind.REVOCATION.header())
            .fixed(CLOCK_BYTES, clock)
            .u8(reason.ordinal());
    whom.accept(out);
    cut.write(out);
    return (Revocation) Event.sign(new Venue(organiser.verifyingKey()), organiser, out);
  }

  public boolean endsTheEvent() {
    return reason == Reason.OVER;
  }

  public boolean covers(DeviceId candidate) {
    return device == null ? coversBadge(candidate.user()) : device.equals(candidate);
  }

  /** Whether it covers all the devices of this user. */
  public boolean coversBadge(UserId candidate) {
    if (endsTheEvent()) return false;
    return range != null ? range.contains(candidate) : device == null && user.equals(candidate);
  }

  /** The first of its {@link #users}. */
  public UserId user() {
    return user;
  }

  public UserId lastUser() {
    return range == null ? user : range.last();
  }

  /** Those of whom it covers any device, by number. */
  public List<UserId> users() {
    return range == null ? List.of(user) : range.users();
  }

  /** The one device that is revoked, or null for whole badges. */
  public @Nullable DeviceId device() {
    return device;
  }

  /** Null in the old form. */
  public @Nullable Reason reason() {
    return reason;
  }

  @Override
  public Cut cut() {
    return cut;
  }

  @Override
  public @Nullable UserId author() {
    return null;
  }

  @Override
  public EventId id() {
    return id;
  }

  @Override
  public long clock() {
    return clock;
  }

  @Override
  public List<EventId> namedNeeds() {
    return cut.tips();
  }
}
