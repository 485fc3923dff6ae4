package harbor.room.event;

import harbor.room.identity.DeviceId;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.FrameKey;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** An enrolled device with its secret: the one thing that can sign room events. */
public record Device(
    Venue venue, Enrolment enrolment, SigningKey key, @Nullable FrameKey frameKey) {
  /** One that sends no sealed frames, such as a guest's. */
  public Device(Venue venue, Enrolment enrolment, SigningKey key) {
    this(venue, enrolment, key, null);
  }

  public static Device enrol(PrintedBadge badge, SigningKey key) {
    Enrolment enrolment = Enrolment.sign(badge, key.verifyingKey(), EncryptionKey.of(key));
    return new Device(badge.venue(), enrolment, key, badge.frameKey());
  }

  public DeviceId id() {
    return enrolment.device();
  }

  public UserId user() {
    return id().user();
  }

  /** Signs a post again, with these bytes in place of its body. */
  public RoomEvent signWithBody(RoomEvent post, byte[] body) {
    return (RoomEvent) Event.sign(venue, key, new WireWriter().bytes(post.head()).bytes(body));
  }

  public RoomEvent sign(Draft draft) {
    return (RoomEvent)
        Event.sign(
            venue, key, RoomEvent.encode(id(), draft, unsalted -> key.derive("salt", unsalted)));
  }
}
