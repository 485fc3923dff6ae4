package harbor.room.event;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.Badge;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.util.encoders.Hex;
import org.junit.jupiter.api.Test;

class BadgeTest {
  private final PrintedBadge printed = Samples.PRINTED;
  private final Badge badge = printed.badge();

  @Test
  void aScannedBadgeEqualsThePrintedOne() {
    assertThat(PrintedBadge.parse(printed.code())).isEqualTo(printed).hasSameHashCodeAs(printed);
  }

  @Test
  void nobodyCanChangeABadgeThroughItsArray() {
    byte[] bytes = bytesOf(badge);
    Badge copy = Badge.read(new WireReader(bytes));

    bytes[bytes.length - 1]++;
    copy.signature()[1]++;

    assertThat(copy.isIssuedBy(Samples.VENUE)).isTrue();
  }

  @Test
  void nothingThatHoldsASecretPrintsIt() {
    String logged = List.of(printed, printed.secret(), Samples.DEVICE).toString();

    assertThat(logged).doesNotContain(printed.code().substring(printed.code().length() - 20));
    for (SigningKey key : List.of(printed.secret(), Samples.DEVICE.key())) {
      assertThat(logged).doesNotContain(Hex.toHexString(key.seed()), Arrays.toString(key.seed()));
    }
  }

  @Test
  void aHolderCannotPromoteTheirOwnBadge() {
    byte[] bytes = bytesOf(badge);
    bytes[2] += (byte) Role.ORGANISER.ordinal();
    Badge promoted = Badge.read(new WireReader(bytes));

    assertThat(promoted.role()).isEqualTo(Role.ORGANISER);
    assertThat(promoted).isNotEqualTo(badge);
    assertThat(enrols(new PrintedBadge(Samples.VENUE, promoted, printed.secret()))).isFalse();
  }

  @Test
  void thePublicHalfOfABadgeEnrolsNothing() {
    assertThat(enrols(printed)).isTrue();
    assertThat(enrols(new PrintedBadge(Samples.VENUE, badge, Samples.DEVICE.key()))).isFalse();
  }

  @Test
  void aSmallOrderKeyCannotBeEnrolled() {
    assertThat(Enrolment.sign(printed, new VerifyingKey(new byte[32])).isGenuine(Samples.VENUE))
        .isFalse();
  }

  @Test
  void anEnrolmentsVerdictIsRememberedOnlyForItsVenueAndItsSignature() {
    Enrolment enrolment = Enrolment.sign(printed, Samples.DEVICE.key().verifyingKey());
    Venue other = new Venue(Samples.DEVICE.key().verifyingKey());

    for (int round = 0; round < 2; round++) {
      assertThat(enrolment.isGenuine(Samples.VENUE)).isTrue();
      assertThat(enrolment.isGenuine(other)).isFalse();
      assertThat(enrolment.isGenuine(other)).isFalse();
    }
    assertThat(((Enrolment) enrolment.withSignature(new byte[64])).isGenuine(Samples.VENUE))
        .isFalse();
  }

  private static byte[] bytesOf(Badge badge) {
    WireWriter out = new WireWriter();
    badge.write(out);
    return out.toBytes();
  }

  private static boolean enrols(PrintedBadge badge) {
    return Enrolment.sign(badge, Samples.DEVICE.key().verifyingKey()).isGenuine(Samples.VENUE);
  }
}
