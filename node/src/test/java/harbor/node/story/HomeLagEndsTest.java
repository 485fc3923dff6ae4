package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.commit.Request;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that is behind the home server signs no ban, so that state must end once online. */
class HomeLagEndsTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(11);
  private final Peer home = venue.home();
  private final Peer gateway = venue.gateway("gateway");
  private final Peer ben = venue.member("ben");
  private final Peer cy = venue.member("cy");

  @BeforeEach
  void goOnline() {
    venue.internet.connect(gateway);
    venue.meet(home, ben, cy);
    venue.pass(15 * MINUTE);
    assertThat(ask(new Action.Join()).refusals).isEmpty();
    venue.awaitAgreement(gateway, home);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenTheHomeServerHasLostWhatItCounted(boolean fromBackup) {
    MemoryStore backup = home.disk.copy();
    fallBehind();
    gateway.restart();

    home.restartWith(fromBackup ? backup : new MemoryStore());

    bansWithin(2 * MINUTE);
  }

  @Test
  void whenWhatItLackedCanNeverBePlaced() {
    fallBehind();
    home.restart();
    Flooder flooder = new Flooder(venue, home);
    for (int i = 0; i < 100; i++) home.publish(flooder.mischief());

    bansWithin(2 * MINUTE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenWhatItLackedIsVoid(boolean homeIsFull) {
    PrintedBadge badge = venue.print("flooder", Role.ATTENDEE);
    fallBehind();
    Flooder atGateway = new Flooder(venue, badge, gateway);
    atGateway.flood(1_000, 4_000, atGateway::mischief);
    venue.pass(MINUTE);
    home.restart();
    Flooder atHome = new Flooder(venue, badge, home);
    Event spam = atHome.push(atHome.message());
    for (int i = 0; i < 20; i++) atHome.push(atHome.message());
    assertThat(home.holds(spam)).isTrue();
    assertThat(gateway.replica().history().isVoid(spam.id())).isTrue();
    home.disk.setFull(homeIsFull);

    bansWithin(2 * MINUTE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void whenTheHomeServerIsFull(int unsent) {
    fallBehind();
    for (int i = 0; i < unsent; i++) gateway.publish(cy.post("Unsent " + i));
    home.restart();
    home.disk.setFull(true);

    bansWithin(2 * MINUTE);
  }

  @Test
  void whileTalkNeverPauses() {
    fallBehind();
    home.restart();
    keepTalking();

    bansWithin(MINUTE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whileANeighbourKeepsSpeakingOfEventsThatDoNotExist(boolean names) {
    fallBehind();
    Supplier<Item> lie =
        () ->
            names
                ? new Item.Have(Item.Tone.BULK, venue.random.ints(20).boxed().toList())
                : countOf(1_000 + venue.random.nextInt(1_000));
    for (int i = 0; i < 1_200; i++)
      venue.after(500L * i, () -> DamagedNameTest.hears(gateway, ben, lie.get()));
    home.restart();
    keepTalking();

    bansWithin(MINUTE);
  }

  /** The gateway has had a part of a catch-up, and the home server is off. */
  private void fallBehind() {
    loseInternet();
    home.restart();
    for (int i = 0; i < 600; i++) home.publish(ben.post("Missed " + i + " " + "x".repeat(200)));
    venue.internet.throttle(gateway, 400_000);
    int held = gateway.held().size();
    venue.within(5 * MINUTE, () -> gateway.held().size() > held);
    loseInternet();
    venue.pass(MINUTE);
    assertThat(ask(new Action.SetJoinRule(JoinRule.INVITE)).refusals).isNotEmpty();
  }

  private void loseInternet() {
    home.switchOff();
    venue.internet.stall();
  }

  private void keepTalking() {
    for (int i = 0; i < 1_200; i++) {
      Event news = cy.post("News " + i);
      venue.after(250L * i, () -> home.publish(news));
    }
  }

  private Item countOf(int events) {
    return new Item.Summary(
        0, List.of(new Item.Digest(Range.ALL, events, venue.random.nextLong())));
  }

  /** While it hears the home server, a ban waits for as long as it is behind. */
  private void bansWithin(long millis) {
    long end = venue.steadyMillis() + millis;
    venue.within(millis, () -> gateway.replica().status().online());
    venue.pass(1_000);
    venue.within(
        end - venue.steadyMillis(),
        () -> ask(new Action.Ban(ben.device.user())).refusals.isEmpty());
  }

  private Reply ask(Action action) {
    Reply reply = new Reply();
    Request request = new Request(venue.organiser, venue.creation.id(), action, null);
    gateway.tell(each -> each.submit(request, reply));
    venue.within(10_000, reply::hasCome);
    return reply;
  }
}
