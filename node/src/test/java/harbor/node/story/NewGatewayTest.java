package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;

/** A gateway that starts empty on the third day. The line's round trip is 80 ms. */
class NewGatewayTest {
  private static final int PEOPLE = 1_000;
  private static final int EVENTS_EACH = 70;

  private final Conference venue = new Conference(1);
  private final Peer home = venue.home();

  @Test
  void itGetsThousandsOfEventsASecondAndGivesWhatOnlyItHas() {
    fillHome();
    Peer gateway = venue.gateway("gateway");
    gateway.act(new Action.Join());
    Event offline = gateway.post("Said before the line was up");
    int held = home.replica().status().eventsHeld();

    venue.internet.connect(gateway);

    long startMillis = venue.steadyMillis();
    venue.within(300_000, () -> gateway.replica().status().eventsHeld() > held);
    assertThat(venue.steadyMillis() - startMillis).isLessThan(20_000);
    venue.within(30_000, () -> home.holds(offline));
    venue.awaitAgreement(gateway, home);
  }

  @Test
  void aGuestWhoJoinedLastSpeaksAndReadsWhileTheCopyHasHardlyBegun() {
    fillHome();
    PrintedBadge badge = venue.print("guest", Role.ATTENDEE);
    Device atHome = Device.enrol(badge, SigningKey.generate(venue.random));
    home.publish(atHome.enrolment());
    home.askAs(atHome, new Action.Join()).event();
    Event earlier = home.askAs(atHome, new Action.Post("Said at the other host", null)).event();
    Peer gateway = venue.gateway("gateway");
    venue.internet.throttle(gateway, 1_000_000);
    venue.internet.connect(gateway);

    Device guest = Device.enrol(badge, SigningKey.generate(venue.random));
    gateway.tell(replica -> replica.host(guest.enrolment(), refusal -> {}));
    gateway.tell(replica -> replica.expectGuest(guest.user()));

    venue.within(10_000, () -> gateway.shows(earlier));
    Event said = gateway.askAs(guest, new Action.Post("Said here", null)).event();
    venue.within(2_000, () -> home.disk.events().placed(said.id()) != null);
    assertThat(gateway.replica().status().eventsMissing()).isGreaterThan(PEOPLE * EVENTS_EACH / 2);
  }

  @Test
  void itSaysThatItIsFillingUntilItHasTheHistoryThoughItRestarts() {
    for (int i = 0; i < 300; i++)
      home.publish(venue.organisersMessage(noise(), venue.wallMillis(), 0));
    venue.pass(60_000);
    Peer gateway = venue.gateway("gateway");
    venue.internet.throttle(gateway, 100_000);
    venue.internet.connect(gateway);
    venue.pass(10_000);

    for (int second = 0; second < 20; second++) {
      if (second == 10) gateway.restart();
      venue.pass(1_000);
      assertThat(gateway.replica().isFilling()).isTrue();
      assertThat(gateway.replica().status().catchingUp()).isTrue();
    }

    venue.awaitAgreement(gateway, home);
    venue.within(30_000, () -> !gateway.replica().isFilling());
    assertThat(home.replica().isFilling()).isFalse();
  }

  @Test
  void oneThatOnlyFallsBehindLaterKeepsItsPages() {
    Peer gateway = venue.gateway("gateway");
    venue.internet.connect(gateway);
    venue.pass(60_000);
    venue.internet.stall();
    for (int i = 0; i < 300; i++)
      home.publish(venue.organisersMessage(noise(), venue.wallMillis(), 0));
    venue.internet.throttle(gateway, 100_000);

    venue.within(120_000, () -> gateway.replica().status().eventsMissing() > 100);

    assertThat(gateway.replica().isFilling()).isFalse();
  }

  private String noise() {
    return new BigInteger(30_000, venue.random).toString(36);
  }

  private void fillHome() {
    Notary trusting =
        new Notary() {
          @Override
          public boolean isSignedBy(Event event, Venue where, VerifyingKey key) {
            return true;
          }
        };
    History history =
        new History(home.device.venue(), home.disk.events(), trusting, new History.Observer() {});
    RawEvents raw = new RawEvents(venue.creation.id());
    long yesterday = venue.wallMillis() - 86_400_000;
    for (int person = 0; person < PEOPLE; person++) {
      Device author = venue.enrol("guest", Role.ATTENDEE);
      history.add(author.enrolment());
      RoomEvent last = null;
      for (long i = 0; i < EVENTS_EACH; i++) {
        Body body = i == 0 ? new Body.Join(null) : new Body.Message("Line " + i);
        long clock = yesterday + 100 * (i * PEOPLE + person);
        last = raw.sign(author, last, clock, clock, body);
        history.add(last);
      }
    }
    home.disk.commit();
    home.restart();
  }
}
