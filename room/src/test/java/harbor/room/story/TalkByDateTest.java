package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.Refused;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.identity.Role;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A moderator takes a member's rights and gives them back at random, while he talks beyond a split
 * that heals now and then. What is shown follows from the true sequence of what they did.
 */
class TalkByDateTest {
  private static final int STORIES = 300;
  private static final int STEPS = 30;

  enum Shown {
    PLAINLY,
    FOLDED,
    NOT_AT_ALL
  }

  enum Sort {
    KICK,
    MUTE,
    BAN,
    LOST_BADGE
  }

  private static final class Sanction {
    final Sort sort;
    final int at;

    /** What was said before this step, the moderator had seen. */
    final int lastMeeting;

    int nextMeeting = Integer.MAX_VALUE;
    int unbannedAt = Integer.MAX_VALUE;
    boolean isLifted;

    Sanction(Sort sort, int at, int lastMeeting) {
      this.sort = sort;
      this.at = at;
      this.lastMeeting = lastMeeting;
    }
  }

  private record Said(Event message, int at) {}

  @ParameterizedTest
  @EnumSource
  void onlyABanHidesTalkThatCameBeforeItAndNothingShowsThatCameUnderAnAct(JoinRule rule)
      throws Refused {
    Map<Shown, Integer> counts = new EnumMap<>(Shown.class);
    for (long seed = 0; seed < STORIES; seed++) {
      Telling telling = new Telling(rule, new Random(seed));
      for (int step = 0; step < STEPS; step++) {
        telling.step(step);
        telling.check("seed " + seed + ", step " + step);
      }
      telling.meet(STEPS);
      telling.check("seed " + seed);
      for (Said each : telling.said) counts.merge(telling.expected(each), 1, Integer::sum);
    }
    assertThat(counts).hasSize(3).allSatisfy((shown, count) -> assertThat(count).isGreaterThan(50));
  }

  private static final class Telling {
    final List<Said> said = new ArrayList<>();
    private final List<Sanction> sanctions = new ArrayList<>();
    private final Conference conference = new Conference();
    private final Device ana = conference.admit("Ana", Role.ORGANISER);
    private final Device ben = conference.attendee("Ben");
    private final boolean isPublic;
    private final Random random;
    private final Site hall;
    private final Site garden;
    private int lastMeeting = -1;

    Telling(JoinRule rule, Random random) throws Refused {
      this.random = random;
      isPublic = rule == JoinRule.PUBLIC;
      hall = Site.founding(conference, ana, rule, PowerLevels.USUAL);
      hall.act(ana, new Action.Invite(ben.user()));
      garden = hall.split();
    }

    void step(int now) throws Refused {
      int roll = random.nextInt(100);
      if (roll < 45) talk(now);
      else if (roll < 60) meet(now);
      else if (holds(Sort.LOST_BADGE)) talk(now);
      else if (roll < 72) muteOrUnmute(now);
      else if (roll < 78) banOrUnban(now);
      else if (roll < 99 && isBanned()) banOrUnban(now);
      else if (roll < 87) kick(now);
      else if (roll < 99) invite();
      else loseBadge(now);
    }

    private void talk(int now) {
      try {
        if (garden.membership(ben) != Membership.JOINED) garden.join(ben);
        said.add(new Said(garden.post(ben, "at " + now), now));
      } catch (Refused refusal) {
        assertThat(sanctions).as("he is refused").isNotEmpty();
      }
    }

    void meet(int now) {
      hall.meet(garden);
      lastMeeting = now;
      for (Sanction each : sanctions) each.nextMeeting = Math.min(each.nextMeeting, now);
    }

    private void muteOrUnmute(int now) throws Refused {
      boolean isMuted = holds(Sort.MUTE);
      hall.setLevel(ana, ben, isMuted ? 0 : -1);
      if (isMuted) lift(Sort.MUTE);
      else sanctions.add(new Sanction(Sort.MUTE, now, lastMeeting));
    }

    private void banOrUnban(int now) throws Refused {
      if (!isBanned()) {
        hall.act(ana, new Action.Ban(ben.user()));
        sanctions.add(new Sanction(Sort.BAN, now, lastMeeting));
        return;
      }
      hall.act(ana, new Action.Unban(ben.user()));
      for (Sanction each : sanctions) each.unbannedAt = Math.min(each.unbannedAt, now);
      if (isPublic) lift(Sort.BAN);
    }

    /** One from a public room stops no talk. */
    private void kick(int now) throws Refused {
      if (hall.membership(ben) == Membership.LEFT) return;
      hall.act(ana, new Action.Kick(ben.user()));
      if (!isPublic) sanctions.add(new Sanction(Sort.KICK, now, lastMeeting));
    }

    private void invite() throws Refused {
      if (hall.membership(ben) != Membership.LEFT) return;
      hall.act(ana, new Action.Invite(ben.user()));
      lift(Sort.KICK);
      lift(Sort.BAN);
    }

    private void loseBadge(int now) {
      Cut cut = hall.history.cutOf(ben.user());
      long clock = conference.nowMillis();
      hall.add(
          Revocation.ofBadge(conference.organiser, ben.user(), Revocation.Reason.LOST, cut, clock));
      sanctions.add(new Sanction(Sort.LOST_BADGE, now, lastMeeting));
    }

    private void lift(Sort sort) {
      for (Sanction each : sanctions) each.isLifted |= each.sort == sort;
    }

    private boolean holds(Sort sort) {
      return sanctions.stream().anyMatch(each -> each.sort == sort && !each.isLifted);
    }

    private boolean isBanned() {
      return hall.membership(ben) == Membership.BANNED;
    }

    Shown expected(Said talk) {
      Shown shown = Shown.PLAINLY;
      for (Sanction each : sanctions) {
        boolean racedIt = each.lastMeeting < talk.at && talk.at < each.nextMeeting;
        boolean isUnderABan =
            each.sort == Sort.BAN && each.at < talk.at && talk.at < each.unbannedAt;
        if (!racedIt || (each.isLifted && !isUnderABan)) continue;
        if (each.at < talk.at || isBanned()) return Shown.NOT_AT_ALL;
        shown = Shown.FOLDED;
      }
      return shown;
    }

    void check(String where) {
      for (Said each : said) {
        if (each.at > lastMeeting) continue;
        Entry entry = hall.room.entry(hall.placed(each.message));
        Shown shown =
            entry.isUnwitnessed()
                ? Shown.FOLDED
                : entry.isShown() ? Shown.PLAINLY : Shown.NOT_AT_ALL;
        assertThat(shown).as("%s: said at %d", where, each.at).isEqualTo(expected(each));
      }
    }
  }
}
