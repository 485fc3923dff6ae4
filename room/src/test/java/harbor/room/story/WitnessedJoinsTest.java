package harbor.room.story;

import static harbor.room.state.Membership.BANNED;
import static harbor.room.state.Membership.JOINED;
import static harbor.room.state.Membership.NONE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Revocation;
import harbor.room.identity.Role;
import harbor.room.window.Page;
import harbor.room.window.PageQuery;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stranger joins in the garden, and Ana closes the room in the hall without having seen it. */
class WitnessedJoinsTest extends Story {
  private final Device gateway = conference.admit("Gateway", Role.GATEWAY);
  private Site garden = hall;
  private Site phone = hall;
  private Event join = gateway.enrolment();
  private Event closing = join;

  @BeforeEach
  void closeWithoutHim() throws Refused {
    phone = hall.split();
    garden = hall.split();
    join = garden.act(stranger, new Action.Join());
    garden.post(stranger, "before");
    closing = hall.act(ana, new Action.SetJoinRule(JoinRule.INVITE));
    garden.post(stranger, "after");
    hall.meet(garden);
  }

  @Test
  void aServersWordMakesHimAMemberWithAllThatHeHasSaid() throws Refused {
    assertThat(hall.membership(stranger)).isEqualTo(NONE);

    vouch(gateway, join, closing);
    hall.post(stranger, "still here");
    hall.meet(garden);

    assertThat(garden.membership(stranger)).isEqualTo(JOINED);
    assertThat(garden.texts()).containsExactly("before", "after", "still here");
  }

  @Test
  void nobodyElsesWordDoes() throws Refused {
    vouch(mod, join, closing);
    hall.forgeServersKeep(ben, listing(join, closing));
    hall.act(gateway, new Action.Keep(List.of(join.id(), closing.id(), Body.Keep.MARK)));

    assertThat(hall.membership(stranger)).isEqualTo(NONE);
  }

  @Test
  void itSaysNothingOfAClosingThatItDoesNotList() throws Refused {
    vouch(gateway, join);

    assertThat(hall.membership(stranger)).isEqualTo(NONE);
  }

  @Test
  void norOfABan() throws Refused {
    Event ban = hall.act(mod, new Action.Ban(stranger.user()));

    vouch(gateway, join, closing, ban);

    assertThat(hall.membership(stranger)).isEqualTo(BANNED);
  }

  @Test
  void itFallsWithTheServersBadge() throws Refused {
    Cut cut = hall.history.cutOf(gateway.user());
    vouch(gateway, join, closing);

    long now = conference.nowMillis();
    hall.add(
        Revocation.ofBadge(
            conference.organiser, gateway.user(), Revocation.Reason.STOLEN, cut, now));
    hall.meet(garden);

    assertThat(hall.membership(stranger)).isEqualTo(NONE);
  }

  @Test
  void everyWindowHasIt() throws Refused {
    vouch(gateway, join, closing);
    for (int i = 0; i < 20; i++) hall.post(ben, "later " + i);

    Page page = requireNonNull(hall.history.page(PageQuery.newest(hall.roomId, 3)));
    page.events().forEach(phone::add);
    phone.history.moveWindow(hall.roomId, page.end().start());
    phone.add(join);
    phone.history.settle();

    assertThat(phone.membership(stranger)).isEqualTo(JOINED);
  }

  private void vouch(Device signer, Event... listed) throws Refused {
    hall.act(signer, new Action.Keep(listing(listed).talk()));
  }

  private static Body.Keep listing(Event... events) {
    List<EventId> ids = new ArrayList<>(List.of(Body.Keep.JOINS_MARK));
    for (Event each : events) ids.add(each.id());
    ids.sort(null);
    return new Body.Keep(ids);
  }
}
