package harbor.matrix.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.matrix.Clocks;
import harbor.room.event.Enrolment;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.VerifyingKey;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChallengesTest {
  private final Random random = new Random(1);
  private final SigningKey organiser = SigningKey.generate(random);
  private final PrintedBadge ana = print(17);
  private final PrintedBadge ben = print(18);
  private final VerifyingKey key = SigningKey.generate(random).verifyingKey();
  private long nowMillis;
  private final Challenges challenges = new Challenges(Clocks.reading(() -> nowMillis));

  @Test
  void aChallengeIsGoodForTwoMinutes() {
    byte[] hers = challenges.issue(key);
    byte[] his = challenges.issue(key);
    nowMillis += Challenges.LIFE_MILLIS;
    answer(ana, hers);
    nowMillis++;

    assertStale(ben, his);
  }

  @Test
  void anAnswerSpendsThatBadgesEarlierChallengesAndNobodyElses() {
    byte[] first = challenges.issue(key);
    byte[] second = challenges.issue(key);
    answer(ana, second);

    assertStale(ana, second);
    assertStale(ana, first);
    answer(ben, first);
  }

  @Test
  void noByteOfAChallengeCanBeChanged() {
    byte[] issued = challenges.issue(key);
    for (int i = 0; i < issued.length; i++) {
      byte[] changed = issued.clone();
      changed[i] ^= 2;
      assertStale(ana, changed);
    }
    answer(ana, issued);
  }

  @Test
  void aSignatureForAnotherPurposeIsNoProofAndSpendsNothing() {
    byte[] issued = challenges.issue(key);

    assertThatThrownBy(() -> answer(ana, issued, "event")).hasMessageContaining("no proof");
    answer(ana, issued);
  }

  private void assertStale(PrintedBadge badge, byte[] challenge) {
    assertThatThrownBy(() -> answer(badge, challenge)).hasMessage(Challenges.stale().getMessage());
  }

  private void answer(PrintedBadge badge, byte[] challenge) {
    answer(badge, challenge, "login");
  }

  private void answer(PrintedBadge badge, byte[] challenge, String purpose) {
    byte[] proof = badge.secret().sign(badge.venue().statement(purpose, challenge));
    challenges.redeem(
        challenge, proof, badge.badge().key(), Enrolment.sign(badge, key), badge.venue());
  }

  private PrintedBadge print(int number) {
    return PrintedBadge.issue(organiser, new UserId(number), Role.ATTENDEE, "Guest", random);
  }
}
