package harbor.room.seal;

import static java.util.Objects.requireNonNull;

import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Legibility;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.MemoryEventStore;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** One side of a split: a node at which any device can act in one sealed room. */
final class Hall {
  /** What all halls share. */
  static final class Conference {
    final Random random;
    final SigningKey organiser;
    final List<PrintedBadge> badges = new ArrayList<>();
    long nowMillis = 1_800_000_000_000L;

    Conference(long seed) {
      random = new Random(seed);
      organiser = SigningKey.generate(random);
    }

    Device attendee() {
      UserId user = new UserId(badges.size());
      badges.add(PrintedBadge.issue(organiser, user, Role.ATTENDEE, "Guest", random));
      return newDeviceOf(user);
    }

    Device newDeviceOf(UserId user) {
      return Device.enrol(badges.get(user.number()), SigningKey.generate(random));
    }

    /** With null, as a hosted device is enrolled. */
    Device newDeviceOf(UserId user, @Nullable EncryptionKey encryptionKey) {
      PrintedBadge badge = badges.get(user.number());
      SigningKey key = SigningKey.generate(random);
      return new Device(
          badge.venue(), Enrolment.sign(badge, key.verifyingKey(), encryptionKey), key);
    }
  }

  final List<Event> events = new ArrayList<>();
  final MemoryEventStore store = new MemoryEventStore();
  History history;
  EventId roomId = EventId.VENUE;

  private final Conference conference;

  Hall(Conference conference) {
    this.conference = conference;
    history = open(conference, store);
  }

  private static History open(Conference conference, EventStore store) {
    Venue venue = new Venue(conference.organiser.verifyingKey());
    return new History(venue, store, Notary.PLAIN, new History.Observer() {});
  }

  void restart() {
    history = open(conference, store);
  }

  Hall found(Device creator, Device... members) throws Refused {
    roomId = act(creator, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL, true)).id();
    for (Device each : members) {
      act(creator, new Action.Invite(each.user()));
      act(each, new Action.Join());
    }
    return this;
  }

  Room room() {
    return requireNonNull(history.room(roomId));
  }

  Audience audience() {
    return Sealing.of(history).sealer.audienceOf(room(), Audience.Exclusions.NONE);
  }

  RoomEvent post(Device author, String text) throws Refused {
    return act(author, new Action.Post(text, null));
  }

  RoomEvent act(Device author, Action action) throws Refused {
    add(author.enrolment());
    Sealer sealer = Sealing.of(history).sealer;
    return sign(
        author,
        sealer.seal(author, roomId, action, conference.nowMillis, share -> sign(author, share)));
  }

  RoomEvent sign(Device author, Action action) throws Refused {
    return add(history.compose(author, roomId, action, conference.nowMillis += 1_000));
  }

  /** Signs what no honest author would, as the first of a chain. */
  RoomEvent forge(Device author, EventId membership, Body body) {
    Citations cited = new Citations(null, membership, List.of());
    long clock = conference.nowMillis += 1_000;
    return add(author.sign(new Draft(roomId, 0, null, clock, null, cited, List.of(), body)));
  }

  /** Returns how many it signed. */
  int grant(Device granter) throws Refused {
    KeyGrants keyGrants = Sealing.of(history).keyGrants;
    List<KeyGrants.Due> due = keyGrants.dueFrom(granter.id(), room());
    for (KeyGrants.Due each : due)
      sign(granter, requireNonNull(keyGrants.actionFor(granter, each)));
    return due.size();
  }

  <E extends Event> E add(E event) {
    if (history.add(event) == Admission.STORED) events.add(event);
    return event;
  }

  Hall split() {
    Hall other = new Hall(conference);
    other.hear(this);
    return other;
  }

  void hear(Hall other) {
    roomId = other.roomId;
    List.copyOf(other.events).forEach(this::add);
  }

  /** Its text, or else why it cannot be read. */
  String read(Device reader, Event post) {
    Placed placed = requireNonNull(history.placed(post.id()));
    RoomEvent opened = Sealing.of(history).opener.open(reader, room(), placed).roomEvent();
    if (opened.legibility() != Legibility.OPENED) return String.valueOf(opened.legibility());
    if (opened.body() instanceof Body.Reaction reaction) return reaction.key();
    return opened.body() instanceof Body.Edit edit
        ? edit.text()
        : ((Body.Message) opened.body()).text();
  }

  List<Event> shares() {
    List<Event> shares = new ArrayList<>();
    for (Placed each : history.related(Relation.REACTION, roomId)) shares.add(each.event());
    return shares;
  }
}
