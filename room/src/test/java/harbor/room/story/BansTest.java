package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Change;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class BansTest extends Story {
  @Test
  void aBanKeepsWhatItsAuthorSawAndWithdrawsTheRest() throws Refused {
    hall.post(ben, "seen");
    Site garden = hall.split();
    Event unseen = garden.post(ben, "unseen");
    garden.act(cy, new Action.Post("a reply", unseen.id()));
    Event ban = hall.act(mod, new Action.Ban(ben.user()));
    garden.changes.clear();

    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("seen", "a reply");
    assertThat(hall.membership(ben)).isEqualTo(Membership.BANNED);
    assertThat(garden.changes)
        .containsExactly(
            new Change(garden.placed(unseen), Verdict.ACCEPTED, Verdict.BANNED),
            new Change(garden.placed(ban), null, Verdict.ACCEPTED));
  }

  @Test
  void aForkAtAnOldSequenceIsNotKept() throws Refused {
    Site backup = hall.split();
    for (int i = 0; i < 200; i++) hall.post(ben, "seen");
    hall.act(mod, new Action.Ban(ben.user()));
    for (int i = 0; i < 150; i++) backup.actAt(0, ben, new Action.Post("backdated", null));

    hall.meet(backup);

    assertThat(hall.texts()).hasSize(200).containsOnly("seen");
  }

  @Test
  void aBanKeepsEveryForkThatItsAuthorSaw() throws Refused {
    Site backup = hall.split();
    hall.post(ben, "one branch");
    backup.post(ben, "the other");
    hall.meet(backup);

    hall.act(mod, new Action.Ban(ben.user()));

    assertThat(hall.texts()).containsExactly("one branch", "the other");
  }

  @Test
  void aNewDeviceIsNoWayRoundABan() throws Refused {
    hall.act(mod, new Action.Ban(ben.user()));
    Device spare = conference.newDeviceOf(ben.user());

    assertRefused(Verdict.BANNED, () -> hall.join(spare));
    assertThat(hall.verdict(hall.forge(spare, new Body.Join(null)))).isEqualTo(Verdict.BANNED);
    assertThat(hall.verdict(hall.forge(spare, new Body.Message("hi")))).isEqualTo(Verdict.BANNED);
  }

  @Test
  void citingSomeoneElsesUnbanIsNoWayRoundABan() throws Refused {
    hall.act(mod, new Action.Ban(ben.user()));
    Event unban = hall.act(mod, new Action.Unban(cy.user()));

    Event join =
        hall.forge(ben, new Citations(null, unban.id(), List.of()), null, new Body.Join(null));

    assertThat(hall.verdict(join)).isEqualTo(Verdict.BANNED);
  }

  @Test
  void anUnbanLetsOneBackButRestoresNothingFromUnderTheBan() throws Refused {
    Site garden = hall.split();
    hall.act(mod, new Action.Ban(ben.user()));
    hall.add(garden.post(ben, "while banned"));
    hall.act(mod, new Action.Unban(ben.user()));
    assertThat(hall.membership(ben)).isEqualTo(Membership.LEFT);
    assertRefused(Verdict.NOT_JOINED, () -> hall.post(ben, "too soon"));

    hall.join(ben);
    hall.post(ben, "back");

    assertThat(hall.texts()).containsExactly("back");
  }

  @Test
  void aKickedUserMayRejoinAPublicRoom() throws Refused {
    Site garden = hall.split();
    Event racing = garden.post(ben, "racing");
    hall.act(mod, new Action.Kick(ben.user()));
    hall.meet(garden);
    assertThat(hall.verdict(racing)).isEqualTo(Verdict.ACCEPTED);
    assertThat(hall.room.joinedCount()).isEqualTo(4);

    hall.join(ben);
    hall.post(ben, "back");

    assertThat(hall.texts()).containsExactly("racing", "back");
    assertThat(hall.room.joinedCount()).isEqualTo(5);
  }

  @Test
  void aKickDoesNotLiftABan() throws Refused {
    hall.act(mod, new Action.Ban(ben.user()));
    hall.act(mod, new Action.Kick(ben.user()));

    assertThat(hall.membership(ben)).isEqualTo(Membership.BANNED);
    assertRefused(Verdict.BANNED, () -> hall.join(ben));
  }

  @Test
  void onlyThoseAboveTheSubjectMayRemove() {
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(ben, new Action.Kick(cy.user())));
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(ben, new Action.Unban(cy.user())));
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(mod, new Action.Ban(admin.user())));
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(mod, new Action.Ban(mod.user())));
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(admin, new Action.Ban(ana.user())));
  }

  @Test
  void aModeratorWhoLeftMayNotBan() throws Refused {
    hall.act(mod, new Action.Leave());

    assertRefused(Verdict.NOT_JOINED, () -> hall.act(mod, new Action.Ban(ben.user())));
  }

  @Test
  void whenABanLosesWhatItWithdrewComesBack() throws Refused {
    Site garden = hall.split();
    Site foyer = hall.split();
    Event ban = hall.act(mod, new Action.Ban(ben.user()));
    garden.post(ben, "honest");
    hall.meet(garden);
    assertThat(hall.texts()).isEmpty();

    foyer.act(admin, new Action.Ban(mod.user()));
    hall.meet(foyer);

    assertThat(hall.verdict(ban)).isEqualTo(Verdict.BANNED);
    assertThat(hall.texts()).containsExactly("honest");
    assertThat(hall.membership(ben)).isEqualTo(Membership.JOINED);
  }
}
