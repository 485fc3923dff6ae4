package harbor.room.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Admission;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.wire.Malformed;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;

/** Whatever a stolen desk signs, it makes only attendees, and only with its own numbers. */
class DesksTest {
  private static final byte[] SALT = new byte[8];

  @Provide
  Arbitrary<Long> seeds() {
    return Storyteller.seeds();
  }

  @Property(tries = 2_000, seed = "10")
  void noDeskCanSpeakAsStaff(@ForAll("seeds") long seed) {
    Dice dice = new Dice(seed);
    int number = dice.percent(50) ? 4 : dice.below(8);
    int form = dice.percent(50) ? 0x20 : 0x10 * dice.below(4) + dice.below(5);
    boolean hasRealCertificate = dice.percent(60);
    SigningKey secret = SigningKey.generate(new Random(seed));
    WireWriter badge = new WireWriter().varint(number).u8(form);
    if (form < 0x10) badge.sizedText("Staff");
    else badge.bytes(Arrays.copyOf(Sha256.of(SALT, "Staff".getBytes(UTF_8)), 20));
    badge.bytes(secret.verifyingKey().bytes());
    if (form >= 0x20)
      badge.bytes(hasRealCertificate ? certificate(4, 4, Cast.ORGANISER) : forgedCertificate(dice));
    badge.bytes(Cast.DESK.sign(Cast.VENUE.statement("badge", badge.toBytes())));
    WireWriter enrolment =
        new WireWriter()
            .u8(0x60)
            .bytes(badge.toBytes())
            .bytes(secret.verifyingKey().bytes())
            .bool(false);
    byte[] signature = secret.sign(Cast.VENUE.statement("event", enrolment.toBytes()));
    if (form >= 0x10) enrolment.bytes(SALT).sizedText("Staff");
    enrolment.bytes(signature);

    Badge taken = badgeTakenFrom(enrolment.toBytes());

    assertThat(taken != null).isEqualTo(number == 4 && form == 0x20 && hasRealCertificate);
    if (taken != null) assertThat(taken.role()).isEqualTo(Role.ATTENDEE);
  }

  private static @Nullable Badge badgeTakenFrom(byte[] bytes) {
    try {
      Enrolment enrolment = (Enrolment) Event.decode(bytes);
      return new Replica(Notary.PLAIN).history().add(enrolment) == Admission.STORED
          ? enrolment.badge()
          : null;
    } catch (Malformed refused) {
      return null;
    }
  }

  /** The desk signs it, or widens the range of the real one. */
  private static byte[] forgedCertificate(Dice dice) {
    if (dice.percent(50)) return certificate(dice.below(5), 4 + dice.below(4), Cast.DESK);
    byte[] real = certificate(4, 4, Cast.ORGANISER);
    real[0] = (byte) dice.below(4);
    real[1] += (byte) dice.below(4);
    return real;
  }

  private static byte[] certificate(int first, int last, SigningKey signer) {
    WireWriter out =
        new WireWriter().varint(first).varint(last).bytes(Cast.DESK.verifyingKey().bytes());
    return out.bytes(signer.sign(Cast.VENUE.statement("desk", out.toBytes()))).toBytes();
  }
}
