package harbor.node.store;

import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every kind of read that a store answers, in a form that equal stores answer equally. */
final class Questions {
  static final List<Integer> WAITING_KEYS = List.of(0, 3, 42);
  private static final int PAGES_FROM_KEYS_MAX = 12;

  private final List<Function<Store, Object>> all = new ArrayList<>();

  private Questions() {}

  /**
   * @param names of notes and of transactions
   */
  static List<Function<Store, Object>> about(List<Placed> events, List<String> names) {
    Questions questions = new Questions();
    questions.askOfAll();
    questions.askOfEach(events);
    questions.askOfRooms(events);
    questions.forEach(names, Store::note);
    questions.forEach(names, Store::ownByTransaction);
    return questions.all;
  }

  private void askOfAll() {
    all.add(Store::ownUnderway);
    all.add(store -> sorted(store.events().creations()));
    all.add(store -> sorted(store.events().revocations()));
    all.add(store -> store.events().waitingRevocations());
    all.add(store -> store.events().latestArrival());
    all.add(store -> ids(each -> store.events().forEachHeld((clock, id) -> each.accept(id))));
    all.add(store -> ids(each -> store.events().forEachEvent(one -> each.accept(one.id()))));
    all.add(store -> ids(each -> store.events().forEachWaiting(one -> each.accept(one.id()))));
    all.add(
        store -> {
          Map<UserId, Long> weights = new HashMap<>();
          store.events().weigh((author, weight) -> weights.merge(author, weight, Long::sum));
          return weights;
        });
    forEach(WAITING_KEYS, (store, key) -> Set.copyOf(store.events().waitingUnder(key, 99_999)));
  }

  private void askOfEach(List<Placed> events) {
    List<EventId> ids = events.stream().map(Placed::id).toList();
    forEach(ids, Store::own);
    forEach(ids, (store, id) -> store.events().holds(id));
    forEach(ids, (store, id) -> store.events().placed(id));
    forEach(ids, (store, id) -> Set.copyOf(store.events().heldWithHint(id.hint())));
    forEach(ids, (store, id) -> store.events().arrivalOf(id));
    forEach(ids, (store, id) -> store.events().hasArrival(store.events().arrivalOf(id)));
    forEach(ids, (store, id) -> store.events().hasArrival(store.events().arrivalOf(id) + 1));
    List<UserId> users =
        Stream.concat(ids.stream(), Stream.of(Samples.id("previous")))
            .map(EventId::author)
            .distinct()
            .toList();
    forEach(users, (store, user) -> sorted(store.events().about(user)));
    forEach(users, (store, user) -> store.events().enrolmentsOf(user));
    forEach(
        users,
        (store, user) ->
            ids(each -> store.events().forEachCiting(user, one -> each.accept(one.id()))));
    List<EventId> targets =
        events.stream().map(Placed::target).filter(Objects::nonNull).distinct().toList();
    for (Relation relation : Relation.values())
      forEach(targets, (store, id) -> store.events().pageOfRelated(relation, id, null, 5));
  }

  private void askOfRooms(List<Placed> events) {
    List<EventId> rooms = events.stream().map(Placed::room).distinct().toList();
    forEach(rooms, (store, room) -> store.events().stateEvents(room));
    forEach(rooms, (store, room) -> store.events().pageAfter(room, null, Integer.MAX_VALUE));
    forEach(rooms, (store, room) -> store.events().arrivedAfter(room, 0, Integer.MAX_VALUE));
    for (Device device : List.of(Samples.ANA, Samples.ANAS_TABLET, Samples.BEN)) {
      forEach(rooms, (store, room) -> store.events().latestOf(room, device.id()));
      forEach(rooms, (store, room) -> store.events().lastOfSender(room, device.user(), 99_999));
    }
    List<Placed> some = events.subList(0, Math.min(events.size(), PAGES_FROM_KEYS_MAX));
    for (int limit : new int[] {1, 3}) {
      forEach(some, (store, at) -> store.events().pageAfter(at.room(), at.key(), limit));
      forEach(some, (store, at) -> store.events().pageBefore(at.room(), at.key(), limit));
      forEach(
          some,
          (store, at) -> store.events().pageOfSender(at.room(), at.id().author(), at.key(), limit));
      forEach(
          some,
          (store, at) ->
              store.events().arrivedAfter(at.room(), store.events().arrivalOf(at.id()), limit));
    }
  }

  private <T> void forEach(List<T> subjects, BiFunction<Store, T, @Nullable Object> question) {
    all.add(
        store ->
            subjects.stream()
                .map(each -> Optional.ofNullable(question.apply(store, each)))
                .toList());
  }

  private static List<EventId> ids(Consumer<Consumer<EventId>> visit) {
    List<EventId> ids = new ArrayList<>();
    visit.accept(ids::add);
    Collections.sort(ids);
    return ids;
  }

  private static List<Placed> sorted(List<Placed> events) {
    return events.stream().sorted(Comparator.comparing(Placed::key)).toList();
  }
}
