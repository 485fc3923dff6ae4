package harbor.sync.pull;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.NameTopics;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gets the names and keys of a room's people to those who want the room, and to nobody else. What
 * is new in one of the {@link NameTopics} is named along the room's subscriptions, through
 * strangers, who could not tell whom it concerns. A partial phone also compares those topics now
 * and then.
 */
final class MemberSync {
  /** A subscriber may be between two parents, so they are looked for again after these pauses. */
  private static final List<Long> PAUSES_MILLIS = List.of(300L, 2_000L, 6_000L);

  private static final long COMPARISON_GAP_MILLIS = 300_000;

  /** Whoever seals a message must know every device of those who may read it. */
  private static final long SEALED_COMPARISON_GAP_MILLIS = 60_000;

  /** Each costs the whole tree a few bytes, and anyone can make them up. */
  private static final int FROM_BELOW_MAX = 64;

  private static final long FROM_BELOW_SPAN_MILLIS = 60_000;

  private record Named(int room, int hint) {}

  /** What has just come in one room's topic. */
  private static final class News {
    final int room;
    final List<Integer> hints = new ArrayList<>();
    final Set<Neighbour> told = new HashSet<>();
    boolean goesUp;
    int looks;

    News(int room) {
      this.room = room;
    }
  }

  private static final class Kept {
    final Interest interest;
    long gapMillis;
    long doubtedAt = Timers.LONG_AGO;

    Kept(Interest interest) {
      this.interest = interest;
    }
  }

  private final Round.Means means;
  private final SyncContext context;
  private final Runnable wake;
  private final Map<EventId, Kept> kept = new LinkedHashMap<>();
  private final Map<Named, Boolean> passed = new BoundedMap<>(1_024);

  /** By room, until it is first told. */
  private final Map<Integer, News> gathering = new HashMap<>();

  private final DecayingCounter fromBelow;

  /**
   * @param wake has the queries seen to
   */
  MemberSync(Round.Means means, Runnable wake) {
    this.wake = wake;
    this.means = means;
    this.context = means.local();
    this.fromBelow = new DecayingCounter(context.timers, FROM_BELOW_SPAN_MILLIS);
  }

  /** The room is one of this node's own. */
  void keep(EventId room) {
    int topic = NameTopics.twinOf(room.hint());
    Interest.Starter sweep =
        (source, reach, pressing) -> new RoomSweep(means, source, reach, topic);
    kept.put(room, new Kept(new Interest(means, topic, null, sweep)));
  }

  /** Returns the rooms that are no longer this node's own. */
  List<EventId> dropAllBut(List<EventId> rooms) {
    List<EventId> dropped = new ArrayList<>(kept.keySet());
    dropped.removeAll(new HashSet<>(rooms));
    dropped.forEach(kept::remove);
    return dropped;
  }

  boolean keepsWhole(int topic) {
    Kept names = keptOf(NameTopics.twinOf(topic));
    return names != null && names.doubtedAt != Timers.LONG_AGO && names.interest.isWhole();
  }

  /**
   * Nobody waits for these topics, so they give way to their rooms, and are no catching up.
   *
   * @param isWhole tells it of a room
   */
  void advance(IntPredicate isWhole) {
    kept.forEach(
        (room, names) -> {
          long rested = context.timers.since(names.doubtedAt);
          if (!isWhole.test(room.hint())) {
            names.doubtedAt = Timers.LONG_AGO;
          } else if (rested > names.gapMillis && means.host().isPartial()) {
            names.gapMillis = comparisonGapMillis(room);
            names.doubtedAt = context.timers.now();
            names.interest.doubt();
            names.interest.hasten();
          }
          names.interest.advance();
        });
  }

  private long comparisonGapMillis(EventId room) {
    return context.rooms.names.isSealed(room)
        ? SEALED_COMPARISON_GAP_MILLIS
        : COMPARISON_GAP_MILLIS;
  }

  /** For every event that has been stored, unless it was pulled. */
  void stored(Arrival arrival) {
    Event event = arrival.event();
    Placed placed =
        arrival.bulk() || event.kind().isTalk() ? null : context.holdings.placed(event.id());
    UserId subject = placed == null ? null : placed.subject();
    if (placed == null || subject == null) return;
    if (event.kind() == Kind.JOIN || event.kind() == Kind.INVITE) {
      pass(placed.room().hint(), introductionOf(subject, placed), arrival.from());
      introduce(context.rooms.names.ofNamesake(subject), List.of(placed.room()), arrival.from());
    } else if (event.kind() == Kind.PROFILE || event.kind() == Kind.ENROLMENT) {
      for (EventId room : context.holdings.membershipsOf(subject))
        if (event.kind() == Kind.PROFILE || context.rooms.names.isSealed(room))
          pass(room.hint(), withItsSigner(event), arrival.from());
      introduceNamesakes(subject, arrival.from());
    }
  }

  /** Each of the two is made known in the other's rooms. */
  private void introduceNamesakes(UserId user, @Nullable Neighbour from) {
    UserId other = context.holdings.catalogue().namesakesOf(user).findFirst().orElse(null);
    if (other == null) return;
    introduce(context.rooms.names.ofPerson(other), context.holdings.membershipsOf(user), from);
    introduce(context.rooms.names.ofPerson(user), context.holdings.membershipsOf(other), from);
  }

  /** The events may be old, so those who subscribe to nothing and get all news lack them too. */
  private void introduce(List<Integer> hints, List<EventId> rooms, @Nullable Neighbour from) {
    if (hints.isEmpty() || rooms.isEmpty()) return;
    for (EventId room : rooms) pass(room.hint(), hints, from);
    if (!context.isServer) return;
    Set<Neighbour> others = new LinkedHashSet<>(means.routes().peers());
    means.routes().subscribers(HeldRooms.VENUE).forEach(others::remove);
    for (Neighbour peer : others)
      for (int hint : hints)
        peer.lane.mentionWithin(peer.lane.lingerMillis(), Item.Tone.LIVE, hint);
  }

  private List<Integer> introductionOf(UserId newcomer, Placed act) {
    Event profile = context.holdings.lastProfileOf(newcomer);
    List<Integer> hints = profile == null ? new ArrayList<>() : withItsSigner(profile);
    if (context.rooms.names.isSealed(act.room()))
      for (Enrolment each : context.holdings.enrolmentsOf(newcomer)) hints.add(each.id().hint());
    hints.removeAll(withItsSigner(act.event()));
    return hints;
  }

  /** A stranger who passes an event on cannot be asked for its enrolment. */
  private List<Integer> withItsSigner(Event event) {
    List<Integer> hints = new ArrayList<>();
    if (event instanceof RoomEvent signed)
      for (Enrolment each : context.holdings.trustedEnrolments(signed.device()))
        hints.add(each.id().hint());
    hints.add(event.id().hint());
    return hints;
  }

  void heard(Question.Introduction news, Neighbour from) {
    if (context.isServer) return;
    if (from != means.routes().upstream()) {
      if (fromBelow.count() > FROM_BELOW_MAX) return;
      fromBelow.add(news.hints().size());
    }
    means.transfers().noteSource(news.hints(), from);
    pass(news.topic(), news.hints(), from);
    if (keptOf(news.topic()) == null || !context.canStore() || !means.transfers().hasRoomFor(from))
      return;
    for (int hint : news.hints())
      if (!context.held.hasHint(hint)
          && !context.refusedIds.contains(hint)
          && !means.host().isAtHand(hint)) means.transfers().want(hint, from, false, false);
  }

  private @Nullable Kept keptOf(int room) {
    for (Map.Entry<EventId, Kept> each : kept.entrySet())
      if (each.getKey().hint() == room) return each.getValue();
    return null;
  }

  private void pass(int room, List<Integer> hints, @Nullable Neighbour from) {
    List<Integer> fresh = new ArrayList<>(hints);
    fresh.removeIf(hint -> passed.put(new Named(room, hint), true) != null);
    if (fresh.isEmpty()) return;
    News news = gathering.computeIfAbsent(room, News::new);
    if (news.hints.isEmpty()) tellLater(news);
    news.goesUp |= from != means.routes().upstream();
    // A comparison finds the rest.
    for (int hint : fresh) if (news.hints.size() < Question.Surplus.HINTS_MAX) news.hints.add(hint);
  }

  private void tellLater(News news) {
    if (news.looks < PAUSES_MILLIS.size())
      context.timers.alarm(() -> tell(news)).after(PAUSES_MILLIS.get(news.looks++));
  }

  private void tell(News news) {
    gathering.remove(news.room, news);
    Routes routes = means.routes();
    List<Neighbour> audience = new ArrayList<>(routes.subscribers(news.room));
    Neighbour up = routes.upstream();
    // A server knows everyone's rooms itself. A phone at the root may be a stranger to this one.
    if (up != null
        && news.goesUp
        && routes.roots().stream().anyMatch(root -> !root.leadsToServer())) audience.add(up);
    for (Neighbour to : audience) {
      List<Integer> hints = new ArrayList<>(news.hints);
      hints.removeIf(hint -> to.lane.hintLog.wasMentionedWithin(FROM_BELOW_SPAN_MILLIS, hint));
      if (!news.told.add(to) || hints.isEmpty()) continue;
      means.transfers().noteNamed(hints, to);
      means.queries().askOnly(to, new Question.Introduction(news.room, hints), answer -> {});
    }
    tellLater(news);
    wake.run();
  }
}
