package harbor.node.store;

import static harbor.node.store.Samples.ANA;
import static harbor.node.store.Samples.ANAS_TABLET;
import static harbor.node.store.Samples.BEN;
import static harbor.node.store.Samples.HALL;
import static harbor.node.store.Samples.TWIN_HALL;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After any writes, commits, rollbacks and restarts, SQLite answers as the store in memory does.
 */
class StoreModelTest {
  private static final int STEPS = 6_000;
  private static final List<Placed> EVENTS = events();
  private static final List<String> NAMES = IntStream.range(0, 400).mapToObj(i -> "n" + i).toList();
  private static final List<Function<Store, Object>> QUESTIONS = Questions.about(EVENTS, NAMES);

  @TempDir Path folder;
  private final MemoryStore model = new MemoryStore();
  private Store store;

  @BeforeEach
  void open() {
    store = Sqlite.open(folder.resolve("store.db"), Sqlite.NO_QUOTA);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void itAnswersAsTheModelDoes(int seed) {
    Random random = new Random(seed);
    // Some runs commit often, and others write more in a group than is kept back in memory.
    int groupSteps = seed % 2 == 0 ? 8 : 1_500;
    for (int step = 1; step <= STEPS; step++) {
      onBoth(randomWrite(random));
      if (random.nextInt(groupSteps) == 0) onBoth(Store::commit);
      if (random.nextInt(STEPS / 3) == 0) onBoth(Store::rollback);
      if (random.nextInt(STEPS / 3) == 0) restart();
      if (step % 500 == 0) assertAgreement();
    }
    onBoth(Store::commit);
    restart();
    assertAgreement();
    store.verify();
  }

  @Test
  void soItDoesWhenMoreBlocksChangeThanMayLackASummary() {
    List<Placed> many =
        new ArrayList<>(IntStream.range(0, 12_000).mapToObj(Ledger::event).toList());
    for (Placed each : many) onBoth(both -> both.events().putWaiting(each.event(), 3));
    Collections.shuffle(many, new Random(1));
    for (Placed each : many.subList(0, 3_000)) onBoth(both -> both.events().putPlaced(each));
    onBoth(both -> both.events().moveAllWaiting(0));
    onBoth(Store::commit);
    restart();
    assertAgreement();
    store.verify();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soItDoesWhileEventsAreEvictedAndComeBack(int seed) {
    Random random = new Random(seed);
    for (int step = 1; step <= STEPS; step++) {
      onBoth(randomWrite(random));
      if (step == STEPS / 3) {
        store.commit();
        model.freeze();
      }
      if (step % 500 != 0) continue;
      onBoth(Store::commit);
      List<EventId> some =
          EVENTS.stream().map(Placed::id).filter(id -> random.nextInt(3) == 0).toList();
      onBoth(both -> both.events().remove(some));
      assertAgreement();
      if (random.nextBoolean()) continue;
      onBoth(Store::rollback);
      assertAgreement();
    }
    onBoth(Store::commit);
    store.verify();
  }

  private Consumer<Store> randomWrite(Random random) {
    int number = random.nextInt(EVENTS.size());
    Placed placed = EVENTS.get(number);
    String name = NAMES.get(number % NAMES.size());
    int key = Questions.WAITING_KEYS.get(random.nextInt(3));
    int otherKey = Questions.WAITING_KEYS.get((Questions.WAITING_KEYS.indexOf(key) + 1) % 3);
    OwnEvent own =
        new OwnEvent(
            placed.id(),
            number < NAMES.size() ? name : null,
            Delivery.values()[random.nextInt(Delivery.values().length)]);
    String value = random.nextInt(4) == 0 ? null : "v".repeat(random.nextInt(900));
    int draw = random.nextInt(100);
    if (draw < 30 && model.events().placed(placed.id()) == null)
      return each -> each.events().putPlaced(placed);
    if (draw < 65) return each -> each.events().putWaiting(placed.event(), key);
    if (draw < 80) return each -> each.putOwn(own);
    if (draw < 99) return each -> each.putNote(name, value);
    return each -> each.events().moveWaiting(key, otherKey);
  }

  private void onBoth(Consumer<Store> action) {
    action.accept(model);
    action.accept(store);
  }

  private void restart() {
    model.rollback();
    close();
    open();
  }

  private void assertAgreement() {
    for (int i = 0; i < QUESTIONS.size(); i++) {
      Function<Store, Object> question = QUESTIONS.get(i);
      assertThat(question.apply(store)).as("question %d", i).isEqualTo(question.apply(model));
    }
  }

  private static List<Placed> events() {
    List<Placed> events = pairsWithOneTimeAndOneHint();
    List<Device> devices = List.of(ANA, ANAS_TABLET, BEN);
    for (Device each : devices) {
      events.add(Samples.enrolment(each));
      events.add(Samples.creation(each, 1));
    }
    events.add(Samples.revocation(BEN.user()));
    Random random = new Random(0);
    for (int i = 0; i < 1_500; i++) {
      Body body =
          switch (random.nextInt(6)) {
            case 0 -> new Body.Reaction("r" + i);
            case 1 -> new Body.Edit("e" + i);
            case 2 -> new Body.Setting("topic", "t" + i);
            default -> new Body.Message(i + "m".repeat(random.nextInt(50) == 0 ? 3_000 : 9));
          };
      boolean hasTarget = body.kind() == Kind.REACTION || body.kind() == Kind.EDIT;
      EventId target = hasTarget ? events.get(random.nextInt(20)).id() : null;
      EventId room = random.nextInt(4) == 0 ? TWIN_HALL : HALL;
      events.add(Samples.event(devices.get(i % 3), room, random.nextInt(300), target, body));
    }
    return events;
  }

  /** The index cannot order these. Each pair has an event before it and one after it. */
  private static List<Placed> pairsWithOneTimeAndOneHint() {
    List<Placed> found = new ArrayList<>();
    Map<Integer, Integer> byHint = new HashMap<>();
    for (int number = 20_000; found.size() < 8; number++) {
      Integer twin = byHint.put(Ledger.event(number).id().hint(), number);
      if (twin == null) continue;
      long time = 1_000L + found.size();
      found.addAll(List.of(at(time, number), at(time, twin)));
      found.addAll(List.of(at(time - 1, -number), at(time + 1, -twin)));
    }
    return found;
  }

  private static Placed at(long time, int number) {
    return new Placed(Ledger.event(number).event(), HALL, time, null, null, HALL, null);
  }
}
