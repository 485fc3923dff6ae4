package harbor.room.model;

import static harbor.room.event.Kind.MESSAGE;
import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.statistics.Statistics;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When everyone is honest, nothing is lost without a reason that its author can be given. */
class HonestHistoriesTest {
  @Provide
  Arbitrary<Long> seeds() {
    return Storyteller.seeds();
  }

  @Test
  @ExpectedToFail("Both bans fall, and what they struck stays struck")
  void norDoTwoBansThatStrikeEachOthersGrounds() {
    Story story = Storyteller.honest(-8659568916733391373L);
    Outcome outcome = new Outcome(story, new Reference(story.events, story.witness));

    outcome
        .all(MESSAGE)
        .forEach(each -> outcome.require(Promises.isExcused(outcome, each), each, "was lost"));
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
