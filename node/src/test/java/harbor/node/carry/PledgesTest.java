package harbor.node.carry;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Erasures;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.Role;
import harbor.sync.custody.ReceiptSigner;
import harbor.sync.frame.Item;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which a receipt could come to stand for less than it promised. */
class PledgesTest {
  private final Crowd crowd = new Crowd(1);
  private final EventId room = crowd.room();
  private final EventId elsewhere = crowd.room();
  private final Device ana = crowd.enrol(Role.ATTENDEE);
  private final Carrier carrier;

  PledgesTest(@TempDir Path folder) {
    carrier = new Carrier(crowd, folder, new CarryingSpace(60_000), false);
  }

  @AfterEach
  void close() {
    carrier.close();
  }

  @ParameterizedTest(name = "{0} events later, written at once: {1}")
  @CsvSource({"0, false", "3, false", "40, true"})
  void aPledgeOutlastsAPowerCutStraightAfterItsReceipt(int later, boolean isWritten) {
    Event post = crowd.post(ana, room, 80, null);
    chatter(later);

    carrier.claim(ana, post);
    carrier.pass(2_000);
    assertThat(carrier.receipted).contains(post.id());
    assertThat(carrier.storedPledges().contains(post.id())).isEqualTo(isWritten);
    carrier.restart();
    chatter(400);

    assertThat(heir().placed(post.id())).isNotNull();
  }

  @Test
  void aReceiptForAnEnrolmentKeepsItToo() {
    carrier.listen();
    receiptFor(ana.enrolment());

    chatter(400);

    assertThat(heir().placed(ana.enrolment().id())).isNotNull();
  }

  @ParameterizedTest(name = "the deletion waits: {0}")
  @ValueSource(booleans = {false, true})
  void aStubBeforeAPledgedMessageKeepsTheDeletionWithoutWhichNobodyWouldTakeIt(boolean waits) {
    crowd.post(ana, room, 80, null);
    carrier.listen();
    Event regretted = crowd.post(ana, room, 80, null);
    Event post = crowd.post(ana, room, 80, null);
    carrier.miss();
    for (int i = 0; i < 10; i++) crowd.post(ana, room, 1_000, null);
    if (waits) carrier.miss();
    crowd.act(ana, room, new Action.Redact(regretted.id(), ""));
    carrier.listen();
    carrier.hear(List.of(regretted.stub(), post));
    receiptFor(post);
    assertThat(carrier.store().events().held(regretted.id())).matches(Event::isStub);
    // Each has less waiting than Ana, so together they take the room for such events.
    for (Device other : crowd.attendees(20)) {
      crowd.post(other, elsewhere, 1, null);
      carrier.miss();
      carrier.hear(List.of(other.enrolment(), crowd.post(other, elsewhere, 1, null)));
    }

    chatter(400);

    assertThat(heir().placed(post.id())).isNotNull();
  }

  @Test
  void aReceiptCoversALinkThatCameAfterItsMessageWasPlaced() {
    crowd.post(ana, room, 80, null);
    carrier.listen();
    Event first = crowd.post(ana, room, 80, null);
    carrier.miss();
    Event second = crowd.post(ana, room, 80, null);
    crowd.act(crowd.gateway, room, new Action.Keep(List.of(second.id()), List.of()));
    carrier.listen();
    assertThat(carrier.store().events().placed(second.id())).isNotNull();
    carrier.hear(List.of(first));
    receiptFor(second);

    chatter(400);

    assertThat(heir().placed(first.id())).isNotNull();
  }

  @Test
  void aServerThatSignsForAMessageWithoutItsLinkEndsNoPledgeForThatLink() {
    Event first = crowd.post(ana, room, 80, null);
    Event second = crowd.post(ana, room, 80, null);
    carrier.listen();
    receiptFor(first);
    receiptFor(second);

    for (int replay = 0; replay < 3; replay++)
      carrier.hearReceipts(crowd.gateway, List.of(ReceiptSigner.withoutItsChain(second.id())));
    chatter(400);
    assertThat(heir().placed(first.id())).isNotNull();

    carrier.hearReceipts(crowd.gateway, List.of(first.id()));
    chatter(400);
    assertThat(carrier.held()).doesNotContain(first.id(), second.id());
  }

  @ParameterizedTest(name = "after {0} other posts")
  @ValueSource(ints = {0, 400})
  void aDepositStaysWithoutItsPastUntilAServerHasSignedForIt(int earlier) {
    chatter(earlier);
    crowd.post(ana, room, 80, null);
    List<Event> posts = new ArrayList<>();
    for (int i = 0; i < 10; i++) posts.add(crowd.post(ana, room, 1_000, null));
    List<EventId> ids = posts.stream().map(Event::id).toList();
    carrier.miss();
    carrier.hear(List.of(ana.enrolment()));
    carrier.hear(posts);

    carrier.hear(
        ana, new Item.Deposit(carrier.device.id(), ids.stream().map(EventId::high).toList()));
    carrier.hear(posts);
    carrier.pass(2_000);
    assertThat(carrier.said).hasAtLeastOneElementOfType(Item.DepositReceipt.class);
    carrier.restart();
    chatter(400);
    assertThat(carrier.held()).containsAll(ids).contains(ana.enrolment().id());

    carrier.hearReceipts(crowd.gateway, ids);
    chatter(400);
    assertThat(carrier.storedPledges()).doesNotContainAnyElementsOf(ids);
  }

  private void receiptFor(Event event) {
    carrier.claim(ana, event);
    carrier.pass(2_000);
    assertThat(carrier.receipted).contains(event.id());
  }

  /** A liar keeps saying that all is delivered, so nothing stays merely as cargo. */
  private void chatter(int posts) {
    carrier.listen();
    Device talker = ana;
    for (int i = 0; i < posts; i++) {
      if (i % 5 == 0) talker = crowd.enrol(Role.ATTENDEE);
      crowd.post(talker, elsewhere, 60, null);
      carrier.listen();
      if (i % 50 != 49) continue;
      for (EventId id : carrier.held())
        carrier.hear(talker, new Item.Delivered(List.of(id.hint())));
    }
    carrier.pass(1_000);
  }

  /** A node that has nothing but what it can get from the carrier, which has evicted. */
  private History heir() {
    List<Event> held = new ArrayList<>();
    carrier.store().events().forEachEvent(held::add);
    assertThat(held).hasSizeLessThan(crowd.events.size() / 2);
    History history =
        new History(ana.venue(), new MemoryEventStore(), Crowd.TRUSTING, new History.Observer() {});
    Erasures.ordersFirst(held).forEach(history::add);
    return history;
  }
}
