package harbor.room.event;

import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.VerifyingKey;
import java.util.Arrays;

/** Jazzer's target for {@link Event#decode}: what it accepts is what its fields encode to. */
public final class EventFuzzer {
  private EventFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    Hostile.parse(input.length, () -> Event.decode(input))
        .ifPresent(
            event ->
                Hostile.require(
                    Arrays.equals(encode(event), unsigned(event)), "a second encoding"));
  }

  private static byte[] encode(Event event) {
    if (event instanceof Enrolment enrolment) {
      PrintedBadge printed = new PrintedBadge(Samples.VENUE, enrolment.badge(), Samples.ORGANISER);
      return unsigned(
          event.version() == 2
              ? OldIdentities.enrolment(printed, enrolment.deviceKey(), enrolment.encryptionKey())
              : Enrolment.sign(printed, enrolment.deviceKey(), enrolment.encryptionKey()));
    }
    if (event instanceof Revocation revocation) return unsigned(signAgain(revocation));
    return encodeInRoom((RoomEvent) event);
  }

  private static Revocation signAgain(Revocation read) {
    SigningKey key = Samples.ORGANISER;
    DeviceId device = read.device();
    Revocation.Reason reason = read.reason();
    if (reason == null)
      return OldIdentities.revocation(key, read.user(), device, read.cut(), read.clock());
    if (device != null) return Revocation.ofDevice(key, device, reason, read.cut(), read.clock());
    BadgeRange range = new BadgeRange(read.user(), read.lastUser());
    return Revocation.ofRange(key, range, reason, read.cut(), read.clock());
  }

  private static byte[] encodeInRoom(RoomEvent event) {
    EventId room = event.room();
    Draft draft =
        new Draft(
            room != null ? room : Samples.id(event.roomHint()),
            event.sequence(),
            event.previous(),
            event.clock(),
            event.advance(),
            event.target(),
            event.citations(),
            event.parentHints().stream().map(Samples::id).toList(),
            event.body());
    // The salt is any bytes, so it is copied.
    return RoomEvent.encode(
            event.device(),
            draft,
            unsalted -> {
              int bodyAt = event.signatureAt() - BodyCodec.encode(event.body()).length;
              return Arrays.copyOfRange(event.bytes(), bodyAt - RoomEvent.SALT_BYTES, bodyAt);
            })
        .toBytes();
  }

  private static byte[] unsigned(Event event) {
    return Arrays.copyOf(event.bytes(), event.bytes().length - VerifyingKey.SIGNATURE_BYTES);
  }
}
