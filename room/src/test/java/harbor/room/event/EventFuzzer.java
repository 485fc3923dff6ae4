package harbor.room.event;

import harbor.room.identity.DeviceId;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.WireWriter;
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
      WireWriter out = new WireWriter().u8(Kind.ENROLMENT.header());
      enrolment.badge().write(out);
      out.bytes(enrolment.deviceKey().bytes());
      EncryptionKey encryptionKey = enrolment.encryptionKey();
      return (encryptionKey == null ? out : out.bytes(encryptionKey.bytes())).toBytes();
    }
    if (event instanceof Revocation revocation) {
      DeviceId device = revocation.device();
      return unsigned(
          device == null
              ? Revocation.ofBadge(
                  Samples.ORGANISER, revocation.user(), revocation.cut(), event.clock())
              : Revocation.ofDevice(Samples.ORGANISER, device, revocation.cut(), event.clock()));
    }
    return encodeInRoom((RoomEvent) event);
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
