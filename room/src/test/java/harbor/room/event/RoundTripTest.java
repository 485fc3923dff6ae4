package harbor.room.event;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.wire.WireWriter;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.bouncycastle.util.encoders.Hex;
import org.junit.jupiter.api.Test;

/** What is signed is what is read. The other direction is {@link EventFuzzer}'s. */
class RoundTripTest {
  @Provide
  Arbitrary<Kind> roomKinds() {
    return Arbitraries.of(Kind.class)
        .filter(kind -> kind != Kind.ENROLMENT && kind != Kind.REVOCATION);
  }

  @Property(tries = 3_000, seed = "1")
  void aRoomEventSaysWhatItsDraftSaid(@ForAll("roomKinds") Kind kind, @ForAll long seed) {
    Draft draft = new RandomDrafts(new Random(seed)).draft(kind);

    RoomEvent event = (RoomEvent) Event.decode(Samples.DEVICE.sign(draft).bytes().clone());

    assertThat(event.kind()).isEqualTo(kind);
    assertThat(event.device()).isEqualTo(Samples.DEVICE.id());
    assertThat(event.sequence()).isEqualTo(draft.sequence());
    assertThat(event.clock()).isEqualTo(draft.clock());
    assertThat(event.citations()).isEqualTo(draft.citations());
    assertThat(event.body()).isEqualTo(draft.body());
    assertThat(event.parentHints())
        .hasSameElementsAs(draft.parents().stream().map(EventId::hint).toList());
    assertThat(event.advance()).isEqualTo(draft.advance());
    assertThat(event.roomHint()).isEqualTo(draft.room().hint());
    assertThat(event.room()).isEqualTo(draft.sequence() == 0 ? draft.room() : null);
    assertThat(event.previous()).isEqualTo(draft.previous());
    assertThat(event.target()).isEqualTo(draft.target());
    assertThat(event.id().author()).isEqualTo(Samples.DEVICE.user());
  }

  @Test
  void aMessageVerifiesWithoutItsTextOrItsSalt() {
    Event event = Event.decode(Samples.bytesOf("message"));
    int saltAt = event.signatureAt() - "Hello".length() - RoomEvent.SALT_BYTES;
    String salt = Hex.toHexString(event.bytes(), saltAt, RoomEvent.SALT_BYTES);
    byte[] content = event.signedContent();

    assertThat(Hex.toHexString(content)).doesNotContain(salt, "48656c6c6f");
    assertThat(EventId.of(event.author(), content, event.signature())).isEqualTo(event.id());
    byte[] statement = Samples.VENUE.statement("event", content);
    assertThat(Samples.DEVICE.key().verifyingKey().verifies(statement, event.signature())).isTrue();
  }

  @Test
  void aRelayCannotPassOnAMessageWithoutItsText() {
    Event event = Event.decode(Samples.bytesOf("message"));
    byte[] stub = new WireWriter().bytes(event.signedContent()).bytes(event.signature()).toBytes();

    assertThatThrownBy(() -> Event.decode(stub)).hasMessage("BAD_SHAPE");
  }

  @Property(tries = 200, seed = "1")
  void aBadgeSurvivesItsCodeAndItsEnrolment(@ForAll Role role, @ForAll long seed) {
    Random random = new Random(seed);
    RandomDrafts any = new RandomDrafts(random);
    PrintedBadge printed =
        PrintedBadge.issue(Samples.ORGANISER, any.user(), role, any.text(64), random);
    SigningKey key = SigningKey.generate(random);

    PrintedBadge scanned = PrintedBadge.parse(printed.code());
    Enrolment enrolment = Device.enrol(scanned, key).enrolment();

    assertThat(scanned).isEqualTo(printed);
    assertThat(enrolment.badge()).isEqualTo(printed.badge());
    assertThat(enrolment.deviceKey()).isEqualTo(key.verifyingKey());
    assertThat(enrolment.isGenuine(Samples.VENUE)).isTrue();
  }

  @Property(tries = 200, seed = "1")
  void aRevocationSaysWhomAndWhere(@ForAll boolean wholeBadge, @ForAll long seed) {
    RandomDrafts any = new RandomDrafts(new Random(seed));
    UserId user = new UserId(any.user().number() % (BadgeRange.NUMBER_MAX + 1));
    DeviceId device = new DeviceId(user, any.id().hint() >>> 8);
    Cut cut = any.cut();
    long clock = any.clock();

    Revocation revocation =
        wholeBadge
            ? Revocation.ofBadge(Samples.ORGANISER, user, Revocation.Reason.STOLEN, cut, clock)
            : Revocation.ofDevice(Samples.ORGANISER, device, Revocation.Reason.STOLEN, cut, clock);

    assertThat(revocation.covers(device)).isTrue();
    assertThat(revocation.covers(new DeviceId(user, device.tag() ^ 1))).isEqualTo(wholeBadge);
    assertThat(revocation.covers(new DeviceId(new UserId(user.number() ^ 1), device.tag())))
        .isFalse();
    assertThat(revocation.cut()).isEqualTo(cut);
    assertThat(revocation.clock()).isEqualTo(clock);
  }
}
