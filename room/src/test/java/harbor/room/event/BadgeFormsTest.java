package harbor.room.event;

import static harbor.room.event.BadgeVectors.BY_DESK;
import static harbor.room.event.BadgeVectors.BY_VENUE;
import static harbor.room.event.BadgeVectors.CERTIFICATE;
import static harbor.room.event.BadgeVectors.DESK;
import static harbor.room.event.BadgeVectors.DEVICE;
import static harbor.room.event.BadgeVectors.RANGE;
import static harbor.room.event.BadgeVectors.SECRET;
import static harbor.room.event.Samples.ORGANISER;
import static harbor.room.event.Samples.VENUE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.identity.Badge;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeskCertificate;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.bouncycastle.util.encoders.Hex;
import org.junit.jupiter.api.Test;

class BadgeFormsTest {
  private static final Path COMMITTED = Path.of("../docs/badge-vectors.json");
  private static final Path PRODUCED = Path.of("target/badge-vectors.json");

  @Test
  void theFormsAreStillThoseOfThePublishedVectors() throws IOException {
    String json =
        VectorFile.JSON
            .writerWithDefaultPrettyPrinter()
            .writeValueAsString(BadgeVectors.contents());
    Files.writeString(PRODUCED, json + "\n");

    assertThat(PRODUCED).hasSameTextualContentAs(COMMITTED, UTF_8);
  }

  @Test
  void eachFlawIsNamed() {
    for (Misfit misfit : BadgeVectors.misfits()) {
      assertThatThrownBy(() -> Event.decode(Hex.decode(misfit.input())), misfit.name())
          .as(misfit.name())
          .isInstanceOfSatisfying(
              Malformed.class, e -> assertThat(e.flaw()).isSameAs(misfit.flaw()));
    }
  }

  @Test
  void aBadgeOfEachFormIsScannedAndEnrols() {
    for (PrintedBadge printed : List.of(BY_VENUE, BY_DESK, Samples.PRINTED)) {
      Enrolment enrolment = Device.enrol(PrintedBadge.parse(printed.code()), DEVICE).enrolment();

      assertThat(enrolment.isGenuine(VENUE)).isTrue();
      assertThat(enrolment.badge()).isEqualTo(printed.badge());
      assertThat(enrolment.badge().name()).isNotEmpty().isEqualTo(printed.badge().name());
    }
  }

  @Test
  void theLongestBadgeOfADeskFitsItsCode() {
    UserId last = new UserId(BadgeRange.NUMBER_MAX);
    DeskCertificate certificate =
        DeskCertificate.issue(ORGANISER, new BadgeRange(last, last), DESK.verifyingKey());
    Badge badge = Badge.issueAtDesk(VENUE, certificate, DESK, last, "n".repeat(64), SECRET);

    assertThat(PrintedBadge.parse(BadgeVectors.print(badge).code()).badge()).isEqualTo(badge);
  }

  @Test
  void anEnrolmentWithoutItsLabelIsTheSameEventAndHoldsNoName() {
    for (PrintedBadge printed : List.of(BY_VENUE, BY_DESK)) {
      Enrolment whole = Device.enrol(printed, DEVICE).enrolment();
      Enrolment bare = whole.stub();
      String name = Hex.toHexString(printed.badge().name().getBytes(UTF_8));

      assertThat(bare.id()).isEqualTo(whole.id());
      assertThat(bare.weight()).isEqualTo(whole.weight());
      assertThat(bare.isGenuine(VENUE)).isTrue();
      assertThat(bare.badge().hasName()).isFalse();
      assertThat(Hex.toHexString(whole.bytes())).contains(name);
      assertThat(Hex.toHexString(bare.bytes())).doesNotContain(name);
    }
  }

  @Test
  void aDeskIssuesOnlyAttendeesOfItsOwnRange() {
    Badge asVenue = Badge.issue(DESK, RANGE.first(), Role.ORGANISER, "Eve", SECRET);
    BadgeRange all = new BadgeRange(new UserId(0), RANGE.last());
    DeskCertificate selfMade = DeskCertificate.issue(DESK, all, DESK.verifyingKey());
    Badge widened = Badge.issueAtDesk(VENUE, selfMade, DESK, new UserId(0), "Eve", SECRET);
    Badge borrowed = Badge.issueAtDesk(VENUE, CERTIFICATE, DEVICE, RANGE.first(), "Eve", SECRET);

    assertThat(BY_DESK.badge().role()).isEqualTo(Role.ATTENDEE);
    assertThat(List.of(asVenue, widened, borrowed)).noneMatch(each -> each.isIssuedBy(VENUE));
    assertThatThrownBy(
            () -> Badge.issueAtDesk(VENUE, CERTIFICATE, DESK, new UserId(0), "Eve", SECRET))
        .isInstanceOf(Malformed.class);
  }

  @Test
  void aChangeToAnyByteIsNoticed() {
    BadgeVectors.events()
        .forEach(
            (name, event) -> {
              assertThat(isGenuine(event.bytes())).as(name).isTrue();
              for (int at = 0; at < event.bytes().length; at++) {
                byte[] changed = event.bytes().clone();
                changed[at] ^= (byte) (1 << at % 8);
                assertThat(isGenuine(changed)).as("%s at %d", name, at).isFalse();
              }
            });
  }

  @Test
  void whateverIsReadHasOnlyOneEncoding() {
    Random random = new Random(1);
    for (Event event : BadgeVectors.events().values()) {
      for (int i = 0; i < 500; i++) {
        int length = event.bytes().length + (i % 4 == 0 ? random.nextInt(81) - 40 : 0);
        byte[] changed = Arrays.copyOf(event.bytes(), length);
        changed[random.nextInt(length)] = (byte) random.nextInt(i % 2 == 0 ? 4 : 256);
        EventFuzzer.fuzzerTestOneInput(changed);
      }
    }
  }

  private static boolean isGenuine(byte[] bytes) {
    try {
      Event event = Event.decode(bytes);
      return event instanceof Enrolment enrolment
          ? enrolment.isGenuine(VENUE)
          : event.isSignedBy(VENUE, VENUE.key());
    } catch (Malformed e) {
      return false;
    }
  }
}
