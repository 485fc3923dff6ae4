package harbor.room.model;

import static harbor.room.event.Kind.MESSAGE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.History;
import harbor.room.WithdrawnTalk;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.statistics.Statistics;
import org.junit.jupiter.api.Test;

/** When everyone is honest, nothing is lost without a reason that its author can be given. */
class HonestHistoriesTest {
  @Provide
  Arbitrary<Long> seeds() {
    return Storyteller.seeds();
  }

  @Test
  void whatTwoBansThatStrikeEachOthersGroundsLeaveRejectedCanStillBeRead() {
    Story story = Storyteller.honest(-8659568916733391373L);
    Outcome outcome = new Outcome(story, new Reference(story.events, story.witness));
    Map<EventId, Verdict> verdicts = Replica.of(story).verdicts();

    assertThat(outcome.all(MESSAGE).filter(each -> !Promises.isExcused(outcome, each)))
        .isNotEmpty()
        .allMatch(each -> requireNonNull(verdicts.get(each.id())).shows(MESSAGE));
  }

  @Test
  void butAServerFindsWhatTheyLeaveWithdrawn() {
    aServerFindsAllThatAnActInARoomWithdraws(-8659568916733391373L);
  }

  /** Each act comes as late as it can, so that it alone is to blame. */
  @Property(tries = 100, seed = "3")
  void aServerFindsAllThatAnActInARoomWithdraws(@ForAll("seeds") long seed) {
    Story story = Storyteller.honest(seed);
    for (Placed act : Replica.of(story).placed.values()) {
      if (!act.kind().governs() || act.room().equals(EventId.VENUE)) continue;
      Replica node = new Replica(story.witness);
      Replica without = new Replica(story.witness);
      story.events.stream().filter(each -> !each.equals(act.event())).forEach(without::offer);
      without.placed.values().forEach(each -> node.offer(each.event()));
      History history = node.history();
      List<Placed> shown =
          node.placed.values().stream().filter(each -> history.verdict(each).isAccepted()).toList();

      node.offer(act.event());

      WithdrawnTalk withdrawn = requireNonNull(history.withdrawnTalk(act.room()));
      for (Placed talk : shown) {
        if (!history.wouldRestore(talk, false)) continue;
        assertThat(withdrawn.mayBeDueTo(act)).as("%s", act.event()).isTrue();
        assertThat(withdrawn.authors()).as("%s", act.event()).contains(talk.id().author());
      }
    }
  }

  @Property(tries = 5_000, seed = "2")
  void onlyACutThatHadNotSeenAMessageWithdrawsIt(@ForAll("seeds") long seed) {
    Story story = Storyteller.honest(seed);
    Outcome outcome = new Outcome(story, new Reference(story.events, story.witness));

    assertThat(outcome.reference.verdicts).hasSameSizeAs(story.events);
    Promises.hold(outcome);
    outcome
        .all(MESSAGE)
        .forEach(
            message -> outcome.require(Promises.isExcused(outcome, message), message, "was lost"));

    boolean withdrawn = !outcome.all(MESSAGE).allMatch(outcome::isAccepted);
    Statistics.label("a message is withdrawn")
        .collect(withdrawn)
        .coverage(checker -> checker.check(true).percentage(share -> share > 10));
  }
}
