package harbor.node.story;

import static harbor.node.story.TwoHalls.TALK;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.node.story.TwoHalls.Act;
import harbor.room.Action;
import harbor.room.Room;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** In its own rooms, a phone that holds only those ends with a server's verdicts. */
class PartialVerdictsTest {
  private static final int MINUTE = 60_000;

  private record Guest(Peer host, Device device) {}

  static LongStream seeds() {
    return LongStream.range(0, 12L * Integer.getInteger("fuzz.times", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underRandomMembershipsSanctionsAndFaults(long seed) {
    Trial trial = new Trial(seed);
    for (int step = 0; step < 300; step++) trial.step();

    trial.story.lines.mend();
    trial.story.venue.pass(20 * MINUTE);

    Peer server = trial.story.north;
    List<Verdict> compared = new ArrayList<>();
    for (Peer phone : trial.phones) {
      for (EventId room : trial.rooms) {
        Room atServer = requireNonNull(server.replica().room(room));
        if (atServer.membership(phone.device.user()) != Membership.JOINED) continue;
        assertThat(verdictsIn(room, phone)).as("at %s", phone).isEqualTo(verdictsIn(room, server));
        if (phone.replica().isPartial()) compared.addAll(verdictsIn(room, phone).values());
      }
    }
    assertThat(compared).contains(Verdict.ACCEPTED).anyMatch(each -> !each.isAccepted());
  }

  private static Map<EventId, Verdict> verdictsIn(EventId room, Peer peer) {
    Map<EventId, Verdict> verdicts = new TreeMap<>();
    for (Placed each : Pages.ofRoom(peer.disk.events(), room))
      verdicts.put(each.id(), peer.replica().history().verdict(each));
    return verdicts;
  }

  /** Guests talk and moderate at all four servers, and three phones are in a room or two each. */
  private static final class Trial {
    final TwoHalls story;
    final List<EventId> rooms = new ArrayList<>();
    final List<Peer> phones = new ArrayList<>();
    private final List<Guest> guests = new ArrayList<>();
    private final Random random;

    Trial(long seed) {
      story = new TwoHalls(seed, true);
      random = story.venue.random;
      for (int i = 0; i < 10; i++) {
        Peer host = any(story.servers);
        guests.add(new Guest(host, story.guest(host, story.venue.print("guest", Role.ATTENDEE))));
      }
      Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
      for (Guest each : guests.subList(0, 5))
        rooms.add(story.act(each.host(), each.device(), EventId.VENUE, create).id());
      story.settle();
      story.venue.pass(10 * MINUTE);
      for (Guest each : guests)
        for (int i = 0; i < 4; i++)
          story.act(each.host(), each.device(), any(rooms), new Action.Join());
      for (int i = 0; i < 3; i++) {
        Peer phone = story.venue.bystander("phone " + i);
        phones.add(phone);
        story.lines.connect(phone, story.north, story.south);
        for (int j = 0; j < 2; j++) story.act(phone, phone.device, any(rooms), new Action.Join());
      }
    }

    /** Whatever the rules or the guard refuse is simply not done. */
    void step() {
      story.venue.pass(random.nextInt(4_000));
      Guest guest = any(guests);
      Peer phone = any(phones);
      int room = random.nextInt(rooms.size());
      int die = random.nextInt(100);
      if (die < 60) story.ask(guest.host(), guest.device(), rooms.get(room), TALK);
      else if (die < 76) story.ask(phone, phone.device, rooms.get(room), TALK);
      else if (die < 84) sanction(guest.device().user(), room);
      else if (die < 87) story.lines.cutOff(phone);
      else if (die < 90) story.lines.cutOff(any(story.servers));
      else if (die < 92) story.lines.restart(phone, phone::restart);
      else if (die < 93) story.lines.restart(phone, () -> phone.restartWith(new MemoryStore()));
      else story.lines.mend();
    }

    private void sanction(UserId subject, int room) {
      if (random.nextInt(8) == 0) {
        Cut cut = story.north.replica().history().cutOf(subject);
        Revocation.Reason reason = Revocation.Reason.values()[random.nextInt(4)];
        story.north.publish(story.venue.revoke(subject, reason, cut));
        return;
      }
      Act act = any(List.of(Act.values()));
      Peer server = any(story.servers);
      Guest signer = act.spansVenue() ? new Guest(server, story.olgaAt(server)) : guests.get(room);
      EventId where = act.spansVenue() ? EventId.VENUE : rooms.get(room);
      story.ask(signer.host(), signer.device(), where, act.against(subject));
    }

    private <T> T any(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
