package harbor.lab.bench;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.bench.Conference.Session;
import harbor.lab.time.Micros;
import harbor.node.partial.Gap;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.sync.link.Link;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fifth of {@code harbor bench newcomer}, and what else may happen to a phone far behind. */
class NewcomerTest {
  private static final NewcomerBenchmark BENCHMARK = new NewcomerBenchmark(600, 40_000);
  private static final Past PAST = BENCHMARK.past;

  @ParameterizedTest
  @EnumSource
  void itsRoomsComeAtNearlyTheLinksRate(Link.Mode mode) {
    NewcomerBenchmark.CatchUp whole = BENCHMARK.catchUp(mode, 1);

    assertThat(whole.linkTimes()).isBetween(0.8, 1.5);
    assertThat(whole.seemedWhole()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "UNICAST, 1, 0, 12",
    "UNICAST, 4, 0, 20",
    "BROADCAST, 1, 0, 12",
    "BROADCAST, 4, 0, 20",
    "UNICAST, 1, 2, 20",
    "BROADCAST, 1, 2, 20"
  })
  void nineOfTenShowTheNewestTalkInSeconds(Link.Mode mode, int rooms, int strangers, double limit) {
    double[] seconds =
        NewcomerBenchmark.sorted(10, seed -> BENCHMARK.open(rooms, strangers, mode, seed));

    assertThat(seconds[8]).isLessThanOrEqualTo(limit);
    assertThat(seconds[9]).isLessThanOrEqualTo(3 * limit);
  }

  @ParameterizedTest
  @EnumSource
  void theWindowGrowsAsTheRoomIsFetchedThoughNobodyScrolls(Link.Mode mode) {
    Visit visit = BENCHMARK.arrive(mode, 1);
    visit.join(PAST.plenary());
    List<EventId> talk = PAST.newestTalk(PAST.plenary(), 4_000);
    visit.awaitShown(visit.visitor, talk);

    Gap gap = requireNonNull(visit.visitor.replica.backfill().gap(PAST.plenary()));
    assertThat(talk.subList(0, 2_500)).doesNotContain(gap.end().id());
    assertThat(gap.missing()).isBetween(1, gap.missingAtFirst() - 3_500);
  }

  /** Each loss of the post costs five seconds, and any frame may be lost. */
  @ParameterizedTest
  @EnumSource
  void nineteenOfTwentyHavePostedWithinTwentySeconds(Link.Mode mode) {
    double[] seconds =
        IntStream.rangeClosed(1, 20)
            .mapToDouble(seed -> NewcomerBenchmark.joinAndPost(BENCHMARK.arrive(mode, seed)))
            .sorted()
            .toArray();

    assertThat(seconds[18]).isLessThanOrEqualTo(NewcomerBenchmark.POST_SECONDS_MAX);
    assertThat(seconds[19]).isLessThan(30);
  }

  @ParameterizedTest
  @EnumSource
  void ninetyNineOfAHundredHaveThreeSecondsToSpare(Link.Mode mode) {
    NewcomerBenchmark small = new NewcomerBenchmark(600, 8_000);
    assertThat(
            IntStream.rangeClosed(1, 200)
                .mapToDouble(seed -> NewcomerBenchmark.joinAndPost(small.arrive(mode, seed)))
                .filter(seconds -> seconds > NewcomerBenchmark.POST_SECONDS_MAX - 3))
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void everyNewcomerHasPostedWithinTwentySeconds() {
    ThreadLocal<NewcomerBenchmark> small =
        ThreadLocal.withInitial(() -> new NewcomerBenchmark(600, 8_000));
    IntPredicate isLate =
        seed ->
            Stream.of(Link.Mode.values())
                .mapToDouble(mode -> NewcomerBenchmark.joinAndPost(small.get().arrive(mode, seed)))
                .anyMatch(seconds -> seconds > NewcomerBenchmark.POST_SECONDS_MAX);
    OptionalInt late = IntStream.rangeClosed(1, 5_000).parallel().filter(isLate).findAny();
    small.remove();
    assertThat(late).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A run of losses takes both copies",
      withExceptions = AssertionError.class)
  void everyNewcomerHasPostedInTimeThoughFramesAreLostInRunsOfEight() {
    NewcomerBenchmark small = new NewcomerBenchmark(600, 8_000);
    assertThat(
            IntStream.rangeClosed(1, 400)
                .mapToObj(seed -> small.arrive(Link.Mode.BROADCAST, seed, 8))
                .map(NewcomerBenchmark::joinAndPost)
                .filter(seconds -> seconds > NewcomerBenchmark.POST_SECONDS_MAX)
                .findFirst())
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aRoomThatIsJoinedInMidCatchUpGoesAheadOfWhatIsOnOrder(Link.Mode mode) {
    Visit visit = BENCHMARK.arrive(mode, 1);
    EventId room = PAST.rooms.get(20).id();
    List<EventId> talk = PAST.newestTalk(room, 50);
    visit.pass(60 * Micros.SECOND);

    visit.act(room, new Action.Join());

    double linkSeconds = Visit.linkSeconds(PAST.bytesOf(PAST.withAllNeeds(talk)));
    assertThat(visit.awaitShown(visit.visitor, talk) - 60).isLessThan(15 + 1.5 * linkSeconds);
  }

  @ParameterizedTest
  @EnumSource
  void whatIsSaidMeanwhileIsShownLongBeforeTheRestHasCome(Link.Mode mode) {
    Visit visit = BENCHMARK.arrive(mode, 1);
    Session room = PAST.rooms.get(0);
    List<EventId> talk = PAST.newestTalk(room.id(), 50);
    visit.act(room.id(), new Action.Join());
    double saidAt = visit.awaitShown(visit.visitor, talk) + 30;
    visit.pass(30 * Micros.SECOND);
    Device quietOfLate =
        room.members().stream()
            .filter(each -> visit.visitor.replica.history().placed(latest(each, room).id()) == null)
            .findFirst()
            .orElseThrow();

    RoomEvent said =
        PAST.conference.composeUnseen(quietOfLate, room.id(), new Action.Post("Back", null));
    visit.resident.tell(each -> each.publish(said, refusal -> {}));

    assertThat(visit.awaitShown(visit.visitor, List.of(said.id())) - saidAt).isLessThan(45);
  }

  @ParameterizedTest
  @EnumSource
  void aWipedPhoneGoesOnWithItsChainAndNeedNotWaitForTheRest(Link.Mode mode) {
    assertGoesOnWithItsChain(new MemoryStore(), mode);
  }

  @ParameterizedTest
  @EnumSource
  void soDoesOneThatWasRestoredFromTheFirstDay(Link.Mode mode) {
    assertGoesOnWithItsChain(new Past(600, 8_000).store, mode);
  }

  @Test
  void theNeedsOfAMessageAreItsChainItsRoomAndTheirAuthorsEnrolments() {
    Session room = PAST.rooms.get(40);
    Device member = PAST.people.get(599);
    Placed join = PAST.store.events().pageOfSender(room.id(), member.user(), null, 1).get(0);
    Device creator = PAST.people.get(580);

    assertThat(PAST.withAllNeeds(List.of(join.id())))
        .containsExactlyInAnyOrder(
            join.id(), room.id(), member.enrolment().id(), creator.enrolment().id());
  }

  private static void assertGoesOnWithItsChain(MemoryStore disk, Link.Mode mode) {
    Session plenary = PAST.rooms.get(0);
    Device talker = plenary.members().get(0);
    Placed last = latest(talker, plenary);
    Visit visit = new Visit(PAST, talker, disk, mode, 1);
    requireNonNull(visit.findPlenary());

    RoomEvent post = requireNonNull(visit.act(plenary.id(), new Action.Post("Back", null)));

    assertThat(post.previousHint()).hasValue(last.id().hint());
    assertThat(visit.seconds()).isLessThan(Visit.linkSeconds(PAST.store.heldBytes()) / 2);
    assertThat(visit.secondsSeemingWhole()).isZero();
  }

  private static Placed latest(Device author, Session room) {
    return requireNonNull(PAST.store.events().latestOf(room.id(), author.id()));
  }
}
