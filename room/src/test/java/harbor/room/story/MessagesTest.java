package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.Refused;
import harbor.room.Refused.Reason;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.RoomEvent;
import harbor.room.state.Verdict;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessagesTest extends Story {
  @Test
  void anUnknownKindIsStoredAndNotShownAndItsAuthorsChainGoesOn() throws Refused {
    RoomEvent novel = hall.forge(ben, new Body.Opaque(26, ByteBuffer.wrap(new byte[] {-1})));
    hall.post(ben, "after it");
    RoomEvent next = hall.act(ben, new Action.Leave());
    hall.meet(hall.split());

    assertThat(hall.verdict(novel)).isEqualTo(Verdict.UNKNOWN_KIND);
    assertThat(next.previous()).isEqualTo(novel.id());
    assertThat(hall.texts()).containsExactly("after it");
  }

  @Test
  void aMessageReadsAsItsLastEditThatIsNotRedacted() throws Refused {
    Event note = hall.post(ben, "Hall A");
    hall.act(ben, new Action.Edit(note.id(), "Hall B"));
    Event slip = hall.act(ben, new Action.Edit(note.id(), "Hall C"));
    assertThat(hall.texts()).containsExactly("Hall C");

    hall.act(ben, new Action.Redact(slip.id()));

    assertThat(hall.texts()).containsExactly("Hall B");
  }

  @Test
  void theAuthorOrAModeratorMayRedact() throws Refused {
    Event one = hall.post(ben, "one");
    Event two = hall.post(ben, "two");
    Event reaction = hall.act(cy, new Action.React(two.id(), "👍"));
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(cy, new Action.Redact(one.id())));

    Event first = hall.act(ben, new Action.Redact(one.id()));
    hall.act(mod, new Action.Redact(one.id()));
    hall.act(mod, new Action.Redact(reaction.id()));

    assertThat(hall.texts()).containsExactly("(redacted)", "two");
    assertThat(hall.room.entry(hall.placed(one)).redaction()).isEqualTo(hall.placed(first));
    assertThat(hall.room.entry(hall.placed(reaction)).redaction()).isNotNull();
  }

  @Test
  void notEverythingCanBeEditedOrRedacted() throws Refused {
    Event note = hall.post(ben, "mine");
    Event reaction = hall.act(ben, new Action.React(note.id(), "+"));

    assertRefused(Verdict.BAD_TARGET, () -> hall.act(ana, new Action.Edit(note.id(), "hers")));
    assertRefused(Verdict.BAD_TARGET, () -> hall.act(ben, new Action.Edit(reaction.id(), "-")));
    assertRefused(Verdict.BAD_TARGET, () -> hall.act(ana, new Action.Redact(hall.roomId)));
  }

  @Test
  void nothingReachesAcrossRooms() throws Refused {
    Event note = hall.post(ben, "mine");
    Site den = Site.founding(conference, cy, JoinRule.PUBLIC, levels);
    hall.timeline().forEach(entry -> den.add(entry.placed().event()));
    assertRefused(Verdict.WRONG_ROOM, () -> den.act(cy, new Action.Post("re", note.id())));
    assertRefused(Verdict.WRONG_ROOM, () -> den.act(cy, new Action.Redact(cy.enrolment().id())));

    hall.add(den.room.creation().event());
    hall.add(den.forge(cy, Citations.INHERITED, note.id(), new Body.Redaction()));

    assertThat(hall.texts()).containsExactly("mine");
  }

  @Test
  void eachActionHasItsRoom() {
    EventId venue = EventId.VENUE;
    assertRefused(Verdict.WRONG_ROOM, () -> hall.act(ben, new Action.Rename("Benjamin")));
    assertRefused(
        Verdict.WRONG_ROOM, () -> hall.act(ben, new Action.Create(JoinRule.PUBLIC, levels)));
    assertRefused(Verdict.WRONG_ROOM, () -> hall.actIn(venue, ben, new Action.Post("hi", null)));
    assertRefused(Verdict.WRONG_ROOM, () -> hall.actIn(venue, ben, new Action.Join()));
  }

  @Test
  void whatCannotBeWrittenIsRefusedWithItsReason() {
    EventId nowhere = new EventId(1, 2, 3);
    assertRefused(Reason.MALFORMED, () -> hall.post(ben, "x".repeat(Body.TEXT_BYTES_MAX + 1)));
    assertRefused(Reason.MALFORMED, () -> hall.post(ben, "half a pair \ud83d"));
    assertRefused(Reason.UNKNOWN_TARGET, () -> hall.act(ben, new Action.React(nowhere, "+")));
    assertRefused(Reason.UNKNOWN_ROOM, () -> hall.actIn(nowhere, ben, new Action.Join()));
    assertRefused(
        Reason.UNKNOWN_ROOM, () -> hall.actIn(ben.enrolment().id(), ben, new Action.Join()));
  }

  @Test
  void theParentsAreTheEndsOfTheTalkUnlessTheLinkNamesTheOnlyOne() throws Refused {
    Site garden = hall.split();
    Event left = hall.post(ben, "left");
    Event right = garden.post(cy, "right");
    hall.meet(garden);

    RoomEvent merging = hall.post(mod, "both");
    RoomEvent next = hall.post(ana, "next");
    RoomEvent again = hall.post(ana, "again");

    assertThat(right.clock()).isGreaterThan(left.clock());
    assertThat(merging.parentHints())
        .containsExactlyInAnyOrder(left.id().hint(), right.id().hint());
    assertThat(next.parentHints()).containsExactly(merging.id().hint());
    assertThat(again.parentHints()).isEmpty();
  }

  @Test
  void historyIsReadByThePageInBothDirections() throws Refused {
    for (int i = 0; i < 5; i++) hall.post(ben, "line " + i);
    List<Entry> all = hall.timeline();

    assertThat(hall.room.pageAfter(all.get(2).placed().key(), 3)).isEqualTo(all.subList(3, 6));
    assertThat(hall.room.pageBefore(all.get(2).placed().key(), 3))
        .containsExactly(all.get(1), all.get(0));
    assertThat(hall.room.pageBefore(null, 1)).containsExactly(all.get(all.size() - 1));
  }
}
