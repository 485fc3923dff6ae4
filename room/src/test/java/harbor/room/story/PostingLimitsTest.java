package harbor.room.story;

import static harbor.room.Refused.Reason.RESTRICTED;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Event;
import org.junit.jupiter.api.Test;

class PostingLimitsTest extends Story {
  private static final Action POST = new Action.Post("Again", null);

  @Test
  void slowModeSpacesAMembersMessagesButNotAModerators() throws Refused {
    hall.act(mod, new Action.Configure("slow_mode", "30"));
    Event first = hall.post(ben, "First");
    hall.actAt(first.clock() + 1, ben, new Action.React(first.id(), "+"));

    assertRefused(RESTRICTED, () -> hall.actAt(first.clock() + 29_999, ben, POST));
    hall.actAt(first.clock() + 30_000, ben, POST);
    hall.actAt(first.clock() - 3_600_000, ben, POST);
    hall.act(mod, POST);
    hall.act(mod, POST);
    assertThat(hall.texts()).hasSize(5);
  }

  @Test
  void slowModeOutlastsALeaveAndAJoin() throws Refused {
    hall.act(mod, new Action.Configure("slow_mode", "600"));
    Event first = hall.post(ben, "First");
    hall.actAt(first.clock() + 1, ben, new Action.Leave());
    hall.actAt(first.clock() + 2, ben, new Action.Join());

    assertRefused(RESTRICTED, () -> hall.actAt(first.clock() + 3, ben, POST));
  }

  @Test
  void slowModeKeepsWhatWasSaidQuicklyAcrossASplit() throws Refused {
    Site elsewhere = hall.split();
    hall.act(mod, new Action.Configure("slow_mode", "30"));
    Event first = elsewhere.post(ben, "First");
    elsewhere.actAt(first.clock() + 1, ben, POST);
    hall.meet(elsewhere);

    assertThat(hall.texts()).containsExactly("First", "Again").isEqualTo(elsewhere.texts());
    assertRefused(RESTRICTED, () -> elsewhere.actAt(first.clock() + 2, ben, POST));
  }

  @Test
  void anArchivedRoomTakesNoPostsButKeepsWhatWasSaidAcrossASplit() throws Refused {
    Event regretted = hall.post(ben, "Regretted");
    Site elsewhere = hall.split();
    hall.act(mod, new Action.Configure("archived", "true"));
    elsewhere.post(cy, "In good faith");
    hall.meet(elsewhere);

    assertThat(hall.texts()).contains("In good faith");
    assertRefused(RESTRICTED, () -> elsewhere.act(cy, POST));
    assertRefused(RESTRICTED, () -> hall.act(ben, new Action.Edit(regretted.id(), "Changed")));
    hall.act(ben, new Action.Redact(regretted.id()));
    hall.act(mod, new Action.Configure("archived", ""));
    hall.act(cy, POST);
  }
}
