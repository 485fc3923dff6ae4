package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Revocation;
import harbor.room.graph.CutBuilder;
import harbor.room.graph.WholeCut;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The revocation of someone who has more chains than one cut can name. */
class WholeCutTest extends Story {
  private final List<Event> kept = new ArrayList<>();

  @BeforeEach
  void greetInManyRooms() throws Refused {
    for (int i = 0; i < 300; i++) {
      EventId room =
          hall.actIn(EventId.VENUE, ana, new Action.Create(JoinRule.PUBLIC, levels)).id();
      kept.add(hall.actIn(room, ben, new Action.Join()));
      kept.add(hall.actIn(room, ben, new Action.Post("Hello", null)));
    }
  }

  @Test
  void aRetirementIsRefused() {
    Action retire = new Action.Retire(ben.user(), Revocation.Reason.LOST);

    assertThatThrownBy(() -> hall.actIn(EventId.VENUE, ana, retire))
        .hasMessageContaining("venue revoke");
  }

  @Test
  void aRevocationKeepsThemAllAtEachStepAndNothingElse() throws Refused {
    CutBuilder chains =
        new CutBuilder(
            hall.store, List.of(ben.user()), CutBuilder.everyRoom(hall.store), id -> false);
    WholeCut whole = WholeCut.of(chains, conference.organiser, 0);
    Event thiefs = hall.post(ben, "The thief's");

    hall.add(
        Revocation.ofBadge(
            conference.organiser, ben.user(), Revocation.Reason.STOLEN, whole.cut(), 0));

    assertThat(whole.parts()).hasSize(2);
    for (Revocation part : whole.parts()) {
      hall.add(part);
      assertThat(kept).allMatch(each -> hall.verdict(each).isAccepted());
    }
    assertThat(hall.verdict(thiefs)).isEqualTo(Verdict.REVOKED);
  }
}
