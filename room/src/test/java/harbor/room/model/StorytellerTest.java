package harbor.room.model;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Notary;
import harbor.room.state.Verdict;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The properties are only as good as the stories. */
class StorytellerTest {
  private static final int STORIES = 1_500;
  private static final double SHARE_MIN = 0.02;

  @Test
  void storiesReachEverySituationAndEveryVerdict() {
    Map<Object, Integer> reached = new LinkedHashMap<>();
    for (Situation situation : Situation.values()) reached.put(situation, 0);
    for (Verdict verdict : Verdict.values()) reached.put(verdict, 0);
    // Only a node that has had a gap gives this one, and the reference has none.
    reached.remove(Verdict.STRANDED);

    for (long seed : new Random(3).longs(STORIES).toArray()) {
      Story story = Storyteller.mixed(seed);
      Outcome outcome = new Outcome(story, new Reference(story.events, story.witness));
      for (Situation situation : Situation.values()) {
        if (situation.isIn(outcome)) reached.merge(situation, 1, Integer::sum);
      }
      for (Verdict verdict : Set.copyOf(outcome.reference.byDate.values()))
        reached.merge(verdict, 1, Integer::sum);
    }

    reached.forEach(
        (what, count) -> System.out.printf("%5.1f%% %s%n", 100.0 * count / STORIES, what));
    assertThat(reached)
        .allSatisfy(
            (what, count) ->
                assertThat(count).as("%s", what).isGreaterThan((int) (STORIES * SHARE_MIN)));
  }

  @Test
  void aSeedAlwaysTellsTheSameStory() {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(Storyteller.mixed(seed).events).isEqualTo(Storyteller.mixed(seed).events);
    }
  }

  @Test
  void theWitnessAgreesWithRealSignatureChecks() {
    for (long seed = 0; seed < 50; seed++) {
      Story story = Storyteller.mixed(seed);
      assertThat(Placement.storable(story.events, Cast.VENUE, story.witness))
          .isEqualTo(Placement.storable(story.events, Cast.VENUE, Notary.PLAIN));
    }
  }
}
