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
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Beside each room, a topic of what it takes to show its people: the last change of name of each
 * who has ever had a membership there, the name of each one's first namesake, and in a sealed room
 * their enrolments and sign-outs. Those events are the venue's, and may count in many such topics.
 * Each topic is read when it is first asked for.
 */
public final class NameTopics {
  /** A comparison brings the rest. */
  private static final int INTRODUCED_MAX = 16;

  private record Name(long position, int hint) {}

  private static final class Topic {
    final RoomHints hints = new RoomHints();
    final Map<UserId, List<Name>> names = new HashMap<>();

    /** One event may name a member, and the namesake of several others. */
    final Map<Name, Integer> uses = new HashMap<>();

    void rename(UserId user, List<Event> events) {
      List<Name> now = new ArrayList<>(events.size());
      for (Event event : events) now.add(add(event));
      List<Name> before = now.isEmpty() ? names.remove(user) : names.put(user, now);
      if (before != null) before.forEach(this::remove);
    }

    Name add(Event event) {
      Name name = new Name(Range.positionOf(event.clock(), event.id().hint()), event.id().hint());
      if (uses.merge(name, 1, Integer::sum) == 1) hints.add(name.position(), name.hint());
      return name;
    }

    private void remove(Name name) {
      if (uses.computeIfPresent(name, (same, count) -> count == 1 ? null : count - 1) == null)
        hints.remove(name.position(), name.hint());
    }
  }

  private final Holdings holdings;

  /** By room hint. */
  private final Map<Integer, Topic> ready = new HashMap<>();

  /** The catalogue hears of a new name later than this, so namesakes are found on demand. */
  private final Set<UserId> renamed = new LinkedHashSet<>();

  /** For each user, those whose first namesake that user has been found to be. */
  private final Map<UserId, Set<UserId>> standsFor = new HashMap<>();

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
   * user's name, though the two may share no room.
   */
  public List<Integer> ofNamesake(UserId user) {
    return firstNamesakeOf(user).map(this::ofPerson).orElse(List.of());
  }

  /** The hints of what names the user: the last changes of name, and enrolments to go with them. */
  public List<Integer> ofPerson(UserId user) {
    Set<Integer> hints = new LinkedHashSet<>();
    Event event = nameOf(user).orElse(null);
    while (event != null && hints.size() < INTRODUCED_MAX) {
      if (event instanceof RoomEvent profile)
        for (Event each : holdings.trustedEnrolments(profile.device())) hints.add(each.id().hint());
      hints.add(event.id().hint());
      event = previousOf(event);
    }
    return new ArrayList<>(hints);
  }

  private @Nullable Event previousOf(Event event) {
    EventId id = event instanceof RoomEvent act ? act.previous() : null;
    Placed previous = id == null ? null : holdings.placed(id);
    return previous == null ? null : previous.event();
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
    if (placed.kind() == Kind.PROFILE || placed.kind() == Kind.ENROLMENT) renamed.add(author);
    for (EventId room : holdings.membershipsOf(author)) {
      Topic topic = ready.get(room.hint());
      if (topic == null) continue;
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
    reviewNames();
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
    renamed.clear();
    standsFor.clear();
  }

  private void reviewNames() {
    Set<UserId> affected = new LinkedHashSet<>(renamed);
    for (UserId user : renamed) {
      Set<UserId> former = standsFor.remove(user);
      if (former != null) affected.addAll(former);
      // Only the first two of those who look alike are anybody's first namesake.
      if (namesakesOf(user).skip(1).limit(1).allMatch(second -> user.compareTo(second) < 0))
        namesakesOf(user).forEach(affected::add);
    }
    renamed.clear();
    for (UserId user : affected)
      for (EventId room : holdings.membershipsOf(user)) {
        Topic topic = ready.get(room.hint());
        if (topic != null) rename(user, topic);
      }
  }

  private void rename(UserId user, Topic topic) {
    List<Event> events = new ArrayList<>();
    Optional.ofNullable(holdings.lastProfileOf(user)).ifPresent(events::add);
    Optional<UserId> namesake = firstNamesakeOf(user);
    namesake.ifPresent(other -> standsFor.computeIfAbsent(other, it -> new HashSet<>()).add(user));
    namesake.flatMap(this::nameOf).ifPresent(events::add);
    topic.rename(user, events);
  }

  private Stream<UserId> namesakesOf(UserId user) {
    return holdings.catalogue().namesakesOf(user);
  }

  /** A phone that has been given a server's choice makes the same, so the two still compare. */
  private Optional<UserId> firstNamesakeOf(UserId user) {
    return namesakesOf(user).findFirst();
  }

  private Optional<Event> nameOf(UserId user) {
    Event profile = holdings.lastProfileOf(user);
    if (profile != null) return Optional.of(profile);
    return holdings.enrolmentsOf(user).stream()
        .map(Event.class::cast)
        .min(Comparator.comparing(Event::id));
  }

  private void add(UserId user, boolean withKeys, Topic topic) {
    rename(user, topic);
    if (!withKeys) return;
    holdings.enrolmentsOf(user).forEach(topic::add);
    holdings.signOutsOf(user).forEach(topic::add);
  }
}
