package harbor.room.model;

import static org.junit.jupiter.api.Assertions.fail;

import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.state.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/**
 * What a node shows is a function of the events that it holds: the one that the protocol defines.
 */
class ConvergenceTest {
  @Provide
  Arbitrary<Long> seeds() {
    return Storyteller.seeds();
  }

  @Property(tries = 10_000, seed = "1")
  void anyOrderAnySubsetAndAnyRestartGiveWhatTheReferenceDoes(@ForAll("seeds") long seed) {
    check(Storyteller.mixed(seed), seed);
  }

  @Example
  void aSeniorsKickMayOutlastTheInvitationThatItsJoinRestsOn() throws IOException {
    check(RecordedStory.named("seniors-kick"), 4432071479198319712L);
  }

  @Example
  void aRevokedClosingShutsNobodyOut() throws IOException {
    check(RecordedStory.named("revoked-closing"), 2956958023192923597L);
  }

  @Example
  void aDefaultThatIsInForceCanBeUsed() throws IOException {
    check(RecordedStory.named("default-in-force"), -1664329452525485320L);
  }

  private static void check(Story story, long seed) {
    Dice dice = new Dice(~seed);
    Reference whole = new Reference(story.events, story.witness);

    // One node hears a part, in which there are holes, and then the rest.
    List<Event> arrivals = jumbled(story.events, dice);
    List<Event> part =
        dice.some(
            arrivals.subList(0, arrivals.size() - dice.below(arrivals.size() / 2)),
            dice.pick(List.of(85, 95, 100)));
    Reference partial = new Reference(part, story.witness);
    Replica one = new Replica(story.witness);
    deliver(part, one, dice);
    assertShows(one, partial, story);
    deliver(arrivals, one, dice);
    assertShows(one, whole, story);

    Replica other = new Replica(story.witness);
    deliver(jumbled(story.events, dice), other, dice);
    assertShows(other, whole, story);
    other.restart();
    assertShows(other, whole, story);

    Promises.neverSwap(partial, whole);
    Promises.bansHideNothingMeanwhile(new Outcome(story, partial));
    Promises.hold(new Outcome(story, whole));
  }

  /** Wholly shuffled, backwards, or roughly as signed: each makes the engine wait differently. */
  static List<Event> jumbled(List<Event> events, Dice dice) {
    if (dice.percent(35)) return dice.shuffled(events);
    List<Event> jumbled = new ArrayList<>();
    int reach = dice.pick(List.of(1, 4, 20));
    for (Event event : events) jumbled.add(Math.max(0, jumbled.size() - dice.below(reach)), event);
    if (dice.percent(10)) Collections.reverse(jumbled);
    return jumbled;
  }

  /** With restarts at any point, and rooms opened at once, late, or not at all. */
  static void deliver(List<Event> events, Replica replica, Dice dice) {
    int restartPercent = dice.pick(List.of(0, 0, 3, 15));
    int openPercent = dice.pick(List.of(0, 5, 100, 100));
    List<Event> rooms = events.stream().filter(event -> event.kind() == Kind.CREATE).toList();
    for (Event event : events) {
      replica.offer(event);
      if (dice.percent(restartPercent)) replica.restart();
      for (Event room : dice.some(rooms, openPercent)) replica.open(room.id());
    }
  }

  static void assertShows(Replica replica, Reference expected, Story story) {
    List<String> differences = new ArrayList<>();
    expected.byDate.forEach(
        (placed, verdict) -> {
          Verdict believed = replica.believed.get(placed.event());
          if (replica.isOpen(placed.room()) && believed != verdict) {
            differences.add(
                "the changes left " + placed.event() + " " + believed + ", not " + verdict);
          }
        });
    differences.addAll(replica.facts().differencesFrom(expected.facts));
    if (!differences.isEmpty()) fail(String.join("\n", differences) + story.told(expected));
  }
}
