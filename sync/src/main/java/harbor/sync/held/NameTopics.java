package harbor.sync.held;

import harbor.room.event.Body;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.event.SignOut;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.frame.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Beside each room, a topic of what it takes to show its people: the last change of name of each
 * who has ever had a membership there, and in a sealed room their enrolments and sign-outs. Those
 * events are the venue's, and may count in many such topics. Each topic is read when it is first
 * asked for.
 */
public final class NameTopics {
  private record Name(long position, int hint) {}

  private static final class Topic {
    final RoomHints hints = new RoomHints();
    final Map<UserId, Name> names = new HashMap<>();

    void rename(UserId user, @Nullable Event profile) {
      Name before = names.remove(user);
      if (before != null) hints.remove(before.position(), before.hint());
      if (profile != null) names.put(user, add(profile));
    }

    Name add(Event event) {
      Name name = new Name(Range.positionOf(event.clock(), event.id().hint()), event.id().hint());
      if (!hints.contains(name.position(), name.hint())) hints.add(name.position(), name.hint());
      return name;
    }
  }

  private final Holdings holdings;

  /** By room hint. */
  private final Map<Integer, Topic> ready = new HashMap<>();

  NameTopics(Holdings holdings) {
    this.holdings = holdings;
  }

  /** The topic of a room's names from the room's own, and the other way round. */
  public static int twinOf(int topic) {
    return topic ^ Integer.MIN_VALUE;
  }

  /** Whether it is an event that only those need who share a room with its author. */
  public static boolean isPersonal(Event event) {
    return event.kind() == Kind.PROFILE
        || (event instanceof Enrolment enrolment && enrolment.badge().role() == Role.ATTENDEE);
  }

  public boolean isSealed(EventId room) {
    Placed first = holdings.placed(room);
    return first != null
        && first.event() instanceof RoomEvent event
        && event.body() instanceof Body.Create creation
        && creation.isSealed();
  }

  /**
   * The hints of the events that name a namesake of the user. A phone needs them to number the
   * user's name, though the two may share no room. They are in no topic, so phones still compare.
   */
  public List<Integer> ofNamesake(UserId user) {
    return holdings.catalogue().namesakeOf(user).map(this::ofPerson).orElse(List.of());
  }

  /** The hints of the user's last change of name, if any, and of an enrolment that goes with it. */
  public List<Integer> ofPerson(UserId user) {
    List<Event> events = new ArrayList<>();
    if (holdings.lastProfileOf(user) instanceof RoomEvent profile) {
      events.addAll(holdings.trustedEnrolments(profile.device()));
      events.add(profile);
    } else {
      holdings.enrolmentsOf(user).stream().limit(1).forEach(events::add);
    }
    return events.stream().map(each -> each.id().hint()).collect(Collectors.toList());
  }

  public void placed(Placed placed) {
    if (ready.isEmpty()) return;
    UserId subject = placed.subject();
    if (!placed.room().equals(EventId.VENUE)) {
      Topic topic = subject == null ? null : ready.get(placed.room().hint());
      if (subject != null && topic != null) add(subject, isSealed(placed.room()), topic);
      return;
    }
    UserId author = placed.id().author();
    List<EventId> rooms = holdings.membershipsOf(author);
    Event profile = rooms.isEmpty() ? null : holdings.lastProfileOf(author);
    for (EventId room : rooms) {
      Topic topic = ready.get(room.hint());
      if (topic == null) continue;
      topic.rename(author, profile);
      if (placed.kind() == Kind.ENROLMENT && !holdings.isVoid(placed.id()) && isSealed(room))
        topic.add(placed.event());
      if (SignOut.is(placed.event()) && isSealed(room))
        holdings.signOutsOf(author).forEach(topic::add);
    }
  }

  /**
   * @param rooms those that share the hint
   */
  RoomHints of(int hint, List<EventId> rooms) {
    Topic topic = ready.get(hint);
    if (topic != null) return topic.hints;
    topic = new Topic();
    for (EventId room : rooms) {
      boolean isSealed = isSealed(room);
      for (UserId user : holdings.peopleIn(room)) add(user, isSealed, topic);
    }
    ready.put(hint, topic);
    return topic.hints;
  }

  void clear() {
    ready.clear();
  }

  private void add(UserId user, boolean withKeys, Topic topic) {
    topic.rename(user, holdings.lastProfileOf(user));
    if (!withKeys) return;
    holdings.enrolmentsOf(user).forEach(topic::add);
    holdings.signOutsOf(user).forEach(topic::add);
  }
}
