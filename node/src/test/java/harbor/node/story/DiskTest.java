package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.Listener;
import harbor.node.folder.LagFile;
import harbor.node.store.Codec;
import harbor.node.store.MemoryStore;
import harbor.node.store.Note;
import harbor.node.store.StorageException;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskTest {
  private static final Action HELLO = new Action.Post("Hello", null);

  private final Conference venue = new Conference(7);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");

  @Test
  void aFullNodeIsNotTakenToHoldWhatItsNeighboursDo() {
    venue.air.hall(ana, ben);
    venue.pass(180_000);
    ana.disk.setFull(true);
    ben.post("She cannot store this");

    for (int i = 0; i < 60; i++) {
      venue.pass(10_000);
      assertThat(LagFile.Lag.of(ana.replica())).isEqualTo(LagFile.Lag.BEHIND);
    }
  }

  @Test
  void aFullDiskRefusesOpenlyAndRecoversByItself() {
    Event before = ana.post("Before");
    ana.disk.setFull(true);
    assertThat(ana.ask(HELLO, "t1").refusal()).isEqualTo(Refused.Reason.STORAGE_FULL);
    assertThat(ana.replica().status().storageFull()).isTrue();
    venue.air.hall(ana, ben);
    venue.within(180_000, () -> ben.shows(before));

    ana.disk.setFull(false);
    venue.within(10_000, () -> !ana.replica().status().storageFull());
    Event after = ana.ask(HELLO, "t1").event();
    venue.awaitAgreement(ana, ben);
    assertThat(ben.timeline()).containsExactly(before, after);
  }

  @Test
  void aFullPhoneDoesNotReconcileForEver() {
    for (int i = 0; i < 20; i++) ben.post("No room for " + i);
    ana.disk.setFull(true);
    ana.ask(HELLO, null);
    venue.air.hall(ana, ben);
    venue.pass(300_000);

    venue.air.said.clear();
    venue.pass(300_000);
    assertThat(venue.air.said)
        .noneMatch(each -> each.item() instanceof Item.Query query && query.ofStore() != null)
        .noneMatch(each -> each.item() instanceof Item.Get || each.item() instanceof Item.Want);
  }

  @Test
  void aRepeatedRequestGivesTheSameEventWhateverHappenedBetween() {
    Event first = ana.ask(HELLO, "t1").event();
    assertThat(ana.ask(HELLO, "t1").event()).isEqualTo(first);
    ana.restart();
    assertThat(ana.ask(HELLO, "t1").event()).isEqualTo(first);
    ana.disk.setFull(true);
    assertThat(ana.ask(HELLO, "t1").event()).isEqualTo(first);
    assertThat(ana.timeline()).containsExactly(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPhoneWithItsDiskWholeSoonSendsAndStopsCatchingUpThoughNobodyAnswers(boolean alone) {
    Set<Peer> hall = venue.air.hall(ana, ben);
    ana.post("Before");
    venue.awaitAgreement(ana, ben);
    if (alone) hall.remove(ana);
    venue.air.jam(item -> !(item instanceof Item.Presence));
    venue.pass(5_000);

    ana.restart();
    Reply reply = new Reply();
    ana.tell(replica -> replica.submit(ana.request(HELLO, null), reply));
    venue.pass(9_500);
    assertThat(reply.confirmations).hasSize(1);

    // The two minutes run from the first neighbour that it hears.
    if (!alone) venue.within(60_000, () -> ana.replica().status().neighbours() > 0);
    venue.pass(120_000);
    assertThat(ana.replica().status().catchingUp()).isFalse();
  }

  @Test
  void aRepeatWithinOneCommitSharesItsFate() {
    ana.disk.setFull(true);
    assertThat(askTwiceAtOnce()).allMatch(reply -> reply.refusal() == Refused.Reason.STORAGE_FULL);
    ana.disk.setFull(false);
    List<Reply> replies = askTwiceAtOnce();
    assertThat(ana.timeline())
        .containsExactly(replies.get(0).event())
        .containsExactly(replies.get(1).event());
  }

  @Test
  void whatWasCommittedIsNeverRefusedForAReadThatFailsAfterwards() {
    ana.replica()
        .listen(
            new Listener() {
              @Override
              public void settled() {
                throw new StorageException(StorageException.Reason.FAILED, "a read failed", null);
              }
            });
    Reply reply = new Reply();
    assertThatThrownBy(() -> ana.tell(replica -> replica.submit(ana.request(HELLO, null), reply)))
        .isInstanceOf(StorageException.class);
    ana.restart();
    assertThat(ana.timeline()).containsExactly(reply.event());
  }

  @Test
  void aRequestMadeFromACallbackIsAnsweredWithoutFurtherPrompting() {
    Reply second = new Reply();
    ana.tell(
        replica ->
            replica.putNote(
                new Note<>("k", Codec.TEXT),
                "v",
                refusal -> replica.submit(ana.request(HELLO, null), second)));
    venue.pass(0);
    assertThat(ana.timeline()).containsExactly(second.event());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPhoneWithAnOldOrEmptyDiskCarriesOnItsOwnChain(boolean wiped) {
    venue.air.hall(ana, ben, venue.member("cy"));
    Event first = ana.post("One");
    MemoryStore backup = wiped ? new MemoryStore() : ana.disk.copy();
    RoomEvent second = ana.post("Two");
    venue.awaitAgreement(ana, ben);
    venue.pass(60_000);

    ana.restartWith(backup);
    RoomEvent third = insist(ana);
    assertThat(third.sequence()).isEqualTo(second.sequence() + 1);
    venue.awaitAgreement(ana, ben);
    assertThat(ben.timeline()).containsExactly(first, second, third).isEqualTo(ana.timeline());
  }

  @Test
  void aWipedPhoneSaysThatItIsCatchingUpUntilItHasThoughItIsAloneOrRestarts() {
    Event mine = ana.post("Mine");
    venue.meet(ana, ben);

    ana.restartWith(new MemoryStore());
    venue.pass(300_000);
    assertThat(ana.replica().status().catchingUp()).isTrue();
    ana.restart();
    venue.pass(300_000);
    assertThat(ana.replica().status().catchingUp()).isTrue();

    venue.meet(ana, ben);
    assertThat(ana.timeline()).containsExactly(mine);
    ana.restart();
    venue.pass(10_000);
    assertThat(ana.replica().status().catchingUp()).isFalse();
  }

  /** A page shows her last message before the rest has come. Without one, it has to wait. */
  @ParameterizedTest(name = "with a page: {0}")
  @ValueSource(booleans = {false, true})
  void aWipedPhoneThatRestartsAloneWithPartOfItsHistoryDoesNotFork(boolean getsAPage) {
    RoomEvent last = ana.post("First");
    for (int i = 0; i < 300; i++) last = ana.post("Number " + i);
    venue.meet(ana, ben);

    ana.restartWith(new MemoryStore());
    Set<Peer> hall = venue.air.hall(ana, ben);
    if (!getsAPage)
      venue.air.jam(
          item -> item instanceof Item.Query query && query.question() instanceof Question.PageOf);
    venue.within(120_000, () -> ana.replica().status().eventsHeld() > 50);
    if (getsAPage) venue.within(10_000, () -> !ana.timeline().isEmpty());
    hall.clear();
    venue.air.jam(item -> false);
    assertThat(ana.held()).hasSizeLessThan(300);
    assertThat(ana.shows(last)).isEqualTo(getsAPage);
    ana.restart();
    venue.pass(20_000);
    assertThat(ana.ask(HELLO, null).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);

    venue.air.hall(ana, ben);
    assertThat(insist(ana).sequence()).isEqualTo(last.sequence() + 1);
  }

  @Test
  void aWipedPhoneIsNotWholeWhileAnEventWaitsThoughNotForEver() {
    Peer cy = venue.member("cy");
    venue.meet(cy, ben);
    cy.post("Never passed on");
    ben.publish(cy.post("Waits for it"));

    ana.restartWith(new MemoryStore());
    venue.air.hall(ana, ben);
    venue.pass(90_000);
    assertThat(ana.held()).isEqualTo(ben.held());
    assertThat(ana.replica().status().catchingUp()).isTrue();
    venue.pass(120_000);
    assertThat(ana.replica().status().catchingUp()).isFalse();
  }

  @Test
  void aPhoneRestoredAloneForksAndBothBranchesAreKept() {
    MemoryStore backup = ana.disk.copy();
    RoomEvent forgotten = ana.post("Forgotten");
    venue.meet(ana, ben);

    ana.restartWith(backup);
    RoomEvent fork = ana.post("Anew");
    assertThat(fork.sequence()).isEqualTo(forgotten.sequence());
    venue.meet(ana, ben);
    assertThat(ben.timeline()).containsExactly(forgotten, fork).isEqualTo(ana.timeline());
  }

  /** Tries again for as long as the only excuse is catching up. */
  private RoomEvent insist(Peer peer) {
    for (int second = 0; second < 120; second++) {
      Reply reply = peer.ask(HELLO, null);
      if (reply.refusals.isEmpty()) return reply.event();
      assertThat(reply.refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
      venue.pass(1_000);
    }
    throw new AssertionError(peer + " never caught up");
  }

  private List<Reply> askTwiceAtOnce() {
    List<Reply> replies = List.of(new Reply(), new Reply());
    ana.tell(replica -> replies.forEach(reply -> replica.submit(ana.request(HELLO, "t1"), reply)));
    return replies;
  }
}
