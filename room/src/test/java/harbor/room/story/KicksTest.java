package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KicksTest extends Story {
  @Test
  void aKickFromAPublicRoomWithdrawsNoTalk() throws Refused {
    Event question = hall.post(cy, "question");
    Event regret = hall.post(ben, "regretted");
    Site garden = hall.split();
    Event typo = garden.post(ben, "ansewr");
    garden.act(ben, new Action.Edit(typo.id(), "answer"));
    garden.act(ben, new Action.Redact(regret.id()));
    Event reaction = garden.act(ben, new Action.React(question.id(), "+"));
    hall.act(mod, new Action.Kick(ben.user()));

    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("question", "(redacted)", "answer");
    assertThat(hall.verdict(reaction)).isEqualTo(Verdict.ACCEPTED);
    assertThat(hall.membership(ben)).isEqualTo(Membership.LEFT);
    assertRefused(Verdict.NOT_JOINED, () -> garden.post(ben, "not before he is back"));
  }

  @Test
  void norTalkUnderAJoinThatItHadNotSeen() throws Refused {
    Site garden = hall.split();
    garden.act(ben, new Action.Leave());
    garden.join(ben);
    garden.post(ben, "again");
    hall.act(mod, new Action.Kick(ben.user()));

    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("again");
    assertThat(hall.membership(ben)).isEqualTo(Membership.LEFT);
  }

  @Test
  void norDoAnyNumberOfThem() throws Refused {
    hall.post(ben, "first");
    for (int i = 0; i < 40; i++) {
      hall.act(mod, new Action.Kick(ben.user()));
      hall.join(ben);
    }

    assertThat(hall.texts()).containsExactly("first");
  }

  @Test
  void itStillWithdrawsModerationThatItHadNotSeen() throws Refused {
    Event note = hall.post(cy, "note");
    Site garden = hall.split();
    List<Event> acts =
        List.of(
            garden.act(mod, new Action.Redact(note.id())),
            garden.act(mod, new Action.Configure("name", "Mine")),
            garden.act(mod, new Action.Invite(stranger.user())),
            garden.act(mod, new Action.Ban(ben.user())));
    hall.act(admin, new Action.Kick(mod.user()));

    hall.meet(garden);

    assertThat(acts).extracting(hall::verdict).containsOnly(Verdict.KICKED);
  }

  @Test
  void aLaterClosingKeepsTheTalkThatItSawAndShutsOutTheRest() throws Refused {
    Site garden = hall.split();
    Site attic = hall.split();
    garden.post(ben, "late");
    hall.act(mod, new Action.Kick(ben.user()));
    hall.meet(garden);
    Event unseen = garden.forge(ben, new Body.Message("under the old join"));
    hall.act(admin, new Action.SetJoinRule(JoinRule.INVITE));
    Event after = hall.add(attic.post(ben, "after the closing"));

    hall.meet(garden);

    assertThat(hall.texts()).containsExactly("late");
    assertThat(hall.verdict(unseen)).isEqualTo(Verdict.UNWITNESSED);
    assertThat(hall.verdict(after)).isEqualTo(Verdict.KICKED);
    Device spare = conference.newDeviceOf(ben.user());
    assertThat(hall.verdict(hall.forge(spare, new Body.Join(null)))).isEqualTo(Verdict.KICKED);
  }

  /** So both are folded. A witness can tell them apart: see {@link KeepTest}. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateMessageAndABackdatedOneAreTheSameBytes(boolean isDemotion) throws Refused {
    hall.act(admin, new Action.SetJoinRule(JoinRule.INVITE));
    hall.act(admin, new Action.SetPower(levels.requiring(Right.POST, 50)));
    Site cutOff = hall.split();
    Site oldCopy = hall.split();
    long clock = conference.nowMillis();
    RoomEvent late = cutOff.actAt(clock, mod, new Action.Post("news", null));
    if (isDemotion) hall.setLevel(admin, mod, 0);
    else hall.act(admin, new Action.Kick(mod.user()));

    RoomEvent backdated = oldCopy.actAt(clock, mod, new Action.Post("news", null));
    hall.add(backdated);

    assertThat(backdated.bytes()).isEqualTo(late.bytes());
    assertThat(hall.verdict(backdated)).isEqualTo(Verdict.UNWITNESSED);
  }
}
