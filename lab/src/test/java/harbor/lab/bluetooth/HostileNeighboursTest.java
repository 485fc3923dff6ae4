package harbor.lab.bluetooth;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.scenario.Point;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Strangers who run the true Bluetooth code, are there first, and relay nothing or not all. */
class HostileNeighboursTest {
  private static final Crowd.Layout ONE_TABLE =
      (phone, random) -> new Point(10 * random.nextDouble(), 10 * random.nextDouble());

  @Test
  void oneFalseListenerKeepsNobodyApart() {
    Crowd crowd = talkBesideFalseListeners(1);

    assertAgreesWithin(60, crowd);
  }

  @Test
  void norDoSix() {
    Crowd crowd = talkBesideFalseListeners(6);

    assertAgreesWithin(600, crowd);
  }

  @Test
  void norDoTwentyWhereMostPhonesOnlyRead() {
    Crowd crowd = talkBeside(1, 20, liar -> liar.mute = true, 2);

    assertAgreesWithin(600, crowd);
  }

  @Test
  void norDoThoseWhoComeBackUnderNewNamesBeforeTheyAreFoundOut() {
    Crowd crowd = talkBesideFalseListeners(6);

    List<Phone> liars = crowd.present().stream().filter(each -> each.mute).toList();
    for (int turn = 0; turn < 75; turn++) {
      crowd.leave(liars.get(turn % 6));
      crowd.arrive(liars.get(turn % 6));
      crowd.pass(4);
    }

    assertAgreesWithin(1, crowd);
  }

  /** It ends at the first seed that misses. */
  @Test
  @ExpectedToFail(
      value = "They pass every challenge, so a phone stops seeking once it has its receipts",
      withExceptions = AssertionError.class)
  void norDoSixWhoHoldBadges() {
    for (int seed = 1; seed <= 10; seed++)
      assertAgreesWithin(600, talkBeside(seed, 6, liar -> liar.censorsAll = true, 20));
  }

  @Test
  void whatTheyHaveKeptBackComesOnceTheyHaveGone() {
    Crowd crowd = talkBesideFalseListeners(6);
    crowd.pass(300);

    crowd.present().stream().filter(each -> each.mute).forEach(crowd::leave);

    assertAgreesWithin(60, crowd);
  }

  /** They do enough true work to be believed, as hubs and in the trees. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 1})
  void relaysThatKeepBackOnePhonesTalkOnlyDelayIt(double broadcasting) {
    Crowd crowd = new Crowd(1, broadcasting, (phone, random) -> Crowd.inHall(0, random));
    List<Phone> honest = crowd.phones.subList(0, 12);
    for (Phone liar : crowd.phones.subList(12, 16)) {
      liar.censored = honest.get(1).replica.device().enrolment().deviceKey();
      crowd.arrive(liar);
    }
    crowd.pass(30);
    honest.forEach(crowd::arrive);
    crowd.pass(30);
    crowd.setTalking(true);
    crowd.pass(180);
    crowd.setTalking(false);

    assertAgreesWithin(300, crowd);
  }

  private static Crowd talkBesideFalseListeners(int count) {
    return talkBeside(1, count, liar -> liar.mute = true, 20);
  }

  /** The honest phones have no extended advertising, and so depend on connections. */
  private static Crowd talkBeside(int seed, int count, Consumer<Phone> corrupt, int messages) {
    Crowd crowd = new Crowd(seed, 1, ONE_TABLE);
    for (Phone liar : crowd.phones.subList(50, 50 + count)) {
      corrupt.accept(liar);
      crowd.arrive(liar);
    }
    crowd.pass(20);
    for (Phone phone : crowd.phones.subList(0, 8)) {
      phone.removeExtendedAdvertising();
      crowd.arrive(phone);
      crowd.pass(15);
    }
    crowd.setTalking(true);
    crowd.pass(messages);
    crowd.setTalking(false);
    return crowd;
  }

  private static void assertAgreesWithin(int seconds, Crowd crowd) {
    int took =
        crowd.await(
            seconds, () -> crowd.honest().stream().allMatch(it -> crowd.missingAt(it) == 0));
    assertThat(crowd.messages()).isPositive();
    assertThat(took).isLessThan(seconds);
  }
}
