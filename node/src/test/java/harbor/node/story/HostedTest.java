package harbor.node.story;

import static harbor.room.Refused.Reason.CATCHING_UP;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.commit.Request;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a host may sign for its guests. Nobody recalls their events, as they do its own. */
class HostedTest {
  private static final Action NEXT = new Action.Post("Next", null);

  private final Conference venue = new Conference(7);
  private final Peer ben = venue.member("ben");
  private final Peer gateway = venue.gateway("gateway");
  private final Device guest = arrive("guest");

  @Test
  void aRestoredGatewayDoesNotForkTheChainOfADeviceThatItHosts() {
    RoomEvent last = restoreAndJamTheLastPost();
    venue.air.hall(gateway, ben);
    assertThat(askAs(guest, NEXT).refusal()).isEqualTo(CATCHING_UP);

    assertContinuesAfter(last);
  }

  @Test
  void norDoesAStandbyThatTakesOverBeforeTheRestoredHostHasCaughtUp() {
    RoomEvent last = restoreAndJamTheLastPost();
    Set<Peer> hall = venue.air.hall(gateway, ben);
    venue.pass(20_000);
    assertThat(askAs(guest, NEXT).refusal()).isEqualTo(CATCHING_UP);

    hall.clear();
    gateway.takeOver(!gateway.replica().doubtsItsStore());
    venue.after(1_000, () -> venue.air.hall(gateway, ben));

    assertThat(askAs(guest, NEXT).refusals).containsExactly(CATCHING_UP);
    assertContinuesAfter(last);
    assertThat(gateway.replica().doubtsItsStore()).isFalse();
  }

  @Test
  void aHostThatIsAloneSparesItsStandbyTheHold() {
    gateway.restart();
    assertThat(gateway.replica().doubtsItsStore()).isTrue();

    venue.pass(10_000);

    assertThat(gateway.replica().doubtsItsStore()).isFalse();
  }

  @Test
  void theWaitLastsAMinuteAndNoLongerThoughTheCatchUpBringsSomething() {
    List<Peer> comers = IntStream.range(0, 12).mapToObj(i -> venue.member("u" + i)).toList();
    RoomEvent last = restoreAndJamTheLastPost();
    Set<Peer> hall = venue.air.hall(gateway, ben);
    for (Peer comer : comers) {
      hall.add(comer);
      venue.pass(4_000);
      assertThat(askAs(guest, NEXT).refusals).as("with " + comer).containsExactly(CATCHING_UP);
    }

    venue.pass(20_000);
    RoomEvent next = askAs(guest, NEXT).event();
    venue.air.jam(item -> false);
    venue.awaitAgreement(gateway, ben);
    assertThat(ben.timeline()).containsExactly(last, next);
  }

  @Test
  void itLastsLongerWhileWhatAnOldStoreLacksKeepsComingBack() {
    RoomEvent last = restoreAndJamTheLastPost();
    comeOneByOne(12, 8_000, 20);
    assertThat(askAs(guest, NEXT).refusal()).isEqualTo(CATCHING_UP);

    assertContinuesAfter(last);
  }

  @Test
  void butNotBeyondTheBound() {
    restoreAndJamTheLastPost();
    comeSteadilyUntilTheBound();

    assertThat(askAs(guest, NEXT).refusals).isEmpty();
  }

  /** A host that must answer alone cannot know what it has forgotten. */
  @Test
  void aChainThatTakesLongerThanTheBoundToComeBackIsForked() {
    RoomEvent last = restoreAndJamTheLastPost();
    comeSteadilyUntilTheBound();

    assertThat(askAs(guest, NEXT).event().sequence()).isLessThanOrEqualTo(last.sequence());
  }

  /**
   * Only time spent refusing counts towards the bound, and a catch-up has pauses. So that time is
   * measured, with a post that is too long to be signed.
   */
  private void comeSteadilyUntilTheBound() {
    Action probe = new Action.Post("x".repeat(100_000), null);
    List<Peer> comers = restartBefore(42, 40);
    Set<Peer> hall = venue.air.hall(gateway, ben);
    long waitedMillis = 0;
    for (Peer comer : comers) {
      hall.add(comer);
      for (int i = 0; i < 40; i++) {
        Reply reply = new Reply();
        gateway.tell(
            each -> each.submit(new Request(guest, venue.creation.id(), probe, null), reply));
        venue.pass(100);
        if (!reply.hasCome() || reply.refusals.contains(CATCHING_UP)) waitedMillis += 100;
      }
    }
    // The bound begins once the host has heard what it lacks, which takes two seconds.
    assertThat(waitedMillis).isBetween(150_000L, 153_000L);
  }

  private void comeOneByOne(int count, long gapMillis, int postsEach) {
    List<Peer> comers = restartBefore(count, postsEach);
    Set<Peer> hall = venue.air.hall(gateway, ben);
    for (Peer comer : comers) {
      hall.add(comer);
      venue.pass(gapMillis);
    }
  }

  /** Returns people who are still to come, each with talk from before the gateway's start. */
  private List<Peer> restartBefore(int count, int postsEach) {
    List<Peer> comers = IntStream.range(0, count).mapToObj(i -> venue.member("u" + i)).toList();
    for (Peer comer : comers) for (int i = 0; i < postsEach; i++) comer.post("Earlier " + i);
    venue.pass(10_000);
    gateway.restart();
    return comers;
  }

  @Test
  void timeSpentAloneDoesNotUseUpTheWait() {
    RoomEvent last = restoreAndJamTheLastPost();
    venue.pass(600_000);
    venue.air.hall(gateway, ben);
    venue.pass(20_000);
    assertThat(askAs(guest, NEXT).refusal()).isEqualTo(CATCHING_UP);

    assertContinuesAfter(last);
  }

  @Test
  void aNeighbourWhoKnowsNoMoreIsNotTheLastWord() {
    Peer absent = venue.member("absent");
    venue.meet(gateway, absent);
    RoomEvent last = restoreAndJamTheLastPost();
    venue.meet(gateway, absent);
    venue.air.hall(gateway, ben);
    venue.pass(20_000);
    assertThat(askAs(guest, NEXT).refusal()).isEqualTo(CATCHING_UP);

    assertContinuesAfter(last);
  }

  @Test
  void aSendThatTheDiskRefusedDoesNotEndAGuestsWait() {
    Peer absent = venue.member("absent");
    venue.meet(gateway, absent);
    RoomEvent last = restoreAndJamTheLastPost();
    venue.meet(gateway, absent);
    gateway.disk.setFull(true);
    assertThat(askAs(guest, NEXT).refusal()).isEqualTo(Refused.Reason.STORAGE_FULL);
    gateway.disk.setFull(false);
    venue.air.hall(gateway, ben);
    venue.pass(20_000);
    assertThat(askAs(guest, NEXT).refusals).containsExactly(CATCHING_UP);

    assertContinuesAfter(last);
  }

  /** A host that is restored alone, and a standby that is told that its store is sound. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuestWhoIsForkedKeepsBothMessagesInOrderWhereTheRoomsClockIsAhead(boolean byStandby) {
    gateway.timeline();
    ben.skewMillis = 86_400_000;
    Event odd = ben.post("From tomorrow");
    venue.meet(gateway, ben);
    MemoryStore backup = gateway.disk.copy();
    venue.pass(600_000);
    RoomEvent forgotten = askAs(guest, new Action.Post("Forgotten", null)).event();
    venue.meet(gateway, ben);

    gateway.restartWith(backup);
    if (byStandby) gateway.takeOver(true);
    else venue.pass(600_000);
    RoomEvent fork = askAs(guest, NEXT).event();
    venue.meet(gateway, ben);

    assertThat(fork.sequence()).isEqualTo(forgotten.sequence());
    assertThat(ben.timeline()).containsExactly(odd, forgotten, fork);
  }

  @Test
  void aDamagedNameHoldsUpAGuestsFirstMessageOnlyUntilItIsDisproved() {
    gateway.restart();
    venue.air.hall(gateway, ben);
    venue.pass(60_000);
    DamagedNameTest.hearsNamed(gateway, ben, DamagedNameTest.NO_EVENT);
    assertThat(askAs(guest, NEXT).refusal()).isEqualTo(CATCHING_UP);

    venue.pass(30_000);

    assertThat(askAs(guest, NEXT).refusals).isEmpty();
  }

  @Test
  void whatNeverComesDoesNotSilenceGuestsForEver() {
    restoreAndJamTheLastPost();
    venue.air.hall(gateway, ben);
    venue.pass(180_000);

    assertThat(askAs(guest, NEXT).refusals).isEmpty();
  }

  @Test
  void aWipedGatewayThatIsAloneSignsForANewDevice() {
    gateway.restartWith(new MemoryStore());
    gateway.publish(venue.organiser.enrolment());
    gateway.publish(venue.creation);
    venue.pass(60_000);

    assertThat(askAs(arrive("newcomer"), NEXT).refusals).isEmpty();
  }

  private RoomEvent restoreAndJamTheLastPost() {
    MemoryStore backup = gateway.disk.copy();
    RoomEvent last = askAs(guest, new Action.Post("Last", null)).event();
    venue.meet(gateway, ben);
    venue.air.withhold(last);
    gateway.restartWith(backup);
    return last;
  }

  private void assertContinuesAfter(RoomEvent last) {
    venue.air.jam(item -> false);
    venue.within(60_000, () -> !gateway.replica().status().catchingUp());
    assertThat(askAs(guest, NEXT).event().sequence()).isEqualTo(last.sequence() + 1);
  }

  private Device arrive(String name) {
    Device device = venue.enrol(name, Role.ATTENDEE);
    gateway.tell(each -> each.host(device.enrolment(), refusal -> assertThat(refusal).isNull()));
    assertThat(askAs(device, new Action.Join()).refusals).isEmpty();
    return device;
  }

  private Reply askAs(Device hosted, Action action) {
    Reply reply = new Reply();
    Request request = new Request(hosted, venue.creation.id(), action, null);
    gateway.tell(each -> each.submit(request, reply));
    venue.within(10_000, reply::hasCome);
    return reply;
  }
}
