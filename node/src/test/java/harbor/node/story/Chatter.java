package harbor.node.story;

import static java.util.Objects.requireNonNull;

import harbor.node.Listener;
import harbor.node.commit.Request;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Guests who talk at their hosts, some far more than others, and how long the talk takes. */
final class Chatter {
  private static final long STEP_MILLIS = 20;
  private static final double REPLY_SHARE = 0.2;

  record Guest(Device device, Peer host) {}

  private record Said(EventId id, Peer host, long atMillis) {}

  private final Conference venue;
  private final List<Guest> guests = new ArrayList<>();
  private final List<Said> said = new ArrayList<>();
  private final Map<Peer, Map<EventId, Long>> placedAt = new HashMap<>();
  private final Map<Peer, EventId> lastSaid = new HashMap<>();

  Chatter(Conference venue) {
    this.venue = venue;
  }

  /** They take turns, so that each host has some of those who say most. */
  void seat(int people, List<Peer> hosts) {
    for (int i = 0; i < people; i++) guests.add(join(Role.ATTENDEE, hosts.get(i % hosts.size())));
  }

  Guest join(Role role, Peer host) {
    Device device = venue.enrol("guest", role);
    host.tell(replica -> replica.host(device.enrolment(), refusal -> {}));
    host.askAs(device, new Action.Join()).event();
    return new Guest(device, host);
  }

  void unseatAt(Peer host) {
    guests.removeIf(each -> each.host == host);
  }

  /** Lets so much time pass. */
  void talk(long millis, double perSecond) {
    double owed = 0;
    for (long passed = 0; passed < millis; passed += STEP_MILLIS) {
      for (owed += perSecond * STEP_MILLIS / 1_000; owed >= 1; owed--) {
        double draw = venue.random.nextDouble();
        Guest guest = guests.get((int) (draw * Math.sqrt(draw) * guests.size()));
        say(guest, venue.random.nextDouble() < REPLY_SHARE ? lastSaid.get(guest.host) : null);
      }
      venue.pass(STEP_MILLIS);
    }
  }

  void say(Guest guest, @Nullable EventId target) {
    Action post = new Action.Post(new BigInteger(300, venue.random).toString(36), target);
    long now = venue.steadyMillis();
    Reply reply = new Reply();
    Request request = new Request(guest.device, venue.creation.id(), post, null);
    guest.host.tell(replica -> replica.submit(request, reply));
    if (!reply.hasCome()) venue.within(10_000, reply::hasCome);
    lastSaid.put(guest.host, reply.event().id());
    said.add(new Said(reply.event().id(), guest.host, now));
  }

  /** From now on it notes when each event can be shown there. */
  void watch(Peer reader) {
    Map<EventId, Long> times = new HashMap<>();
    placedAt.put(reader, times);
    reader
        .replica()
        .listen(
            new Listener() {
              @Override
              public void placed(Placed event) {
                times.put(event.id(), venue.steadyMillis());
              }
            });
  }

  /** How long each message of that time took to each of the readers, or has waited. In order. */
  List<Long> waits(long fromMillis, long toMillis, List<Peer> readers, Predicate<EventId> counts) {
    List<Long> waits = new ArrayList<>();
    for (Said each : said)
      for (Peer reader : readers)
        if (each.atMillis >= fromMillis
            && each.atMillis < toMillis
            && reader != each.host
            && counts.test(each.id))
          waits.add(
              requireNonNull(placedAt.get(reader)).getOrDefault(each.id, venue.steadyMillis())
                  - each.atMillis);
    waits.sort(null);
    return waits;
  }

  long p99Since(long millis, List<Peer> readers) {
    List<Long> waits = waits(millis, Long.MAX_VALUE, readers, id -> true);
    return waits.get(waits.size() * 99 / 100);
  }
}
