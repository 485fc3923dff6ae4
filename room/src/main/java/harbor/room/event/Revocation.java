package harbor.room.event;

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

/** The organiser's cut, across the venue, of a whole badge or of one of its devices. */
public final class Revocation extends Event {
  private final EventId id;
  private final long clock;
  private final UserId user;
  private final @Nullable DeviceId device;
  private final Cut cut;

  Revocation(byte[] bytes, WireReader in) {
    super(Kind.REVOCATION, bytes);
    id = EventId.of(null, signedContent(), signature());
    clock = in.fixed(CLOCK_BYTES);
    device = in.bool() ? DeviceId.read(in) : null;
    user = device != null ? device.user() : UserId.read(in);
    cut = Cut.read(in);
  }

  public static Revocation ofBadge(SigningKey organiser, UserId user, Cut cut, long clock) {
    return sign(organiser, clock, out -> user.write(out.bool(false)), cut);
  }

  public static Revocation ofDevice(SigningKey organiser, DeviceId device, Cut cut, long clock) {
    return sign(organiser, clock, out -> device.write(out.bool(true)), cut);
  }

  private static Revocation sign(
      SigningKey organiser, long clock, Consumer<WireWriter> whom, Cut cut) {
    Malformed.unless(0 <= clock && clock <= CLOCK_MAX, Flaw.OUT_OF_RANGE);
    WireWriter out = new WireWriter().u8(Kind.REVOCATION.header()).fixed(CLOCK_BYTES, clock);
    whom.accept(out);
    cut.write(out);
    return (Revocation) Event.sign(new Venue(organiser.verifyingKey()), organiser, out);
  }

  public boolean covers(DeviceId candidate) {
    return device == null ? user.equals(candidate.user()) : device.equals(candidate);
  }

  public UserId user() {
    return user;
  }

  /** The one device that is revoked, or null for the whole badge. */
  public @Nullable DeviceId device() {
    return device;
  }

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
