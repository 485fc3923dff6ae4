package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Event;
import harbor.room.event.MessageOptions;
import harbor.room.state.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forged event has clock 0, so it is ordered just after its author's previous one. */
class AnswersTest extends Story {
  @Test
  void aReplyOrAReactionThatIsOrderedBeforeItsTargetIsRejected() throws Refused {
    Event question = hall.post(cy, "Question");

    Event reply = hall.forge(ben, Citations.INHERITED, question.id(), new Body.Message("Answer"));
    Event reaction = hall.forge(ben, Citations.INHERITED, question.id(), new Body.Reaction("+"));

    assertThat(List.of(reply, reaction)).extracting(hall::verdict).containsOnly(Verdict.BAD_TARGET);
    assertThat(hall.texts()).containsExactly("Question");
  }

  @Test
  void soIsAnEdit() throws Refused {
    Event first = hall.post(ben, "First");
    Citations member = new Citations(null, hall.placed(first).membership(), List.of());

    hall.forge(conference.newDeviceOf(ben.user()), member, first.id(), new Body.Edit("Changed"));

    assertThat(hall.texts()).containsExactly("First");
  }

  @Test
  void soIsAMessageInAThreadWhateverElseItAnswers() throws Refused {
    Event root = hall.post(cy, "Root");
    Body inThread = new Body.Message("Early", inThreadOf(root));

    Event bare = hall.forge(ben, inThread);
    Event reply = hall.forge(ben, Citations.INHERITED, bare.id(), inThread);

    assertThat(List.of(bare, reply)).extracting(hall::verdict).containsOnly(Verdict.BAD_TARGET);
  }

  @Test
  void aMessageInAThreadWaitsForItsRoot() throws Refused {
    Event aside = hall.post(mod, "Aside");
    Site garden = hall.split();
    Event root = hall.post(cy, "Root");
    garden.add(hall.act(ben, new Action.Post("In the thread", aside.id(), inThreadOf(root))));
    assertThat(garden.texts()).containsExactly("Aside");

    garden.add(root);

    assertThat(garden.texts()).containsExactly("Aside", "Root", "In the thread");
  }

  @Test
  void anHonestMessageFollowsARootThatIsWithdrawn() throws Refused {
    Site garden = hall.split();
    Event root = garden.actAt(Event.CLOCK_MAX, cy, new Action.Post("Root", null));
    hall.act(mod, new Action.Ban(cy.user()));
    hall.meet(garden);

    Event answer = hall.act(ben, new Action.Post("In the thread", null, inThreadOf(root)));

    assertThat(hall.placed(answer).time()).isGreaterThan(hall.placed(root).time());
  }

  private static MessageOptions inThreadOf(Event root) {
    return new MessageOptions(MessageOptions.Type.TEXT, root.id(), List.of(), false);
  }
}
