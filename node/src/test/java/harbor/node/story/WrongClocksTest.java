package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harbor.node.Replica;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.graph.OrderKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong clock changes nobody else's time, and the order still follows real time. */
class WrongClocksTest {
  private static final long DAY = 86_400_000;

  private final Conference venue = new Conference(11);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");
  private final Peer wrong = venue.member("wrong");

  /** A day ahead, a year ahead, before 1970, and beyond the largest date. */
  @ParameterizedTest
  @ValueSource(longs = {DAY, 365 * DAY, -(1L << 50), Event.CLOCK_MAX})
  void talkAcrossASplitStandsInTurnAndShowsItsTrueTime(long skewMillis) {
    wrong.skewMillis = skewMillis;
    Event odd = wrong.post("What day is it?");
    venue.meet(ana, ben, wrong);

    assertThat(talkApart(odd)).allMatch(said -> said.namedNeeds().isEmpty());
  }

  @Test
  void soItDoesAfterAMemberHasAdvancedAsFarAsItCan() {
    Event odd = venue.organisersMessage("Follow me", 0, OrderKey.reachFrom(0, 0));
    ana.publish(odd);
    venue.meet(ana, ben);

    talkApart(odd);
  }

  @Test
  void aRoomsClockKeepsRunningWhileThePhoneIsOff() {
    Event odd = fromTomorrow();
    ben.switchOff();
    venue.pass(600_000);
    Event earlier = ana.post("Earlier");
    ben.reboot();
    Event later = ben.post("Later");
    venue.meet(ana, ben);

    assertThat(ana.timeline()).containsExactly(odd, earlier, later);
  }

  @Test
  void settingAClockRightMovesNobodysOrder() {
    venue.meet(ana, ben, wrong);
    wrong.skewMillis = -20 * 365 * DAY;
    wrong.reboot();
    venue.pass(60_000);
    wrong.publish(ana.post("Hello"));
    wrong.skewMillis = 0;

    RoomEvent after = wrong.post("My clock is right again");

    assertThat(timeOf(after, wrong) - venue.wallMillis()).isLessThan(1_000);
  }

  @Test
  void aRejectedEventMovesNobodysOrder() {
    ana.timeline();
    Peer stranger = venue.bystander("stranger");
    Body body = new Body.Setting(Body.Setting.TOPIC, "Not a member");
    ana.publish(stranger.device.enrolment());
    ana.publish(
        new RawEvents(venue.creation.id())
            .sign(stranger.device, null, venue.wallMillis() + DAY, 0, body));

    assertThat(ana.post("Hello").advance()).isZero();
  }

  @Test
  void aPhoneRestoredAloneFromBeforeTheRoomsClockJumpedKeepsItsOrder() {
    venue.meet(ana, ben);
    MemoryStore backup = ana.disk.copy();
    Event odd = fromTomorrow();
    Event first = ana.post("First");
    venue.meet(ana, ben);

    ana.restartWith(backup);
    Event second = ana.post("Second");
    venue.meet(ana, ben);

    assertThat(ben.timeline()).containsExactly(odd, first, second);
  }

  @Test
  void aWipedPhoneDoesNotAddASlowClocksErrorToTheRoomsClock() {
    ana.post("Hello");
    wrong.skewMillis = -DAY / 2;
    venue.meet(ana, ben, wrong);
    wrong.post("From last night");
    venue.meet(ana, ben, wrong);

    ana.restartWith(new MemoryStore());
    venue.meet(ana, ben);

    assertThat(timeOf(ana.post("Anew"), ana) - venue.wallMillis()).isLessThan(1_000);
  }

  @Test
  void norDoesAPhoneFromABackupSoTalkAcrossASplitStandsInTurn() {
    Peer cyd = venue.member("cyd");
    wrong.skewMillis = -DAY / 2;
    venue.meet(ana, ben, cyd, wrong);
    MemoryStore backup = ana.disk.copy();
    Event hello = ana.post("Hello");
    venue.meet(ana, ben, cyd, wrong);
    Replica.noteRestore(backup);
    ana.loseOrderMarks();
    ana.restartWith(backup);
    venue.meet(ana, ben, cyd, wrong);
    Event slow = wrong.post("From last night");
    venue.meet(ana, ben, cyd, wrong);

    Event anew = ana.post("Anew");
    venue.meet(ana, ben);
    Event first = ben.post("First");
    venue.pass(60_000);
    Event second = cyd.post("Second");
    venue.meet(ana, ben, cyd);

    assertThat(ben.timeline()).containsExactly(hello, slow, anew, first, second);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 600000", "86400000, 0", "86400000, 600000"})
  void norIfThatErrorIsLessThanTheAgeOfItsOwnLastMessage(long leadMillis, long silenceMillis) {
    Peer slow = venue.member("slow");
    ana.post("Hello");
    wrong.skewMillis = leadMillis;
    wrong.reboot();
    long jumped = timeOf(wrong.post("What day is it?"), wrong) - venue.wallMillis();
    venue.meet(ana, ben, slow, wrong);
    venue.pass(3_600_000);
    slow.skewMillis = -300_000;
    ben.post("On time");
    slow.post("Five minutes slow");
    venue.meet(ana, ben, slow);
    venue.pass(silenceMillis);

    assertThat(leadAfterLosingEverything()).isCloseTo(jumped, within(10_000L));
  }

  @Test
  void butItFollowsASmallJumpOnWhichTheLastSpeakersAgree() {
    Peer cyd = venue.member("cyd");
    wrong.skewMillis = 600_000;
    wrong.reboot();
    wrong.post("Ten minutes fast");
    venue.meet(ana, ben, cyd, wrong);
    for (int i = 0; i < 8; i++) (i % 2 == 0 ? ben : cyd).post("Message " + i);
    venue.meet(ana, ben, cyd);
    venue.pass(3_600_000);

    assertThat(leadAfterLosingEverything()).isCloseTo(600_000, within(10_000L));
  }

  @Test
  void itDoesNotFollowLastSpeakersWhoAreAllEquallySlow() {
    Peer slow = venue.member("slow");
    venue.meet(ana, ben, slow, wrong);
    venue.pass(3_600_000);
    slow.skewMillis = -600_000;
    wrong.skewMillis = -600_000;
    for (int i = 0; i < 8; i++) (i % 2 == 0 ? slow : wrong).post("Message " + i);
    venue.meet(ana, ben, slow, wrong);
    venue.pass(3_600_000);

    assertThat(leadAfterLosingEverything()).isLessThan(10_000);
  }

  @Test
  void norDoesItAddTheErrorThatItsOwnClockHad() {
    ana.skewMillis = -DAY / 8;
    ana.post("Three hours slow");
    venue.meet(ana, ben);
    ben.post("On time");
    ana.skewMillis = 0;

    assertThat(leadAfterLosingEverything()).isLessThan(10_000);
  }

  @Test
  void norOneSlowSpeakersInARoomThatIsAhead() {
    Peer slow = venue.member("slow");
    venue.meet(ana, ben, slow);
    venue.pass(3_600_000);
    ana.loseOrderMarks();
    ana.restartWith(new MemoryStore());
    fromTomorrow();
    slow.skewMillis = -600_000;
    venue.meet(ana, ben, slow);
    slow.post("Ten minutes slow");
    venue.meet(ana, ben, slow);

    assertThat(timeOf(ana.post("Anew"), ana) - venue.wallMillis()).isLessThan(DAY + 10_000);
  }

  @Test
  void itKeepsItsOrderThoughAFastPhoneHadTheLastWord() {
    wrong.skewMillis = 600_000;
    wrong.reboot();
    wrong.post("Ten minutes fast");
    venue.meet(ana, ben, wrong);
    ana.post("Hello");
    venue.meet(ana, ben, wrong);
    wrong.post("Still fast");
    venue.meet(ana, ben, wrong);
    venue.pass(3_600_000);
    long lead = timeOf(ana.post("This has yet to come back"), ana) - venue.wallMillis();
    venue.pass(10_000);

    assertThat(leadAfterLosingEverything()).isGreaterThan(lead - 10_000);
  }

  private long leadAfterLosingEverything() {
    ana.loseOrderMarks();
    ana.restartWith(new MemoryStore());
    venue.meet(ana, ben);
    return timeOf(ana.post("Anew"), ana) - venue.wallMillis();
  }

  @Test
  void aWholeDeviceFromABackupWaitsAMinuteForSomebodyToTellItWhatItMissed() {
    venue.meet(ana, ben);
    MemoryStore backup = ana.disk.copy();
    Event odd = fromTomorrow();
    Event first = ana.post("First");
    venue.meet(ana, ben);

    Replica.noteRestore(backup);
    ana.loseOrderMarks();
    ana.restartWith(backup);
    Action second = new Action.Post("Second", null);
    assertThat(ana.ask(second, null).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    venue.air.hall(ana, ben);
    venue.within(60_000, () -> ana.ask(second, "t1").refusals.isEmpty());

    assertThat(ana.timeline()).containsExactly(odd, first, ana.ask(second, "t1").event());
  }

  /** Nothing that it holds or hears tells it that the room's clock has jumped. */
  @Test
  void ifNobodyComesInThatMinuteItsNewMessageIsOrderedFirstEverywhere() {
    venue.meet(ana, ben);
    MemoryStore backup = ana.disk.copy();
    Event odd = fromTomorrow();
    Event first = ana.post("First");
    venue.meet(ana, ben);

    Replica.noteRestore(backup);
    ana.loseOrderMarks();
    ana.restartWith(backup);
    venue.pass(61_000);
    Event second = ana.post("Second");
    venue.meet(ana, ben);

    for (Peer each : List.of(ana, ben))
      assertThat(each.timeline()).containsExactly(second, odd, first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWipedPhoneOutOfReachOfItsLastMessageStillComesAfterIt(boolean losesItsMarks) {
    Event odd = fromTomorrow();
    Event bens = ben.post("Welcome");
    venue.meet(ana, ben, wrong);
    venue.pass(3_600_000);
    Event forgotten = ana.post("Only the wrong phone hears this");
    venue.meet(ana, wrong);

    if (losesItsMarks) ana.loseOrderMarks();
    ana.restartWith(new MemoryStore());
    venue.meet(ana, ben);
    Event fork = ana.post("Anew");
    venue.meet(ana, ben, wrong);

    assertThat(ben.timeline()).containsExactly(odd, bens, forgotten, fork);
  }

  @Test
  void aForkLosesNothingAndABanKeepsBothBranches() {
    Event odd = fromTomorrow();
    MemoryStore backup = ana.disk.copy();
    venue.pass(3_600_000);
    RoomEvent forgotten = ana.post("Forgotten");
    venue.meet(ana, ben);
    ana.restartWith(backup);
    RoomEvent fork = ana.post("Anew");
    assertThat(fork.sequence()).isEqualTo(forgotten.sequence());
    Peer moderator = new Peer(venue, venue.organiser);
    venue.meet(ana, ben, moderator);

    moderator.act(new Action.Ban(ana.device.user()));
    venue.meet(ben, moderator);

    assertThat(ben.timeline()).containsExactly(odd, forgotten, fork);
  }

  /** A running node sees its clock jump, and keeps to the old time, so the phone reboots. */
  private Event fromTomorrow() {
    wrong.skewMillis = DAY;
    wrong.reboot();
    Event odd = wrong.post("From tomorrow");
    assertThat(timeOf(odd, wrong) - venue.wallMillis()).isGreaterThan(DAY / 2);
    venue.meet(ana, ben, wrong);
    return odd;
  }

  /** Ana says three times as much as Ben, so counting messages would put all of his first. */
  private List<RoomEvent> talkApart(Event odd) {
    List<RoomEvent> said = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      venue.pass(20_000);
      RoomEvent event = (i % 4 == 3 ? ben : ana).post("Message " + i);
      assertThat(event.clock()).isEqualTo(venue.wallMillis());
      said.add(event);
    }
    venue.meet(ana, ben);
    assertThat(ben.timeline()).startsWith(odd).endsWith(said.toArray(Event[]::new)).hasSize(13);
    return said;
  }

  private static long timeOf(Event event, Peer holder) {
    return requireNonNull(holder.disk.events().placed(event.id())).time();
  }
}
