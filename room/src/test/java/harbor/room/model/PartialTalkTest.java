package harbor.room.model;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.limit.Allowance;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** A node may do without old talk, or without its texts, and still judges the rest exactly. */
class PartialTalkTest {
  @Provide
  Arbitrary<Long> seeds() {
    return Storyteller.seeds();
  }

  @Property(tries = 500, seed = "4")
  void removingAllTalkChangesNoState(@ForAll("seeds") long seed) {
    Story story = Storyteller.mixed(seed);
    Reference whole = new Reference(story.events, story.witness);
    Replica node = new Replica(story.witness);

    story.events.stream().filter(event -> !Needs.isTalk(event)).forEach(node::offer);

    assertThat(node.facts().state().differencesFrom(whole.facts.state()))
        .as(() -> story.told(whole))
        .isEmpty();
  }

  @Property(tries = 500, seed = "5")
  void everyWindowGivesTheFullNodesVerdictsAndOrder(@ForAll("seeds") long seed) {
    Story story = Storyteller.mixed(seed);
    Dice dice = new Dice(~seed);
    Reference whole = new Reference(story.events, story.witness);
    List<Long> times =
        story.events.stream().filter(Needs::isTalk).map(Needs::declared).distinct().toList();

    for (long since : dice.shuffled(times).subList(0, Math.min(3, times.size()))) {
      List<Event> held = Window.since(since, story, whole);
      Reference window = new Reference(held, story.witness);
      Replica phone = new Replica(story.witness);
      ConvergenceTest.deliver(ConvergenceTest.jumbled(held, dice), phone, dice);

      ConvergenceTest.assertShows(phone, window, story);
      assertThat(linesSince(since, window, story))
          .as(() -> "since " + since + story.told(whole))
          .isEqualTo(linesSince(since, whole, story));
    }
  }

  private static List<String> linesSince(long time, Reference node, Story story) {
    List<String> lines = new ArrayList<>();
    node.verdicts.forEach(
        (event, verdict) -> {
          if (event.time() >= time && story.rooms.containsKey(event.event()))
            lines.add(event.event() + " " + verdict + " " + node.restored.contains(event));
        });
    return lines;
  }

  /** Half of the stories have an allowance that someone goes over, by one unit of weight. */
  @Property(tries = 500, seed = "6")
  void stubsChangeNoVerdictAndNoOverdraft(@ForAll("seeds") long seed) {
    Story story = Storyteller.mixed(seed);
    Dice dice = new Dice(~seed);
    List<Event> storable = Placement.storable(story.events, Cast.VENUE, story.witness);
    int spent = Overdrawn.weightOf(dice.pick(Cast.USERS.subList(2, 5)), storable);
    Allowance allowance = dice.percent(50) ? new Allowance(spent - 1) : Allowance.USUAL;
    Replica withTexts = new Replica(story.witness, allowance);
    Replica withStubs = new Replica(story.witness, allowance);
    Set<Event> erased = new HashSet<>();

    for (Event event : ConvergenceTest.jumbled(story.events, dice)) {
      boolean isErased = Needs.isTalk(event) && event.kind().isPost() && dice.percent(70);
      Event kept = isErased ? ((RoomEvent) event).stub() : event;
      assertThat(kept.weight()).isEqualTo(event.weight());
      withTexts.offer(event);
      withStubs.offer(event);
      if (isErased) erased.add(event);
      withStubs.erase(erased);
    }
    withStubs.restart();

    assertThat(withStubs.facts().differencesFrom(withTexts.facts())).isEmpty();
    assertThat(withStubs.history().hasOverdrafts()).isEqualTo(withTexts.history().hasOverdrafts());
  }
}
