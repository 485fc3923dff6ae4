package harbor.node.store;

import static harbor.node.store.Delivery.LEFT_THIS_DEVICE;
import static harbor.node.store.Delivery.ONLY_ON_THIS_DEVICE;
import static harbor.node.store.Delivery.REACHED_HOME;
import static harbor.node.store.Samples.ANA;
import static harbor.node.store.Samples.ANAS_TABLET;
import static harbor.node.store.Samples.BEN;
import static harbor.node.store.Samples.HALL;
import static harbor.node.store.Samples.TWIN_HALL;
import static harbor.node.store.Samples.event;
import static harbor.node.store.Samples.id;
import static harbor.node.store.Samples.message;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.MessageOptions;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every {@link Store} must do. */
public abstract class StoreContract {
  private Store store;
  private EventStore events;

  /** Opens the same disk every time. */
  protected abstract Store open();

  @BeforeEach
  void start() {
    store = open();
    events = store.events();
  }

  @AfterEach
  void stop() {
    store.close();
  }

  @Test
  void anEventIsWeighedOnceAndNotIfItIsRolledBack() {
    Placed note = message(1);
    events.putWaiting(note.event(), 5);
    events.putWaiting(note.event(), 5);
    events.putPlaced(note);
    events.putPlaced(note);
    store.commit();
    events.putPlaced(message(2));
    store.rollback();

    assertThat(Ledger.weightIn(store)).isEqualTo(note.event().weight());
  }

  @Test
  void theOrderOfArrivalOutlastsARestartAndKnowsNoNumberOfOtherEvents() {
    assertThat(events.latestArrival()).isEqualTo(ArrivalOrder.START);
    events.putPlaced(message(3));
    store.commit();
    long first = events.latestArrival();
    events.putPlaced(message(4));
    long rolledBack = events.latestArrival();
    store.rollback();
    events.putPlaced(message(1));
    events.putPlaced(message(2));
    store.commit();
    stop();
    start();

    assertThat(events.hasArrival(first)).isTrue();
    assertThat(events.hasArrival(rolledBack)).isFalse();
    assertThat(events.arrivalOf(message(3).id())).isEqualTo(first);
    assertThat(events.arrivalOf(message(4).id())).isEqualTo(ArrivalOrder.START);
    assertThat(events.arrivedAfter(HALL, first, 9))
        .containsExactly(message(1).id(), message(2).id());
    assertThat(events.arrivedAfter(HALL, ArrivalOrder.START, 1)).containsExactly(message(3).id());
  }

  @Test
  void arrivalNumbersComeAndGoWithTheirEventsWhileTheStoreIsOpen() {
    List<Long> numbers = new ArrayList<>();
    for (int i = 1; i <= 6; i++) {
      events.putPlaced(message(i));
      numbers.add(events.latestArrival());
      assertThat(events.hasArrival(events.latestArrival() + 1)).isFalse();
      if (i == 3) store.rollback();
      else store.commit();
    }

    assertThat(numbers.stream().map(events::hasArrival))
        .containsExactly(true, true, false, true, true, true);
  }

  @Test
  void theEventsThatRelyOnABadgeAreEachVisitedOnce() {
    List<Event> expected = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      Placed each = Ledger.event(i);
      expected.add(each.event());
      if (i % 3 != 0) events.putWaiting(each.event(), i);
      if (i % 3 != 1) events.putPlaced(each);
    }
    store.commit();
    events.putPlaced(Ledger.event(30));
    store.rollback();

    List<Event> visited = new ArrayList<>();
    events.forEachCiting(Samples.id("previous").author(), visited::add);
    events.forEachCiting(Samples.ANA.user(), visited::add);

    assertThat(visited).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void anEventWaitsAndIsThenPlaced() {
    Placed note = message(1);
    events.putWaiting(note.event(), 5);
    events.putWaiting(note.event(), 5);

    assertThat(events.holds(note.id())).isTrue();
    assertThat(events.held(note.id())).isEqualTo(note.event());
    assertThat(events.heldWithHint(note.id().hint())).containsExactly(note.event());
    assertThat(events.waitingUnder(5, 99)).containsExactly(note.event());
    assertThat(events.waitingUnder(7, 99)).isEmpty();

    assertThat(events.moveWaiting(7, 8)).isFalse();
    assertThat(events.moveWaiting(5, -6)).isTrue();
    assertThat(events.waitingUnder(5, 99)).isEmpty();
    assertThat(events.waitingUnder(-6, 99)).containsExactly(note.event());
    events.putWaiting(note.event(), 7);
    events.putWaiting(message(2).event(), 8);
    assertThat(events.waitingUnder(-6, 99)).isEmpty();
    events.moveAllWaiting(0);
    assertThat(events.waitingUnder(0, 99)).hasSize(2);
    assertThat(events.waitingUnder(0, 1)).hasSize(1);
    assertThat(events.placed(note.id())).isNull();
    assertThat(events.placedWithHint(note.id().hint())).isEmpty();
    assertThat(events.pageAfter(HALL, null, 9)).isEmpty();

    events.putPlaced(note);
    events.putPlaced(note);
    events.putWaiting(note.event(), 5);

    assertThat(events.waitingUnder(5, 99)).isEmpty();
    assertThat(events.waitingUnder(-6, 99)).isEmpty();
    assertThat(events.placed(note.id())).isEqualTo(note);
    assertThat(events.placedWithHint(note.id().hint())).containsExactly(note);
    assertThat(events.heldWithHint(note.id().hint())).containsExactly(note.event());
  }

  @Test
  void everyHeldEventIsVisitedAndFoundByItsHint() {
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      Placed each = message(i);
      if (i % 3 == 0) events.putWaiting(each.event(), i);
      else events.putPlaced(each);
      expected.add(each.event().clock() + " " + each.id());
      assertThat(events.heldWithHint(each.id().hint())).containsExactly(each.event());
      assertThat(events.heldWithHint(each.id().hint() + 1)).isEmpty();
      assertThat(events.holds(lookalike(each.id()))).isFalse();
    }

    List<String> visited = new ArrayList<>();
    events.forEachHeld((clock, id) -> visited.add(clock + " " + id));
    assertThat(visited).containsExactlyInAnyOrderElementsOf(expected);

    List<String> loaded = new ArrayList<>();
    events.forEachEvent(event -> loaded.add(event.clock() + " " + event.id()));
    assertThat(loaded).containsExactlyInAnyOrderElementsOf(expected);

    List<Event> waiting = new ArrayList<>();
    events.forEachWaiting(waiting::add);
    events.forEachEvent(
        event -> assertThat(waiting.contains(event)).isEqualTo(events.placed(event.id()) == null));
  }

  @Test
  void pagesFollowTheOneOrderThroughTiesAndKeepRoomsApart() {
    List<Placed> hall = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      hall.add(put(message(i % 2 == 0 ? ANA : BEN, HALL, i * 7 % 5, "line " + i)));
      put(message(ANA, TWIN_HALL, i % 5, "elsewhere " + i));
    }
    hall.sort(Comparator.comparing(Placed::key));

    assertThat(readAll(key -> events.pageAfter(HALL, key, 7))).isEqualTo(hall);
    assertThat(readAll(key -> events.pageOfSender(HALL, ANA.user(), key, 7)))
        .isEqualTo(
            hall.stream().filter(each -> each.roomEvent().sender().equals(ANA.user())).toList());
    Collections.reverse(hall);
    assertThat(events.lastOfSender(HALL, ANA.user(), 7))
        .isEqualTo(
            hall.stream()
                .filter(each -> each.roomEvent().sender().equals(ANA.user()))
                .limit(7)
                .toList());
    assertThat(readAll(key -> events.pageBefore(HALL, key, 7))).isEqualTo(hall);
    assertThat(events.pageBefore(HALL, null, 7)).hasSize(7);
  }

  @Test
  void eachDeviceHasItsOwnLatestEvent() {
    Placed latest = put(message(ANA, HALL, 20, "second"));
    put(message(ANA, HALL, 10, "first"));
    Placed fromTablet = put(message(ANAS_TABLET, HALL, 30, "third"));
    put(message(ANA, TWIN_HALL, 40, "elsewhere"));

    assertThat(events.latestOf(HALL, ANA.id())).isEqualTo(latest);
    assertThat(events.latestOf(HALL, ANAS_TABLET.id())).isEqualTo(fromTablet);
    assertThat(events.latestOf(HALL, BEN.id())).isNull();
  }

  @Test
  void stateAndSubjectsAndLandmarksAreListed() {
    Body banOfBen = new Body.SetMembership(Kind.BAN, BEN.user(), null, Cut.KEEPS_NOTHING);
    Placed ban = put(event(ANA, HALL, 30, null, banOfBen));
    Placed join = put(event(BEN, HALL, 10, null, new Body.Join(null)));
    Placed otherJoin = put(event(BEN, TWIN_HALL, 13, null, new Body.Join(null)));
    Placed topic = put(event(ANA, HALL, 20, null, new Body.Setting("topic", "Boats")));
    put(message(BEN, HALL, 15, "hello"));
    Placed creation = put(Samples.creation(ANA, 1));
    Placed enrolment = put(Samples.enrolment(BEN));
    Placed revocation = put(Samples.revocation(BEN.user()));

    assertThat(events.stateEvents(HALL)).containsExactly(join, topic, ban);
    assertThat(events.about(BEN.user()))
        .containsExactlyInAnyOrder(enrolment, revocation, join, otherJoin, ban);
    assertThat(events.creations()).containsExactly(creation);
    assertThat(events.revocations()).containsExactly(revocation);
    assertThat(events.pageAfter(EventId.VENUE, null, 9)).containsExactly(enrolment, revocation);
    assertThat(events.pageOfSender(EventId.VENUE, BEN.user(), null, 9)).isEmpty();
  }

  @Test
  void findsTheRevocationsThatWait() {
    Event waiting = Samples.revocation(ANA.user()).event();
    events.putWaiting(waiting, 7);
    events.putWaiting(message(BEN, HALL, 15, "hello").event(), 7);
    put(Samples.revocation(BEN.user()));

    assertThat(events.waitingRevocations()).extracting(Event::id).containsExactly(waiting.id());
  }

  @Test
  void annotationsLeaveOutRepliesAndLookalikeTargets() {
    EventId target = put(message(1)).id();
    Placed redaction = put(event(ANA, HALL, 9, target, new Body.Redaction()));
    Placed edit = put(event(ANA, HALL, 5, target, new Body.Edit("better")));
    put(event(BEN, HALL, 6, target, new Body.Message("a reply")));
    put(event(BEN, HALL, 7, lookalike(target), new Body.Reaction("+1")));

    assertThat(events.pageOfRelated(Relation.AMENDMENT, target, null, 9))
        .containsExactly(edit, redaction);
    assertThat(events.pageOfRelated(Relation.AMENDMENT, target, null, 1)).containsExactly(edit);
    assertThat(events.pageOfRelated(Relation.AMENDMENT, target, edit.key(), 1))
        .containsExactly(redaction);
    assertThat(events.pageOfRelated(Relation.REACTION, target, null, 9)).isEmpty();
  }

  @Test
  void repliesInThreadsAreFoundByTheirRoom() {
    EventId root = put(message(1)).id();
    MessageOptions inThread = new MessageOptions(MessageOptions.Type.TEXT, root, List.of(), false);
    Placed reply = put(event(BEN, HALL, 5, root, new Body.Message("in it", inThread)));
    put(event(BEN, HALL, 6, root, new Body.Message("beside it")));
    put(event(BEN, HALL, 7, HALL, new Body.Reaction("+1")));

    assertThat(events.pageOfRelated(Relation.THREAD_REPLY, HALL, null, 9)).containsExactly(reply);
    assertThat(events.pageOfRelated(Relation.REACTION, root, null, 9)).isEmpty();
  }

  @Test
  void ownEventsKeepTheOrderInWhichTheyWereMade() {
    OwnEvent third = new OwnEvent(id("a"), null, ONLY_ON_THIS_DEVICE);
    store.putOwn(new OwnEvent(id("c"), "t1", ONLY_ON_THIS_DEVICE));
    store.putOwn(new OwnEvent(id("b"), "t2", ONLY_ON_THIS_DEVICE));
    store.putOwn(third);
    OwnEvent first = new OwnEvent(id("c"), "t1", LEFT_THIS_DEVICE);
    OwnEvent second = new OwnEvent(id("b"), "t2", REACHED_HOME);
    store.putOwn(second);
    store.putOwn(first);

    assertThat(store.ownUnderway()).containsExactly(first, third);
    assertThat(store.own(id("b"))).isEqualTo(second);
    assertThat(store.ownByTransaction("t2")).isEqualTo(second);
    assertThat(store.own(id("d"))).isNull();
    assertThat(store.ownByTransaction("t3")).isNull();
  }

  @Test
  void notesAreReplacedAndRemoved() {
    store.putNote("kept", "one");
    store.putNote("kept", "zwei, 三");
    store.putNote("empty", "");
    store.putNote("gone", "soon");
    store.putNote("gone", null);

    assertThat(store.note("kept")).isEqualTo("zwei, 三");
    assertThat(store.note("empty")).isEmpty();
    assertThat(store.note("gone")).isNull();
  }

  @Test
  void anyTextThatAClientCanSendComesBackAsItWas() {
    String odd = "a\0b\1a\1b\1\0 ' ? ; \\ \uD83D\uDE00";
    OwnEvent own = new OwnEvent(message(1).id(), odd, Delivery.ONLY_ON_THIS_DEVICE);
    store.putNote(odd, odd);
    store.putOwn(own);
    store.commit();

    assertThat(store.note(odd)).isEqualTo(odd);
    assertThat(store.ownByTransaction(odd)).isEqualTo(own);
    assertThat(store.note("a")).isNull();
  }

  @Test
  void aRollbackReturnsToTheLastCommit() {
    commitOneGroupAndWriteAnother();
    store.rollback();
    store.rollback();
    store.commit();
    assertOnlyTheFirstGroupIsHeld();
  }

  @Test
  void aRestartKeepsExactlyWhatWasCommitted() {
    commitOneGroupAndWriteAnother();
    stop();
    start();
    assertOnlyTheFirstGroupIsHeld();
  }

  private void commitOneGroupAndWriteAnother() {
    put(message(1));
    events.putWaiting(message(2).event(), 8);
    store.putOwn(new OwnEvent(id("a"), "t1", ONLY_ON_THIS_DEVICE));
    store.putNote("key", "old");
    store.commit();
    put(message(2));
    put(message(3));
    store.putOwn(new OwnEvent(id("a"), "t1", REACHED_HOME));
    store.putOwn(new OwnEvent(id("b"), "t2", ONLY_ON_THIS_DEVICE));
    store.putNote("key", null);
    store.putNote("other", "new");
  }

  private void assertOnlyTheFirstGroupIsHeld() {
    assertThat(events.pageAfter(HALL, null, 9)).containsExactly(message(1));
    assertThat(events.waitingUnder(8, 99)).containsExactly(message(2).event());
    assertThat(events.holds(message(3).id())).isFalse();
    assertThat(store.ownUnderway())
        .containsExactly(new OwnEvent(id("a"), "t1", ONLY_ON_THIS_DEVICE));
    assertThat(store.ownByTransaction("t2")).isNull();
    assertThat(store.note("key")).isEqualTo("old");
    assertThat(store.note("other")).isNull();
  }

  private Placed put(Placed placed) {
    events.putPlaced(placed);
    return placed;
  }

  private static EventId lookalike(EventId id) {
    return new EventId(id.high(), id.middle(), id.low() + 1);
  }

  private static List<Placed> readAll(Function<@Nullable OrderKey, List<Placed>> pages) {
    List<Placed> all = new ArrayList<>();
    List<Placed> page = pages.apply(null);
    for (; !page.isEmpty(); page = pages.apply(all.get(all.size() - 1).key())) all.addAll(page);
    return all;
  }
}
