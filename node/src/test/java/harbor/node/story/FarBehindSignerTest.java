package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Olga signs an act while she is behind by any amount, and two servers that are cut off from each
 * other hold what she lacks. After the healing, all that either had in time counts everywhere, and
 * nothing does that was said afterwards, whatever date it claims.
 */
class FarBehindSignerTest {
  private static final int MINUTE = 60_000;

  /** How many messages of one person she lacks. The last is more than two slices of a review. */
  private static final int[] BACKLOGS = {1, 40, 300, 2_100};

  enum Act {
    BAN,
    KICK_FROM_A_CLOSED_ROOM,
    MUTE,
    LOST_BADGE,
    RETIREMENT,
    CLOSING
  }

  @ParameterizedTest
  @EnumSource
  void allThatAServerHadInTimeComesBackAndNothingElse(Act act) {
    for (int i = 0; i < BACKLOGS.length; i++) {
      Telling telling = new Telling(act, 10L * act.ordinal() + i);
      telling.talk(BACKLOGS[i]);
      telling.sign();
      telling.talkOn();
      telling.healAndCheck();
    }
  }

  private static final class Telling {
    private final Act act;
    private final Random random;
    private final Conference venue;
    private final Peer home;
    private final Peer gateway;
    private final Peer olga;
    private final Peer ana;
    private final List<Event> inTime = new ArrayList<>();
    private final List<UserId> members = new ArrayList<>();
    private final List<UserId> intruders = new ArrayList<>();

    /** The server of Ana's hall, which alone has her talk. */
    private final Peer witness;

    Telling(Act act, long seed) {
      this.act = act;
      venue = new Conference(seed);
      random = venue.random;
      home = venue.home();
      gateway = venue.gateway("gateway");
      olga = new Peer(venue, venue.organiser);
      ana = venue.bystander("ana");
      witness = random.nextBoolean() ? home : gateway;
      if (act != Act.CLOSING) ana.act(new Action.Join());
      venue.meet(olga, ana);
      if (act == Act.KICK_FROM_A_CLOSED_ROOM) olga.act(new Action.SetJoinRule(JoinRule.INVITE));
      venue.meet(home, gateway, olga, ana);
    }

    void talk(int count) {
      if (act == Act.CLOSING) {
        join(ana, witness, members);
        for (int i = Math.min(count, 300); i > 0; i -= 10)
          join(venue.bystander("member " + i), random.nextBoolean() ? home : gateway, members);
      }
      int seen = act == Act.CLOSING ? 0 : random.nextInt(5);
      for (int i = 0; i < seen + count; i++) {
        Event said = ana.post("Before " + i);
        inTime.add(said);
        witness.publish(said);
        if (i < seen) olga.publish(said);
        venue.pass(random.nextInt(40));
        if (random.nextInt(count + 1) == 0) witness.restart();
      }
    }

    private void join(Peer joiner, Peer server, List<UserId> group) {
      server.publish(joiner.device.enrolment());
      server.publish(joiner.act(new Action.Join()));
      group.add(joiner.device.user());
      if (!joiner.equals(ana)) joiner.switchOff();
    }

    void sign() {
      venue.pass(2_000 + random.nextInt(10 * MINUTE));
      UserId user = ana.device.user();
      Revocation.Reason lost = Revocation.Reason.LOST;
      switch (act) {
        case BAN -> olga.act(new Action.Ban(user));
        case KICK_FROM_A_CLOSED_ROOM -> olga.act(new Action.Kick(user));
        case MUTE -> olga.act(new Action.SetPower(PowerLevels.USUAL.with(user, -1)));
        case LOST_BADGE ->
            olga.publish(venue.revoke(user, lost, olga.replica().history().cutOf(user)));
        case RETIREMENT -> olga.actIn(EventId.VENUE, new Action.Retire(user, lost));
        case CLOSING -> olga.act(new Action.SetJoinRule(JoinRule.INVITE));
      }
      venue.pass(2_000 + random.nextInt(10 * MINUTE));
    }

    void talkOn() {
      for (long skewMillis : new long[] {0, -60L * MINUTE}) {
        Peer speaker = ana;
        if (act == Act.CLOSING) {
          speaker = new Peer(venue, venue.enrol("intruder", Role.ATTENDEE), skewMillis);
          witness.publish(speaker.device.enrolment());
          witness.publish(speaker.act(new Action.Join()));
          intruders.add(speaker.device.user());
        }
        witness.publish(speaker.post("After"));
      }
      if (act == Act.CLOSING) {
        inTime.add(ana.post("A member goes on"));
        witness.publish(inTime.get(inTime.size() - 1));
      } else {
        Event last = inTime.get(inTime.size() - 1);
        witness.publish(backdatedAfter(last));
      }
      if (random.nextBoolean()) witness.reboot();
    }

    /** As a modified client would sign it: a fork, just after her last honest message. */
    private Event backdatedAfter(Event last) {
      RoomEvent honest = (RoomEvent) last;
      Citations cited =
          new Citations(
              null,
              requireNonNull(ana.replica().history().placed(last.id())).membership(),
              List.of());
      Body body = new Body.Message("Backdated");
      Draft draft =
          new Draft(venue.creation.id(), 0, null, last.clock() + 1, null, cited, List.of(), body);
      return ana.device.sign(draft.advancedBy(honest.advance()));
    }

    void healAndCheck() {
      venue.internet.connect(olga);
      venue.pass(random.nextInt(2 * MINUTE));
      venue.internet.connect(gateway);
      venue.pass(5 * MINUTE);

      for (Peer each : List.of(home, gateway, olga)) {
        String where = act + " of " + inTime.size() + " at " + each + ", had by " + witness;
        List<Event> shown = each.timeline();
        assertThat(shown.size()).as(where).isEqualTo(inTime.size());
        assertThat(shown).as(where).isEqualTo(inTime);
        Room room = requireNonNull(each.replica().room(venue.creation.id()));
        assertThat(members).as(where).allMatch(user -> room.membership(user) == Membership.JOINED);
        assertThat(intruders).as(where).allMatch(user -> room.membership(user) == Membership.NONE);
      }
    }
  }
}
