package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class PowerTest extends Story {
  @Test
  void nobodyGivesMoreThanTheyHaveOrTakesFromAnEqual() throws Refused {
    hall.setLevel(admin, ben, 100);

    assertTooLow(admin, hall.room.levels().with(cy.user(), 101));
    assertTooLow(admin, hall.room.levels().with(ben.user(), 99));
    assertTooLow(admin, levels);
    assertTooLow(admin, hall.room.levels().requiring(Right.BAN, 101));
    assertTooLow(admin, new PowerLevels(levels.needed(), 101, hall.room.levels().users()));
    assertTooLow(mod, hall.room.levels().with(cy.user(), 1));
    assertTooLow(ana, hall.room.levels().with(ana.user(), 100));
    assertRefused(
        Verdict.LEVEL_TOO_LOW, () -> hall.act(mod, new Action.SetJoinRule(JoinRule.INVITE)));
  }

  @Test
  void aRightThatIsOutOfReachCannotBeLowered() throws Refused {
    hall.act(ana, new Action.SetPower(levels.requiring(Right.BAN, 200)));

    assertTooLow(admin, levels);
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(admin, new Action.Ban(ben.user())));
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(admin, new Action.Unban(ben.user())));
    hall.act(admin, new Action.Kick(ben.user()));
  }

  @Test
  void oneMayStepDownAndWhatOneDidStays() throws Refused {
    hall.act(admin, new Action.Configure("topic", "Rust"));

    hall.setLevel(admin, admin, 0);

    assertThat(hall.room.setting("topic")).isEqualTo("Rust");
    assertTooLow(admin, levels);
  }

  @Test
  void aDemotionWithdrawsOnlyWhatNeededTheLevel() throws Refused {
    Event rude = hall.post(ben, "rude");
    hall.act(mod, new Action.Configure("name", "seen"));
    Site garden = hall.split();
    Event rename = garden.act(mod, new Action.Configure("name", "unseen"));
    Event redaction = garden.act(mod, new Action.Redact(rude.id()));
    garden.post(mod, "plain talk");
    hall.setLevel(admin, mod, 0);

    hall.meet(garden);

    assertThat(hall.verdict(rename)).isEqualTo(Verdict.DEMOTED);
    assertThat(hall.verdict(redaction)).isEqualTo(Verdict.DEMOTED);
    assertThat(hall.room.setting("name")).isEqualTo("seen");
    assertThat(hall.texts()).containsExactly("rude", "plain talk");
  }

  @Test
  void oneUsersForksDoNotCrowdAnotherOutOfACut() throws Refused {
    hall.act(mod, new Action.Configure("name", "seen"));
    hall.setLevel(admin, ben, 50);
    Body noise = new Body.Message("noise");
    for (int i = 0; i < Cut.TIPS_MAX; i++) {
      long clock = conference.nowMillis();
      hall.add(
          craft(
              ben,
              new Draft(hall.roomId, 0, null, clock, null, Citations.INHERITED, List.of(), noise)));
    }

    hall.act(admin, new Action.SetPower(levels.with(mod.user(), 0)));

    assertThat(hall.room.setting("name")).isEqualTo("seen");
  }

  @Test
  void aLaterPromotionEndsTheDemotion() throws Refused {
    hall.setLevel(admin, mod, 0);
    hall.setLevel(admin, mod, 50);

    hall.act(mod, new Action.Configure("name", "back"));

    assertThat(hall.room.setting("name")).isEqualTo("back");
  }

  @Test
  void whatRestsOnAPromotionThatLostIsOverruled() throws Refused {
    Site garden = hall.split();
    Event promotion = garden.setLevel(admin, ben, 50);
    Event ban = garden.act(ben, new Action.Ban(cy.user()));
    garden.post(ben, "honest talk that cites the promotion");
    hall.setLevel(ana, admin, 0);

    hall.meet(garden);

    assertThat(hall.verdict(promotion)).isEqualTo(Verdict.DEMOTED);
    assertThat(hall.verdict(ban)).isEqualTo(Verdict.OVERRULED);
    assertThat(hall.membership(cy)).isEqualTo(Membership.JOINED);
    assertThat(hall.texts()).hasSize(1);
  }

  @Test
  void levelsThatOneWroteForOneselfGrantNothing() {
    Event coup =
        hall.forge(ben, new Body.SetPower(levels.with(ben.user(), 999), Cut.KEEPS_NOTHING));
    Event decree =
        hall.forge(ben, new Body.SetJoinRule(JoinRule.INVITE, null, List.of(), Cut.KEEPS_NOTHING));
    Event rename = hall.forge(ben, new Body.Setting("name", "Ben's"));

    assertThat(List.of(coup, decree, rename))
        .extracting(hall::verdict)
        .containsOnly(Verdict.LEVEL_TOO_LOW);
  }

  @Test
  void aCitationOfTheWrongSortCountsAsAbsent() throws Refused {
    Event note = hall.post(cy, "not levels");
    Body hello = new Body.Message("hello");

    Event oddPower = hall.forge(ben, new Citations(note.id(), null, List.of()), null, hello);
    Event borrowed = hall.forge(stranger, new Citations(null, hall.roomId, List.of()), null, hello);

    assertThat(hall.verdict(oddPower)).isEqualTo(Verdict.ACCEPTED);
    assertThat(hall.verdict(borrowed)).isEqualTo(Verdict.NOT_JOINED);
  }

  @Test
  void theLaterSettingWinsWhateverLevelsEachCites() throws Refused {
    Site garden = hall.split();
    hall.setLevel(admin, ben, 1);
    hall.act(mod, new Action.Configure("topic", "newer levels"));
    garden.act(admin, new Action.Configure("topic", "later"));

    hall.meet(garden);

    assertThat(hall.room.setting("topic")).isEqualTo("later");
  }

  @Test
  void talkNamesNewLevelsOnlyIfThoseOfItsJoinAreNotEnough() throws Refused {
    hall.setLevel(admin, cy, 1);
    assertThat(hall.post(ben, "one").citations().power()).isNull();

    hall.act(ana, new Action.SetPower(hall.room.levels().requiring(Right.POST, 10)));
    hall.join(stranger);
    Event promotion = hall.setLevel(admin, stranger, 10);

    assertThat(hall.post(stranger, "two").citations().power()).isEqualTo(promotion.id());
  }

  @Test
  void aChangeOfLevelsCostsEachDevicesActsOneCitation() throws Refused {
    Event change = hall.setLevel(admin, cy, 1);

    RoomEvent first = hall.act(mod, new Action.Configure("name", "one"));
    RoomEvent second = hall.act(mod, new Action.Configure("name", "two"));

    assertThat(first.citations().power()).isEqualTo(change.id());
    assertThat(second.citations()).isEqualTo(Citations.INHERITED);
    assertThat(hall.placed(second).power()).isEqualTo(change.id());
  }

  private void assertTooLow(Device author, PowerLevels wanted) {
    assertRefused(Verdict.LEVEL_TOO_LOW, () -> hall.act(author, new Action.SetPower(wanted)));
  }
}
