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
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.LongRange;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;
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
    assertThat(event.version()).isEqualTo(Event.VERSION);
    assertThat(event.clock()).isEqualTo(draft.clock());
    assertThat(event.citations().power()).isEqualTo(draft.citations().power());
    assertThat(event.citations().after()).isEqualTo(draft.citations().after());
    assertThat(event.body()).isEqualTo(draft.body());
    assertThat(event.parentHints())
        .hasSameElementsAs(draft.parents().stream().map(EventId::hint).toList());
    assertThat(event.advance()).isEqualTo(draft.advance());
    assertThat(event.roomHint()).isEqualTo(draft.room().hint());
    if (kind.isTalk()) assertBasisAndLink(event, draft);
    else assertPlaceInChain(event, draft);
    assertThat(event.target()).isEqualTo(draft.target());
    assertThat(event.id().author()).isEqualTo(Samples.DEVICE.user());
  }

  private static void assertPlaceInChain(RoomEvent act, Draft draft) {
    assertThat(act.sequence()).isEqualTo(draft.sequence());
    assertThat(act.room()).isEqualTo(draft.sequence() == 0 ? draft.room() : null);
    assertThat(act.previous()).isEqualTo(draft.previous());
    assertThat(act.citations().membership()).isEqualTo(draft.citations().membership());
  }

  /** The author of the basis and of the link is taken to be the sender. */
  private static void assertBasisAndLink(RoomEvent talk, Draft draft) {
    EventId basis = ofSender(draft.citations().membership());
    EventId previous = ofSender(draft.previous());
    assertThat(talk.citations().membership()).isEqualTo(basis);
    assertThat(talk.room()).isEqualTo(basis == null ? draft.room() : null);
    assertThat(talk.link()).isEqualTo(previous == null ? null : previous.asLink());
    assertThat(talk.sequence() % 256).isEqualTo(draft.sequence() % 256);
  }

  private static @Nullable EventId ofSender(@Nullable EventId id) {
    if (id == null) return null;
    return new EventId(id.high(), id.middle(), id.low() & ~0xffff | Samples.DEVICE.user().number());
  }

  @Property(tries = 500, seed = "1")
  void aLinksAgeIsRoundedUpByAnEighthAtMost(
      @ForAll @LongRange(min = 1_024, max = 1L << 41) long age) {
    Citations basis = new Citations(null, Samples.id(1), List.of());
    Draft draft =
        new Draft(Samples.id(2), 1, Samples.id(3), 0, null, basis, List.of(), new Body.Message(""));

    assertThat(Samples.DEVICE.sign(draft.withLinkAge(age)).linkAgeMillis())
        .isBetween(age, age + age / 8);
  }

  @Property(tries = 1_000, seed = "1")
  void aStubHasTheIdTheWeightAndTheNeedsOfItsEvent(@ForAll long seed) {
    Random random = new Random(seed);
    Kind kind =
        List.of(Kind.MESSAGE, Kind.EDIT, Kind.REACTION, Kind.PROFILE).get(random.nextInt(4));
    RoomEvent event = Samples.DEVICE.sign(new RandomDrafts(random).draft(kind));

    RoomEvent stub = event.stub();

    assertThat(stub.id()).isEqualTo(event.id());
    assertThat(stub.weight()).isEqualTo(event.weight());
    assertThat(stub.needs()).isEqualTo(event.needs());
    assertThat(stub.isSignedBy(Samples.VENUE, Samples.DEVICE.key().verifyingKey())).isTrue();
    assertThat(Event.decode(stub.bytes()).isStub()).isTrue();
  }

  @Test
  void aBodyThatMakesNoSenseIsWellFormedAndKeepsItsThread() {
    byte[] bytes = Samples.bytesOf("3: message in a thread").clone();
    RoomEvent sound = (RoomEvent) Event.decode(bytes.clone());
    bytes[sound.signatureAt() - 1] = (byte) 0xc3;

    Body body = ((RoomEvent) Event.decode(bytes)).body();

    assertThat(body).isEqualTo(new Body.Message("\uFFFD", ((Body.Message) sound.body()).options()));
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
