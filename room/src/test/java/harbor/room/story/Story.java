package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.event.Version2;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.state.Verdict;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** The cast. Ana founded a public room, and all but the stranger have joined it. */
abstract class Story {
  final Conference conference = new Conference();
  final Device ana = conference.admit("Ana", Role.ORGANISER);
  final Device admin = conference.attendee("Admin");
  final Device mod = conference.attendee("Mod");
  final Device ben = conference.attendee("Ben");
  final Device cy = conference.attendee("Cy");
  final Device stranger = conference.attendee("Stranger");
  final PowerLevels levels = PowerLevels.USUAL.with(admin.user(), 100).with(mod.user(), 50);
  final Site hall = Site.founding(conference, ana, JoinRule.PUBLIC, levels);

  @BeforeEach
  final void gather() throws Refused {
    hall.join(admin, mod, ben, cy);
  }

  @AfterEach
  final void aRestartChangesNothing() {
    hall.checkAgainstRestart();
  }

  /**
   * Signs a draft that no honest author would. Talk that names no basis gets its author's join of
   * the hall and a time after that. What version 3 has no form for is signed in version 2.
   */
  final RoomEvent craft(Device author, Draft draft) {
    Body body = draft.body();
    if (body instanceof Body.SetPower set && set.replaced() == null)
      return Version2.sign(author, draft);
    if (!body.kind().isTalk()) return author.sign(draft);
    Citations cited = draft.citations();
    Placed basis =
        hall.store.about(author.user()).stream()
            .filter(each -> each.kind() == Kind.JOIN && each.room().equals(draft.room()))
            .filter(each -> cited.membership() == null || each.id().equals(cited.membership()))
            .findFirst()
            .orElse(null);
    if (basis == null) return Version2.sign(author, draft);
    boolean isFirst = draft.previous() == null || basis.id().equals(draft.previous());
    long time = Math.max(draft.clock() + draft.advance(), basis.time() + 1 + draft.sequence());
    return author.sign(
        new Draft(
            draft.room(),
            isFirst ? 0 : draft.sequence(),
            isFirst ? null : draft.previous(),
            draft.clock(),
            time - draft.clock(),
            draft.target(),
            new Citations(cited.power(), basis.id(), cited.after()),
            draft.parents(),
            body));
  }

  static void assertRefused(Verdict verdict, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(Refused.class, e -> assertThat(e.verdict()).isEqualTo(verdict));
  }

  static void assertRefused(Refused.Reason reason, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(Refused.class, e -> assertThat(e.reason()).isEqualTo(reason));
  }
}
