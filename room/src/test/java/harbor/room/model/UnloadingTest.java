package harbor.room.model;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Directory;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.limit.Allowance;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** A node that is short of memory unloads rooms, and answers as one that keeps them all. */
class UnloadingTest {
  @Provide
  Arbitrary<Long> seeds() {
    return Storyteller.seeds();
  }

  @Property(tries = 1_000, seed = "1")
  void searchesAndVerdictsAreTheSameAfterEveryEvent(@ForAll("seeds") long seed) {
    Story story = Storyteller.mixed(seed);
    Dice dice = new Dice(~seed);
    Allowance allowance =
        dice.percent(25) ? new Allowance(weightOfOne(story) / 2) : Allowance.USUAL;
    Replica roomy = new Replica(story.witness, allowance);
    Replica tight = new Replica(story.witness, allowance);
    tight.history().limitIdleRoomsTo(0);
    Set<String> terms = new TreeSet<>(Set.of(""));

    for (Event event : ConvergenceTest.jumbled(story.events, dice)) {
      roomy.offer(event);
      tight.offer(event);
      if (event instanceof RoomEvent act && act.body() instanceof Body.Setting setting)
        terms.add(setting.value());
      for (String term : terms)
        assertThat(found(tight.history(), term)).isEqualTo(found(roomy.history(), term));
      for (Placed each : dice.some(List.copyOf(roomy.placed.values()), 5)) {
        assertThat(tight.history().wouldRestore(each, false))
            .as(
                "whether %s would be restored, being %s",
                each.event(), roomy.history().verdict(each))
            .isEqualTo(roomy.history().wouldRestore(each, false));
        if (dice.percent(20))
          assertThat(tight.history().verdict(each)).isEqualTo(roomy.history().verdict(each));
      }
    }
    assertThat(tight.facts().differencesFrom(roomy.facts())).isEmpty();
  }

  @Example
  void aSearchKeepsNoRoomInMemoryAndAnOpenedOneStays() {
    History history =
        LongStream.range(0, 1_000)
            .mapToObj(seed -> Storyteller.mixed(seed))
            .map(story -> searched(story))
            .filter(each -> found(each, "").size() >= 2)
            .findFirst()
            .orElseThrow();
    List<Directory.Match> matches = history.publicRooms().find("");

    Room idle = matches.get(0).room();
    Room opened = history.room(matches.get(1).id());
    assertThat(matches.get(0).room()).isNotSameAs(idle);
    assertThat(matches.get(1).room()).isSameAs(opened);
  }

  private static History searched(Story story) {
    Replica replica = Replica.of(story);
    replica.restart();
    replica.history().limitIdleRoomsTo(0);
    return replica.history();
  }

  private static int weightOfOne(Story story) {
    return Overdrawn.weightOf(
        Cast.USERS.get(2), Placement.storable(story.events, Cast.VENUE, story.witness));
  }

  private static List<EventId> found(History history, String term) {
    return history.publicRooms().find(term).stream().map(Directory.Match::id).toList();
  }
}
