package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.commit.Request;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.sync.frame.Item;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Two home servers with a gateway each. Olga moderates, and Sam is her subject. */
final class TwoHalls {
  private static final int MINUTE = 60_000;
  static final Action TALK = new Action.Post("Still here", null);

  enum Act {
    BAN,
    KICK,
    DEMOTION,
    CLOSING,
    VENUE_BAN,
    RETIREMENT;

    Action against(UserId user) {
      return switch (this) {
        case BAN, VENUE_BAN -> new Action.Ban(user);
        case KICK -> new Action.Kick(user);
        case DEMOTION -> new Action.SetPower(PowerLevels.USUAL.with(user, -1));
        case CLOSING -> new Action.SetJoinRule(JoinRule.INVITE);
        case RETIREMENT -> new Action.Retire(user, Revocation.Reason.STOLEN);
      };
    }

    boolean spansVenue() {
      return this == VENUE_BAN || this == RETIREMENT;
    }

    boolean mustKeep(RoomEvent event) {
      if (this == CLOSING) return event.kind() == Kind.JOIN;
      return event.kind() == Kind.INVITE || (this != VENUE_BAN && event.isTalk());
    }
  }

  final Conference venue;
  final Peer north;
  final Peer south;
  final Peer east;
  final Peer west;
  final Peer phone;
  final List<Peer> servers;
  final Backbone lines;
  final EventId room;
  final PrintedBadge sam;
  final List<RoomEvent> made = new ArrayList<>();
  private final Map<Peer, Device> olgas = new HashMap<>();

  /**
   * @param isBusy so much is said elsewhere that a phone takes only its own rooms
   */
  TwoHalls(long seed, boolean isBusy) {
    venue = new Conference(seed);
    north = new Peer(venue, venue.enrol("north", Role.HOME));
    south = new Peer(venue, venue.enrol("south", Role.HOME));
    east = venue.gateway("east");
    west = venue.gateway("west");
    servers = List.of(north, south, east, west);
    lines = new Backbone(venue, north, south);
    lines.connect(east, north, south);
    lines.connect(west, south, north);
    venue.pass(MINUTE);
    Device rita = guest(north, venue.print("rita", Role.ATTENDEE));
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    room = act(north, rita, EventId.VENUE, create).id();
    EventId other = act(north, rita, EventId.VENUE, create).id();
    for (int i = 0; isBusy && i < Item.Appetite.EVENTS_MAX + 100; i++)
      act(north, rita, other, new Action.Post("word " + i, null));
    sam = venue.print("sam", Role.ATTENDEE);
    PrintedBadge olga = venue.print("olga", Role.ORGANISER);
    for (Peer each : servers) olgas.put(each, guest(each, olga));
    phone = new Peer(venue, Device.enrol(olga, SigningKey.generate(venue.random)));
    olgas.put(phone, phone.device);
    settle();
  }

  Device guest(Peer host, PrintedBadge badge) {
    Device device = Device.enrol(badge, SigningKey.generate(venue.random));
    host.tell(each -> each.host(device.enrolment(), refusal -> {}));
    return device;
  }

  /** Sam talks and invites someone, and a newcomer joins. */
  void liven(Peer host, int messages) {
    Device device = guest(host, sam);
    act(host, device, room, new Action.Join());
    for (int i = 0; i < messages; i++) {
      String text = new BigInteger(12_000, venue.random).toString(36);
      made.add(act(host, device, room, new Action.Post(text, null)));
    }
    UserId friend = venue.enrol("friend", Role.ATTENDEE).user();
    made.add(act(host, device, room, new Action.Invite(friend)));
    Device newcomer = guest(host, venue.print("newcomer", Role.ATTENDEE));
    made.add(act(host, newcomer, room, new Action.Join()));
  }

  void settle() {
    venue.awaitAgreement(servers.toArray(Peer[]::new));
    venue.pass(MINUTE);
  }

  void olgaJoins(Peer host) {
    act(host, olgaAt(host), room, new Action.Join());
  }

  void switchOnPhone() {
    lines.connect(phone, north, south);
    venue.pass(MINUTE);
  }

  Device olgaAt(Peer host) {
    return requireNonNull(olgas.get(host));
  }

  Reply attempt(Peer host, Act act) {
    EventId where = act.spansVenue() ? EventId.VENUE : room;
    return ask(host, olgaAt(host), where, act.against(sam.badge().user()));
  }

  /** Tries until it is signed, or is sent to a server. */
  Reply insist(Peer host, Act act) {
    return insist(host, act, () -> {});
  }

  Reply insist(Peer host, Act act, Runnable whileRefused) {
    Set<Peer> connected = lines.connectedTo(host);
    List<RoomEvent> owed =
        made.stream()
            .filter(act::mustKeep)
            .filter(event -> connected.stream().anyMatch(each -> accepts(each, event)))
            .toList();
    long end = venue.steadyMillis() + 5 * MINUTE;
    Reply reply = attempt(host, act);
    while (reply.refusals.contains(Refused.Reason.CATCHING_UP)) {
      assertThat(venue.steadyMillis()).as("the refusal ends").isLessThan(end);
      whileRefused.run();
      venue.pass(500);
      reply = attempt(host, act);
    }
    if (reply.refusals.isEmpty()) {
      var order = host.replica().arrivals();
      long signedAt = order.arrivalOf(reply.event().id());
      assertThat(owed.stream().map(each -> order.arrivalOf(each.id())))
          .as("what %s had at its %s", host, act)
          .allMatch(arrival -> arrival > 0 && arrival < signedAt);
    }
    return reply;
  }

  RoomEvent act(Peer host, Device author, EventId where, Action action) {
    List<RoomEvent> signed = new ArrayList<>();
    venue.within(3 * MINUTE, () -> signed.addAll(ask(host, author, where, action).confirmations));
    return signed.get(0);
  }

  Reply ask(Peer host, Device author, EventId where, Action action) {
    Reply reply = new Reply();
    host.tell(each -> each.submit(new Request(author, where, action, null), reply));
    venue.within(10_000, reply::hasCome);
    return reply;
  }

  static boolean accepts(Peer peer, RoomEvent event) {
    History history = peer.replica().history();
    Placed placed = history.placed(event.id());
    return placed != null && history.verdict(placed).isAccepted();
  }
}
