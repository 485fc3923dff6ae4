package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.sync.frame.Frame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one badge can do with validly signed events. */
class FloodTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(11);
  private final PrintedBadge badge = venue.print("flooder", Role.ATTENDEE);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");
  private final Peer cy = venue.member("cy");

  @Test
  void nodesThatWereFedDifferentFloodsStoreLittleAgreeAndFallQuiet() {
    venue.meet(ana, ben, cy);
    Event hello = cy.post("Hello");
    overdraw(ana);
    overdraw(ben);
    Flooder gentle = new Flooder(venue, badge, cy);
    Event spam = gentle.push(gentle.message());
    assertThat(cy.timeline()).containsExactly(hello, spam);

    venue.air.hall(ana, ben, cy);
    venue.pass(5 * MINUTE);
    long quietBytes = airBytesOver(20 * MINUTE);

    for (Peer each : List.of(ana, ben, cy)) {
      assertThat(each.timeline()).containsExactly(hello);
      assertThat(each.disk.heldBytes()).isLessThan(300_000);
      assertThat(each.replica().status().catchingUp()).isFalse();
    }
    assertThat(ana.held()).isNotEqualTo(ben.held());
    assertThat(quietBytes).as("beacons only").isLessThan(20_000);
  }

  /** No node is given all five, and the last has restarted since it took its own. */
  @Test
  void fiveKeysUnderOneTagOverdrawABadgeEverywhereWhoeverWasGivenWhich() {
    List<Device> devices =
        IntStream.of(210347, 261271, 702175, 775528, 1144808)
            .mapToObj(seed -> new SigningKey(ByteBuffer.allocate(32).putInt(seed).array()))
            .map(key -> Device.enrol(badge, key))
            .toList();
    Device first = devices.get(0);
    Peer flooder = new Peer(venue, first);
    flooder.act(new Action.Join());
    Event spam = flooder.post("Spam");
    venue.meet(ana, ben, cy, flooder);
    Event reply = cy.act(new Action.Post("Who is this?", spam.id()));
    for (Device each : devices.subList(1, 4)) ana.publish(each.enrolment());
    ben.publish(devices.get(4).enrolment());
    Set<Peer> hall = venue.air.hall(ana, ben);
    venue.pass(2 * MINUTE);
    hall.clear();
    ben.restart();

    Peer newcomer = venue.bystander("dee");
    venue.air.hall(ben, cy, newcomer);
    venue.pass(5 * MINUTE);

    assertThat(ana.replica().history().isOverdrawn(spam.id())).isTrue();
    for (Peer each : List.of(ben, cy, newcomer)) {
      assertThat(each.replica().history().isOverdrawn(spam.id())).isTrue();
      assertThat(each.timeline()).contains(reply).isEqualTo(ben.timeline());
      assertThat(each.replica().status().catchingUp()).isFalse();
    }
  }

  @Test
  void aReplyToAFloodIsShownByNodesThatRefuseTheFlood() {
    venue.meet(ana, ben, cy);
    Flooder flooder = new Flooder(venue, badge, ana);
    for (int i = 0; i < 10; i++) flooder.push(flooder.message());
    RoomEvent bait = flooder.push(flooder.message());
    Event reply = ana.act(new Action.Post("Who is this?", bait.id()));
    overdraw(ana);
    overdraw(ben);
    ben.restart();

    venue.air.hall(ana, ben);
    venue.within(10 * MINUTE, () -> ben.shows(reply));
    venue.pass(MINUTE);

    assertThat(ben.holds(bait)).isFalse();
    assertThat(ben.timeline()).containsExactly(reply).isEqualTo(ana.timeline());
    assertThat(airBytesOver(20 * MINUTE)).as("beacons only").isLessThan(20_000);
  }

  @Test
  void aFloodFromAFastLinkDoesNotHoldUpTalkThatCrossesAGateway() {
    Peer home = venue.home();
    Peer gateway = venue.gateway("gateway");
    Peer remote = venue.member("remote");
    venue.internet.connect(gateway);
    venue.internet.connect(remote);
    Set<Peer> hall = venue.air.hall(gateway, ana, ben, cy);
    IntStream.range(0, 4).forEach(i -> hall.add(venue.bystander("listener " + i)));
    venue.pass(2 * MINUTE);
    Flooder flooder = new Flooder(venue, badge, home);

    flooder.flood(300, 300 * 40, flooder::message);
    List<Long> waits = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      Event note = remote.post("Note " + i);
      for (Peer each : List.of(ana, ben, cy)) watch(each, note, venue.steadyMillis(), waits);
      venue.pass(1_000);
    }
    venue.within(10 * MINUTE, () -> waits.size() == 180);

    Collections.sort(waits);
    assertThat(waits.get(162)).as("p90, in ms").isLessThan(10_000);
  }

  private void overdraw(Peer victim) {
    Flooder flooder = new Flooder(venue, badge, victim);
    flooder.flood(1_000, 4_000, flooder::mischief);
    venue.pass(5_000);
  }

  private void watch(Peer peer, Event event, long sentAt, List<Long> waits) {
    if (peer.replica().history().placed(event.id()) != null) {
      waits.add(venue.steadyMillis() - sentAt);
    } else {
      venue.after(100, () -> watch(peer, event, sentAt, waits));
    }
  }

  private long airBytesOver(long millis) {
    venue.air.said.clear();
    venue.pass(millis);
    return venue.air.said.stream().mapToLong(each -> Frame.encode(each.item()).length).sum();
  }
}
