package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harbor.node.Replica;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Event;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has lost a room's order clock gets it back from those who saw the talk arrive. */
class LostRoomClockTest {
  private static final long HOUR = 3_600_000;
  private static final long ERROR = 600_000;

  private final Conference venue = new Conference(11);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");
  private final Peer cyd = venue.member("cyd");
  private final Peer dan = venue.member("dan");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsFirstMessageWaitsForTheAnswer(boolean fromBackup) {
    venue.meet(ana, ben, cyd, dan);
    MemoryStore backup = ana.disk.copy();
    talkWithClocksOffBy(-ERROR, ana, ben, cyd, dan);
    venue.pass(HOUR);

    if (fromBackup) ana.post("Forgotten");
    venue.air.hall(ana, ben);
    if (fromBackup) restore(ana, backup);
    else wipe(ana);

    assertThat(leadOfFirstMessage(ana)).isCloseTo(0, within(2_000L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itKeepsItsOrderThoughOnlyFastPhonesHaveSpokenSinceTheJump(boolean fromBackup) {
    venue.meet(ana, ben, cyd, dan);
    MemoryStore backup = ana.disk.copy();
    setClockAndReboot(cyd, ERROR);
    setClockAndReboot(dan, ERROR);
    cyd.post("Ten minutes fast");
    dan.post("So am I");
    venue.meet(ana, ben, cyd, dan);
    venue.pass(HOUR);
    Event forgotten = ana.post("This has yet to come back");
    venue.meet(ana, cyd);

    venue.air.hall(ana, ben);
    if (fromBackup) restore(ana, backup);
    else wipe(ana);
    Event anew = firstMessage(ana);
    venue.meet(ana, ben, cyd);

    assertThat(ben.timeline()).endsWith(forgotten, anew);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNeighbourWhoHadTheTalkLateDoesNotTalkItOutOfAJump(boolean neighbourRestarts) {
    venue.meet(ana, ben, cyd, dan);
    Peer fast = venue.member("fast");
    setClockAndReboot(fast, ERROR);
    fast.post("Ten minutes fast");
    venue.meet(ana, cyd, dan, fast);
    talkWithClocksOffBy(0, ana, cyd, dan);
    long lead = cyd.replica().orderTime(venue.creation.id()) - venue.wallMillis();
    assertThat(lead).isGreaterThan(ERROR / 2);
    venue.pass(HOUR);
    venue.meet(ben, cyd);
    if (neighbourRestarts) ben.restart();

    venue.air.hall(ana, ben);
    wipe(ana);

    assertThat(leadOfFirstMessage(ana)).isCloseTo(lead, within(10_000L));
  }

  @Test
  void theHomeServerVouchesForWhatAGatewayHadOnTimeWhileItWasCutOff() {
    Peer home = venue.home();
    Peer first = venue.gateway("first");
    Peer second = venue.gateway("second");
    second.act(new Action.Join());
    venue.internet.connect(first);
    venue.internet.connect(second);
    venue.meet(first, ana, ben, cyd, dan);
    MemoryStore backup = second.disk.copy();
    second.post("Hello");
    venue.awaitAgreement(home, first, second);
    home.switchOff();
    venue.internet.stall();
    talkWithClocksOffBy(-ERROR, first, cyd, dan);
    venue.pass(HOUR);
    second.switchOff();
    home.restart();
    venue.awaitAgreement(home, first);
    venue.pass(30_000);
    first.switchOff();

    restore(second, backup);

    assertThat(leadOfFirstMessage(second)).isCloseTo(0, within(2_000L));
  }

  @Test
  void slowClocksThatGoOnTalkingDoNotKeepItCatchingUp() {
    venue.air.hall(ana, ben, cyd);
    venue.pass(60_000);
    MemoryStore backup = ana.disk.copy();
    ana.switchOff();
    cyd.skewMillis = -ERROR;
    int secondsCatchingUp = 0;
    for (int second = -90; second < 180; second++) {
      if (second == 0) restore(ana, backup);
      cyd.post("Slow " + second);
      venue.pass(500);
      if (second >= 45 && ana.replica().status().catchingUp()) secondsCatchingUp++;
      venue.pass(500);
    }

    assertThat(secondsCatchingUp).isZero();
    assertThat(leadOfFirstMessage(ana)).isCloseTo(0, within(2_000L));
  }

  @Test
  void ifNobodyAnswersItSoonGoesByTheEvents() {
    venue.meet(ana, ben);
    List<Item> questions = new ArrayList<>();
    venue.air.jam(item -> item instanceof Item.RoomTimeQuery && questions.add(item));
    venue.air.hall(ana, ben);
    wipe(ana);
    long startedAt = venue.steadyMillis();

    assertThat(leadOfFirstMessage(ana)).isCloseTo(0, within(2_000L));
    assertThat(venue.steadyMillis() - startedAt).isLessThan(40_000);
    venue.pass(HOUR);
    assertThat(questions).hasSize(4);
  }

  @Test
  void aPhoneThatIsNotInTheRoomIsNotAsked() {
    Peer outsider = venue.bystander("outsider");
    venue.meet(ana, outsider);
    List<Item> questions = new ArrayList<>();
    venue.air.jam(item -> item instanceof Item.RoomTimeQuery && questions.add(item));
    venue.air.hall(ana, outsider);
    wipe(ana);

    firstMessage(ana);

    assertThat(questions).isEmpty();
  }

  @Test
  void aFastNeighbourThatHasHadNobodyToAskDoesNotPutTheRoomAhead() {
    venue.meet(ana, ben);
    setClockAndReboot(ben, HOUR);
    venue.pass(HOUR);
    venue.air.hall(ana, ben);
    wipe(ana);

    assertThat(leadOfFirstMessage(ana)).isCloseTo(0, within(2_000L));
  }

  /** To all who are within reach, these events look just like those after a jump. */
  @Test
  void slowSpeakersWhomNobodyWithinReachHadOnTimePutItAheadByTheirError() {
    venue.meet(ana, ben, cyd, dan);
    talkWithClocksOffBy(-ERROR, cyd, dan);
    venue.pass(HOUR);
    venue.meet(ben, cyd);

    venue.air.hall(ana, ben);
    wipe(ana);

    assertThat(leadOfFirstMessage(ana)).isCloseTo(ERROR, within(2_000L));
  }

  /** Cyd and Dan talk, in an hour's time. */
  private void talkWithClocksOffBy(long errorMillis, Peer... present) {
    venue.pass(HOUR);
    Set<Peer> hall = venue.air.hall(present);
    venue.pass(60_000);
    cyd.skewMillis = errorMillis;
    dan.skewMillis = errorMillis;
    for (int i = 0; i < 8; i++) {
      (i % 2 == 0 ? cyd : dan).post("Message " + i);
      venue.pass(5_000);
    }
    venue.awaitAgreement(present);
    hall.clear();
  }

  private static void setClockAndReboot(Peer peer, long errorMillis) {
    peer.skewMillis = errorMillis;
    peer.reboot();
  }

  private static void wipe(Peer peer) {
    peer.loseOrderMarks();
    peer.restartWith(new MemoryStore());
  }

  private static void restore(Peer peer, MemoryStore backup) {
    Replica.noteRestore(backup);
    peer.loseOrderMarks();
    peer.restartWith(backup);
  }

  /** It is sent again and again, as by a client, until the node takes it. */
  private Event firstMessage(Peer peer) {
    Action post = new Action.Post("Anew", null);
    venue.within(60_000, () -> peer.ask(post, "first").refusals.isEmpty());
    return peer.ask(post, "first").event();
  }

  private long leadOfFirstMessage(Peer peer) {
    Event event = firstMessage(peer);
    return requireNonNull(peer.disk.events().placed(event.id())).time() - event.clock();
  }
}
