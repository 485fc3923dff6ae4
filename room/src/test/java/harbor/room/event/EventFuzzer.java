package harbor.room.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.function.UnaryOperator;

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
            event.isTalk() ? event.link() : event.previous(),
            event.clock(),
            event.advance(),
            event.target(),
            event.citations(),
            event.parentHints().stream().map(Samples::id).toList(),
            event.body(),
            event.linkAgeMillis());
    // The salt is any bytes, so it is copied.
    int bodyAt = event.signatureAt() - event.bodyLength();
    UnaryOperator<byte[]> salter =
        unsalted ->
            event.isStub()
                ? new byte[RoomEvent.SALT_BYTES]
                : Arrays.copyOfRange(event.bytes(), bodyAt - RoomEvent.SALT_BYTES, bodyAt);
    if (event.version() == 2) return Version2.encode(event.device(), draft, salter).toBytes();
    byte[] encoded = RoomEvent.encode(event.device(), draft, salter).toBytes();
    byte[] read = BodyCodec.encode(event.body());
    if (event.isStub()) {
      encoded[1] |= (byte) Envelope.BODY_IS_HASHED;
      return new WireWriter()
          .bytes(Arrays.copyOf(encoded, encoded.length - read.length - RoomEvent.SALT_BYTES))
          .varint(event.bodyLength())
          .bytes(
              Arrays.copyOfRange(
                  event.bytes(), event.signatureAt() - EventId.BYTES, event.signatureAt()))
          .toBytes();
    }
    // So are a body that cannot be read, and what follows the version of the rules.
    boolean isUnread = event.isErasable() && new String(read, UTF_8).equals("\uFFFD");
    if (!isUnread && event.kind() != Kind.RULES) return encoded;
    int kept = isUnread ? encoded.length - read.length : encoded.length;
    return new WireWriter()
        .bytes(Arrays.copyOf(encoded, kept))
        .bytes(Arrays.copyOfRange(event.bytes(), kept, event.signatureAt()))
        .toBytes();
  }

  private static byte[] unsigned(Event event) {
    return Arrays.copyOf(event.bytes(), event.bytes().length - VerifyingKey.SIGNATURE_BYTES);
  }
}
