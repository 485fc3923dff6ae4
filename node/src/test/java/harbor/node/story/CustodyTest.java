package harbor.node.story;

import static harbor.node.store.Delivery.LEFT_THIS_DEVICE;
import static harbor.node.store.Delivery.ONLY_ON_THIS_DEVICE;
import static harbor.node.store.Delivery.REACHED_HOME;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Listener;
import harbor.node.signing.Upload;
import harbor.node.store.Delivery;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CustodyTest {
  private final Conference venue = new Conference(7);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");
  private final Peer cy = venue.member("cy");

  @Test
  void aMessageOutlivesItsSenderOnceItHasLeftTheDevice() {
    Event note = ana.post("Keynote moved to Hall B");
    venue.pass(60_000);
    assertThat(ana.deliveryOf(note)).isEqualTo(ONLY_ON_THIS_DEVICE);

    venue.air.hall(ana, ben);
    venue.within(120_000, () -> ana.deliveryOf(note) == LEFT_THIS_DEVICE);
    ana.switchOff();
    ben.restart();
    venue.meet(ben, cy);
    assertThat(cy.timeline()).containsExactly(note);
  }

  @Test
  void eachStateSurvivesARestartAndTheHomeServersWordIsCarriedBack() {
    Peer home = venue.home();
    Event note = ana.post("Lunch is served");
    ana.restart();
    assertThat(ana.deliveryOf(note)).isEqualTo(ONLY_ON_THIS_DEVICE);

    venue.meet(ana, ben);
    ana.restart();
    assertThat(ana.deliveryOf(note)).isEqualTo(LEFT_THIS_DEVICE);

    venue.internet.connect(ben);
    venue.within(30_000, () -> home.shows(note));
    home.restart();
    venue.pass(120_000);
    assertThat(ana.deliveryOf(note)).isEqualTo(LEFT_THIS_DEVICE);

    venue.meet(ana, ben);
    ana.restart();
    assertThat(ana.deliveryOf(note)).isEqualTo(REACHED_HOME);
  }

  @Test
  void aFullNodeSaysThatAMessageHasLeftOnceItHas() {
    Event note = leavesAFullNode();

    assertThat(ana.deliveryOf(note)).isEqualTo(LEFT_THIS_DEVICE);
  }

  @Test
  void aFullNodesStateDoesNotGoBackAtARestartAndMovesOnOnceThereIsRoom() {
    Event note = leavesAFullNode();
    Delivery shown = ana.deliveryOf(note);
    ana.restart();
    assertThat(ana.deliveryOf(note)).isEqualTo(shown);

    ana.disk.setFull(false);
    venue.pass(5_000);
    ana.loseOrderMarks();
    ana.restart();
    assertThat(ana.deliveryOf(note)).isEqualTo(LEFT_THIS_DEVICE);
  }

  @Test
  void whatLeftAFullNodeSaysNothingOfItsLaterMessages() {
    leavesAFullNode();
    ben.switchOff();
    ana.disk.setFull(false);
    venue.pass(5_000);
    Event later = ana.post("In the first one's place among the unsent");

    ana.restart();

    assertThat(ana.deliveryOf(later)).isEqualTo(ONLY_ON_THIS_DEVICE);
  }

  private Event leavesAFullNode() {
    // She needs his enrolment to check his receipt.
    venue.meet(ana, ben);
    Event note = ana.post("Said with the last of the room");
    ana.disk.setFull(true);
    ana.ask(new Action.Post("Refused", null), null);
    venue.air.hall(ana, ben);
    venue.within(180_000, () -> ben.shows(note));
    venue.pass(120_000);
    return note;
  }

  @Test
  void listenersHearOfEachStepOnceAndInOrder() {
    List<String> heard = new ArrayList<>();
    Event note = ana.post("One step at a time");
    ana.replica()
        .listen(
            new Listener() {
              @Override
              public void delivered(EventId id, Delivery delivery) {
                if (id.equals(note.id())) heard.add(delivery.name());
              }
            });
    venue.air.hall(ana, ben);
    venue.pass(120_000);
    venue.home();
    venue.internet.connect(ben);
    venue.pass(180_000);
    assertThat(heard).containsExactly("LEFT_THIS_DEVICE", "REACHED_HOME");
  }

  @Test
  void aCopyWithoutItsPredecessorEarnsNoReceipt() {
    Event first = ana.post("First");
    venue.air.jam(item -> Air.reveals(item, first));
    venue.pass(5_000); // What is already in the air cannot be jammed.
    Event second = ana.post("Second");
    venue.air.hall(ana, ben);
    venue.pass(180_000);
    assertThat(ben.held()).contains(second.id()).doesNotContain(first.id());
    assertThat(ana.deliveryOf(second)).isEqualTo(ONLY_ON_THIS_DEVICE);

    venue.air.jam(item -> false);
    venue.within(120_000, () -> ana.deliveryOf(second) == LEFT_THIS_DEVICE);
    assertThat(ben.timeline()).containsExactly(first, second);
  }

  @Test
  void anUploadHasNotReachedHomeWhileItWaitsThereForItsNeeds() {
    Peer home = venue.home();
    venue.meet(ana, home);
    venue.air.hall(ana);
    Event first = ana.post("First");
    venue.air.jam(item -> Air.reveals(item, first));
    venue.pass(5_000);
    RoomEvent second = ana.post("Second");
    home.tell(each -> each.upload(new Upload(second, "t", List.of(), new CompletableFuture<>())));
    venue.air.hall(ana, home);
    venue.pass(180_000);
    assertThat(home.shows(second)).isFalse();
    assertThat(home.deliveryOf(second)).isEqualTo(ONLY_ON_THIS_DEVICE);

    venue.air.jam(item -> false);
    venue.within(120_000, () -> home.shows(second));
    venue.within(10_000, () -> home.deliveryOf(second) == REACHED_HOME);
  }

  @ParameterizedTest
  @ValueSource(strings = {"upload", "import", "adoption"})
  void theHomeServerSignsForAMessageHoweverItCameThere(String way) {
    Peer home = venue.home();
    venue.meet(ana, ben, home);
    RoomEvent note = ana.post("Hello");
    venue.meet(ana, ben);
    assertThat(ana.deliveryOf(note)).isEqualTo(LEFT_THIS_DEVICE);

    switch (way) {
      case "upload" ->
          home.tell(
              each -> each.upload(new Upload(note, "t", List.of(), new CompletableFuture<>())));
      case "import" -> home.publish(note);
      default -> home.tell(each -> each.adopt(note, refusal -> assertThat(refusal).isNull()));
    }
    venue.meet(ben, home);
    venue.meet(ana, ben);

    assertThat(ana.deliveryOf(note)).isEqualTo(REACHED_HOME);
  }

  @Test
  void aMessageThatABrowserHasCarriedIsNotSaidToBeOnlyOnItsNewHost() {
    Peer host = venue.gateway("gateway");
    venue.meet(ana, ben, host);
    Event note = ana.post("Hello");
    venue.meet(ana, ben);

    host.tell(each -> each.adopt(note, refusal -> assertThat(refusal).isNull()));

    var told = host.replica().own(note.id());
    assertThat(told == null ? null : told.delivery()).isNotEqualTo(ONLY_ON_THIS_DEVICE);
  }

  @Test
  void aGatewayWithNoLineLearnsThatAMessageWhichCameInElsewhereIsAtHome() {
    venue.home();
    Peer host = venue.gateway("gateway");
    venue.internet.connect(ana);
    venue.internet.connect(ben);
    venue.air.hall(ben, host);
    RoomEvent note = ana.post("Hello");
    venue.within(120_000, () -> host.shows(note));

    venue.within(300_000, () -> upload(note, host) == REACHED_HOME);
  }

  private static Delivery upload(RoomEvent event, Peer host) {
    Upload upload = new Upload(event, "t", List.of(), new CompletableFuture<>());
    host.tell(each -> each.upload(upload));
    return upload.outcome().join().delivery();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMessageThatCameInTheVenuesFileHasNotLeftUntilANodeSaysSo(boolean isSalvaged) {
    Peer host = venue.gateway("gateway");
    venue.meet(ana, ben, host);
    RoomEvent note = ana.post("Hello");
    host.tell(each -> each.importEvent(note, refusal -> assertThat(refusal).isNull()));

    Upload upload = new Upload(note, "t 1", List.of(), new CompletableFuture<>());
    if (isSalvaged) host.tell(each -> each.restoreUnsent(note, refusal -> {}));
    host.tell(each -> each.upload(upload));

    assertThat(upload.outcome().join().delivery()).isEqualTo(ONLY_ON_THIS_DEVICE);
    venue.meet(ben, host);
    assertThat(host.deliveryOf(note)).isEqualTo(LEFT_THIS_DEVICE);
  }

  @Test
  void aCommitThatFailsEarnsNoReceipt() {
    venue.air.hall(ana, ben);
    venue.awaitAgreement(ana, ben);
    ben.disk.setFull(true);
    Event note = ana.post("Is there room?");
    venue.pass(120_000);
    assertThat(ben.replica().status().storageFull()).isTrue();
    assertThat(ana.deliveryOf(note)).isEqualTo(ONLY_ON_THIS_DEVICE);

    ben.disk.setFull(false);
    venue.within(120_000, () -> ana.deliveryOf(note) == LEFT_THIS_DEVICE);
    assertThat(ben.timeline()).containsExactly(note);
  }

  @Test
  void aMessageMadeOnTheHomeServerIsDoneOnceASecondNodeHoldsIt() {
    Peer home = venue.home();
    home.act(new Action.Join());
    Event note = home.post("Welcome");
    assertThat(home.deliveryOf(note)).isEqualTo(ONLY_ON_THIS_DEVICE);

    venue.internet.connect(ben);
    venue.pass(60_000);
    assertThat(home.deliveryOf(note)).isEqualTo(REACHED_HOME);
    assertThat(home.disk.ownUnderway()).isEmpty();
  }

  @Test
  void aReceiptCoversWhatABackupKnewOfAcrossWhatItDidNot() {
    Event inBackup = ana.post("Before the backup");
    MemoryStore backup = ana.disk.copy();
    ana.post("After the backup");
    venue.meet(ana, ben);
    ana.restartWith(backup);
    venue.meet(ana, ben);
    Event latest = ana.post("After the restore");
    venue.meet(ana, ben);

    venue.home();
    venue.internet.connect(ben);
    venue.pass(120_000);
    venue.meet(ana, ben);
    assertThat(ana.deliveryOf(latest)).isEqualTo(REACHED_HOME);
    assertThat(ana.deliveryOf(inBackup)).isEqualTo(REACHED_HOME);
  }
}
