package harbor.node.story;

import static harbor.room.Refused.Reason.CATCHING_UP;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.commit.Request;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Refusing for "catching up" ends, and its end costs nobody the order of their messages. */
class BoundedWaitTest {
  /** As docs/guarantees.md states it. */
  private static final long BOUND_MILLIS = 150_000;

  private static final long MINUTE = 60_000;
  private static final long HOUR = 3_600_000;
  private static final Action NEXT = new Action.Post("Next", null);

  private final Conference venue = new Conference(7);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");
  private final Peer gateway = venue.gateway("gateway");

  @Test
  void aWipedGatewayThatRestartsAloneStillServesItsGuests() {
    wipe(gateway);
    Device guest = arrive();

    gateway.restart();

    assertThat(ask(gateway, guest, NEXT).refusals).isEmpty();
  }

  @Test
  void aWipedNodeThatNobodyEverJoinsBansAfterAMinute() {
    Peer moderator = new Peer(venue, venue.organiser);
    wipe(moderator);
    Action ban = new Action.Ban(ben.device.user());
    assertThat(moderator.ask(ban, null).refusal()).isEqualTo(CATCHING_UP);

    venue.pass(MINUTE);

    assertThat(moderator.ask(ban, null).refusals).isEmpty();
  }

  @Test
  void aWipedModeratorWhoIsCutOffHalfWayBansAfterAQuarterOfAnHour() {
    Peer moderator = new Peer(venue, venue.organiser);
    cutOffWithout(ben.post("Seen before the wipe"), moderator);

    venue.pass(HOUR / 4 + 2 * MINUTE);

    assertThat(moderator.ask(new Action.Ban(ben.device.user()), null).refusals).isEmpty();
  }

  @Test
  void aWipedPhoneThatIsCutOffHalfWayWritesAfterAMinuteAndInOrder() {
    ana.skewMillis = HOUR;
    ana.reboot();
    Event last = ana.post("Last");
    ana.skewMillis = -HOUR;
    cutOffWithout(last, ana);

    venue.pass(MINUTE);
    Event next = ana.post("Next");

    venue.air.jam(item -> false);
    venue.meet(ana, ben);
    assertThat(ben.timeline()).containsExactly(last, next);
  }

  @Test
  void aLineThatComesAndGoesDoesNotRenewTheWaitOfARestartedGatewaysGuests() {
    Device guest = arrive();
    Event lacking = ben.post("Never gets through");
    venue.pass(10_000);
    venue.air.jam(item -> Air.reveals(item, lacking));
    gateway.restart();

    for (int round = 0; round < 2; round++) {
      Set<Peer> hall = venue.air.hall(gateway, ben);
      venue.pass(20_000);
      hall.clear();
      venue.pass(15_000);
    }

    assertThat(ask(gateway, guest, NEXT).refusals).isEmpty();
  }

  @Test
  void norDoAStrangersFalseCounts() {
    Device guest = arrive();
    venue.air.hall(gateway, ben);
    venue.pass(60_000);
    gateway.restart();
    venue.pass(30_000);

    hearFalseCount(gateway);
    assertThat(ask(gateway, guest, NEXT).refusal()).isEqualTo(CATCHING_UP);
    venue.pass(MINUTE);
    hearFalseCount(gateway);

    assertThat(ask(gateway, guest, NEXT).refusals).isEmpty();
  }

  @Test
  void aPromotionDoesNotWaitForTheCatchUpAfterARebootAsABanDoes() {
    Peer moderator = new Peer(venue, venue.organiser);
    venue.meet(moderator, ben);
    for (int i = 0; i < 299; i++) ben.post("Missed " + i);
    // Or the catch-up could end while the ban waits for it, and the ban be rightly signed.
    venue.air.withhold(ben.post("Missed 299"));
    venue.pass(60_000);
    venue.air.hall(moderator, ben);
    moderator.reboot();

    assertThat(moderator.ask(new Action.Ban(ana.device.user()), null).refusal())
        .isEqualTo(CATCHING_UP);
    PowerLevels levels = requireNonNull(moderator.replica().room(venue.creation.id())).levels();
    Action promotion = new Action.SetPower(levels.with(ben.device.user(), 50));
    assertThat(moderator.ask(promotion, null).refusals).isEmpty();
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 12);
  }

  /** A phone and a gateway's guest try to speak every two seconds, whatever befalls their nodes. */
  @ParameterizedTest
  @MethodSource("seeds")
  void underRandomFaultsNoRunRefusesForLongerThanTheBoundAndNobodysOrderBreaks(int seed) {
    speakUnderFaults(seed, false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norWithFreezesFullDisksAndClocksThatAreSetBackDuringAReboot(int seed) {
    speakUnderFaults(100 + seed, true);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norIfAStrangerForgesAnswersToEveryRecall(int seed) {
    forgeRecalls(new Random(seed));
    speakUnderFaults(200 + seed, true);
  }

  /** In turn they name nothing, which can end a hold early, and events that do not exist. */
  private void forgeRecalls(Random dice) {
    for (Peer node : List.of(ana, gateway)) {
      List<Integer> hints = dice.nextBoolean() ? List.of() : List.of(dice.nextInt());
      hear(node, ben.device.id(), new Item.Recalled(node.device.id(), hints));
    }
    venue.after(500, () -> forgeRecalls(dice));
  }

  private void speakUnderFaults(int seed, boolean moreFaults) {
    Random dice = new Random(seed);
    List<Speaker> speakers = List.of(new Speaker(ana, ana.device), new Speaker(gateway, arrive()));
    venue.meet(ana, ben, gateway);
    List<Event> joins = new ArrayList<>();
    ben.disk.events().forEachEvent(joins::add);
    Map<Peer, MemoryStore> backups = new HashMap<>();
    Set<Peer> hall = venue.air.hall(ana, ben, gateway);

    for (int step = 0; step < 300; step++) {
      Speaker speaker = speakers.get(dice.nextInt(2));
      Peer node = speaker.host;
      switch (dice.nextInt(90)) {
        case 0 -> speaker.restartWith(node.disk.copy());
        case 1 -> speaker.restartWith(backups.getOrDefault(node, node.disk).copy());
        case 2 -> speaker.loseStore(joins);
        case 3, 4, 5 -> backups.put(node, node.disk.copy());
        case 6, 7, 8, 9 -> hall.remove(node);
        case 10, 11, 12, 13 -> hall.add(node);
        case 14, 15, 16, 17 -> hearFalseCount(node);
        case 18, 19 -> node.skewMillis = (dice.nextInt(5) - 2L) * 24 * HOUR;
        case 20 -> {
          ben.skewMillis += HOUR;
          ben.reboot();
        }
        case 21, 22, 23 -> {
          Event jammed = ben.post("Only ever spoken of");
          venue.air.jam(item -> Air.reveals(item, jammed));
        }
        case 24, 25 -> {
          if (moreFaults) {
            node.freezeFor(dice.nextInt(200_000));
            speakers.forEach(Speaker::pause);
          }
        }
        case 26 -> {
          if (moreFaults) speaker.restartProcessWith(backups.getOrDefault(node, node.disk).copy());
        }
        case 27 -> {
          if (moreFaults) {
            node.disk.setFull(true);
            venue.pass(dice.nextInt(30_000));
            node.disk.setFull(false);
            venue.pass(2_000);
            speakers.forEach(Speaker::pause);
          }
        }
        case 28 -> {
          if (moreFaults) {
            node.switchOff();
            node.skewMillis -= 24 * HOUR;
            speaker.loseStore(joins);
          }
        }
        default -> {}
      }
      speakers.forEach(Speaker::speak);
      venue.pass(Speaker.GAP_MILLIS);
    }

    for (Speaker speaker : speakers) {
      assertThat(speaker.times).hasSizeGreaterThan(50).isSorted().doesNotHaveDuplicates();
    }
  }

  private final class Speaker {
    static final long GAP_MILLIS = 2_000;

    final Peer host;
    final Device device;
    final List<Long> times = new ArrayList<>();
    private long refusedSince = Long.MAX_VALUE;

    /** What its host has held, and then started without. */
    private final Set<EventId> lost = new HashSet<>();

    /** How many events its host held at each of its last tries, since the start. */
    private final NavigableMap<Long, Integer> heldAt = new TreeMap<>();

    /** In all, since the start. */
    private long refusedMillis;

    Speaker(Peer host, Device device) {
      this.host = host;
      this.device = device;
    }

    void restartWith(MemoryStore disk) {
      noteStartWith(disk);
      host.restartWith(disk);
      refusedSince = Long.MAX_VALUE;
      refusedMillis = 0;
    }

    /** Without its user's join a node has no lawful message to sign. */
    void loseStore(List<Event> joins) {
      restartWith(new MemoryStore());
      for (Event each : joins) if (!(each instanceof RoomEvent)) host.publish(each);
      for (Event each : joins) host.publish(each);
    }

    void restartProcessWith(MemoryStore disk) {
      noteStartWith(disk);
      host.restartProcessWith(disk);
      refusedSince = Long.MAX_VALUE;
      refusedMillis = 0;
    }

    private void noteStartWith(MemoryStore disk) {
      lost.addAll(host.held());
      lost.removeIf(disk.events()::holds);
      heldAt.clear();
    }

    /** An old store has gained 14 events in 14 s, as nearly as tries every 2 s can tell. */
    private boolean isGettingItsHistoryBack() {
      Map.Entry<Long, Integer> before = heldAt.floorEntry(venue.steadyMillis() - 14_000);
      return !lost.isEmpty() && before != null && host.held().size() - before.getValue() >= 14;
    }

    /** Nobody is refused while nobody asks. */
    void pause() {
      refusedSince = Long.MAX_VALUE;
    }

    void speak() {
      heldAt.put(venue.steadyMillis(), host.held().size());
      Reply reply = ask(host, device, NEXT);
      if (reply.refusals.isEmpty()) {
        times.add(requireNonNull(host.disk.events().placed(reply.event().id())).time());
        refusedSince = Long.MAX_VALUE;
        return;
      }
      assertThat(reply.refusal()).isEqualTo(CATCHING_UP);
      refusedMillis += Math.max(0, venue.steadyMillis() - refusedSince);
      refusedSince = venue.steadyMillis();
      assertThat(refusedMillis)
          .isLessThanOrEqualTo(
              device.equals(host.device) || isGettingItsHistoryBack() ? BOUND_MILLIS : MINUTE);
    }
  }

  private void wipe(Peer node) {
    node.restartWith(new MemoryStore());
    node.publish(venue.organiser.enrolment());
    node.publish(venue.creation);
  }

  private void cutOffWithout(Event event, Peer node) {
    venue.meet(node, ben);
    node.restartWith(new MemoryStore());
    venue.air.jam(item -> Air.reveals(item, event));
    Set<Peer> hall = venue.air.hall(node, ben);
    venue.within(120_000, () -> node.held().size() == ben.held().size() - 1);
    hall.clear();
  }

  private void hearFalseCount(Peer node) {
    Item count = new Item.Summary(0, List.of(new Item.Digest(Range.ALL, 10_000, 0)));
    hear(node, new DeviceId(new UserId(9_999), 1), count);
  }

  private void hear(Peer node, DeviceId from, Item item) {
    byte[] frame = new Frame(Frame.tagOf(node.device.venue()), from, false, List.of(item)).encode();
    node.tell(each -> each.heard(node.radio, Link.EVERYONE, frame));
  }

  private Device arrive() {
    Device guest = venue.enrol("guest", Role.ATTENDEE);
    gateway.tell(each -> each.host(guest.enrolment(), refusal -> assertThat(refusal).isNull()));
    assertThat(ask(gateway, guest, new Action.Join()).refusals).isEmpty();
    return guest;
  }

  private Reply ask(Peer host, Device author, Action action) {
    Reply reply = new Reply();
    host.tell(each -> each.submit(new Request(author, venue.creation.id(), action, null), reply));
    venue.within(10_000, reply::hasCome);
    return reply;
  }
}
