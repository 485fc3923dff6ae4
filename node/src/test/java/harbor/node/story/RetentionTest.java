package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.sync.frame.Frame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that were fed different floods come to hold all that is retained, and fall quiet. */
class RetentionTest {
  private static final int MINUTE = 60_000;
  private static final Body HEAVY = new Body.Setting("", "x".repeat(8_000));

  private Conference venue = new Conference(0);
  private long clock;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aNodeThatKnowsOfTheOverdraftFetchesWhatABanKeeps(long seed) {
    venue = new Conference(seed);
    PrintedBadge eve = venue.print("eve", Role.ATTENDEE);
    Peer moderator = new Peer(venue, venue.organiser);
    Peer ana = venue.member("ana");
    Peer ben = venue.member("ben");
    venue.meet(moderator, ana, ben);
    Flooder flooder = new Flooder(venue, eve, moderator);
    for (int i = 0; i < 100; i++) flooder.push(flooder.message());
    venue.pass(MINUTE);
    moderator.act(new Action.Ban(eve.badge().user()));
    overdraw(ana, eve);

    venue.air.hall(moderator, ana, ben);
    venue.within(MINUTE, () -> ana.timeline().size() == 100);

    assertAgreeAndFallQuiet(moderator, ana, ben);
    assertThat(ana.timeline()).hasSize(100);
    assertThat(moderator.replica().history().hasOverdrafts()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void allLearnThatABadgeIsOverItsBudget(long seed) {
    venue = new Conference(seed);
    PrintedBadge badge = venue.print("eve", Role.ATTENDEE);
    Device accomplice = venue.enrol("mallory", Role.ATTENDEE);
    Peer ana = venue.member("ana");
    Peer ben = venue.member("ben");
    Peer cy = venue.member("cy");
    venue.meet(ana, ben, cy);
    Device eve = overdraw(ana, badge);
    ben.publish(eve.enrolment());
    overdraw(ben, badge);
    List<Event> chain = new ArrayList<>(List.of(next(eve, null, new Body.Join(null))));
    chain.add(next(eve, (RoomEvent) chain.get(0), new Body.Message("Buy now!")));
    List<Event> flood = new ArrayList<>(List.of(next(eve, null, HEAVY)));
    while (flood.size() < 64) flood.add(next(eve, (RoomEvent) flood.get(flood.size() - 1), HEAVY));

    retain(ben, accomplice, chain);
    retain(ana, accomplice, flood);
    assertThat(ben.timeline()).hasSize(1);
    venue.air.hall(ana, ben, cy);
    venue.within(120 * MINUTE, () -> ben.timeline().isEmpty());

    assertAgreeAndFallQuiet(ana, ben, cy);
    assertThat(cy.timeline()).isEmpty();
  }

  @Test
  void aVoidTwinDoesNotHideWhatIsRetained() {
    PrintedBadge badge = venue.print("eve", Role.ATTENDEE);
    Device eve = Device.enrol(badge, SigningKey.generate(venue.random));
    Peer moderator = new Peer(venue, venue.organiser);
    Peer ana = venue.member("ana");
    venue.meet(moderator, ana);
    RoomEvent join = next(eve, null, new Body.Join(null));
    Map<Integer, RoomEvent> tried = new HashMap<>();
    RoomEvent kept;
    RoomEvent twin;
    do {
      kept = next(eve, join, new Body.Message("Twin"));
      twin = tried.put(kept.id().hint(), kept);
    } while (twin == null);
    List.of(eve.enrolment(), join, kept).forEach(moderator::publish);
    List.of(eve.enrolment(), join, twin).forEach(ana::publish);
    moderator.act(new Action.Ban(eve.user()));
    overdraw(ana, badge);

    venue.air.hall(moderator, ana);

    assertAgreeAndFallQuiet(moderator, ana);
    assertThat(ana.timeline()).containsExactly(kept);
  }

  private void assertAgreeAndFallQuiet(Peer... peers) {
    venue.pass(60 * MINUTE);
    venue.air.said.clear();
    venue.pass(20 * MINUTE);
    for (Peer each : peers) {
      assertThat(each.timeline()).isEqualTo(peers[0].timeline());
      assertThat(each.replica().status().catchingUp()).isFalse();
    }
    assertThat(venue.air.said.stream().mapToLong(each -> Frame.encode(each.item()).length).sum())
        .as("beacons only")
        .isLessThan(20_000);
  }

  private void retain(Peer peer, Device accomplice, List<Event> chain) {
    Event last = chain.get(chain.size() - 1);
    Citations tip = new Citations(last.id(), null, List.of());
    peer.publish(accomplice.enrolment());
    peer.publish(
        accomplice.sign(
            new Draft(EventId.VENUE, 0, null, clock++, null, tip, List.of(), new Body.Leave())));
    Collections.reverse(chain);
    for (Event event : chain) peer.tell(replica -> replica.publish(event, refusal -> {}));
  }

  private Device overdraw(Peer peer, PrintedBadge badge) {
    Device device = Device.enrol(badge, SigningKey.generate(venue.random));
    peer.publish(device.enrolment());
    while (!peer.replica().history().hasOverdrafts()) peer.publish(next(device, null, HEAVY));
    return device;
  }

  private RoomEvent next(Device author, @Nullable RoomEvent previous, Body body) {
    return new RawEvents(venue.creation.id())
        .sign(author, previous, venue.wallMillis() + clock++, 0, body);
  }
}
