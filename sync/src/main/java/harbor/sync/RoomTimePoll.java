package harbor.sync;

import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.wire.WireWriter;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks neighbours for a room's order clock. An event that comes late does not show where that clock
 * is now: its age is its author's word, and a slow wall clock looks just like a room that is ahead.
 * A node that saw the event arrive on time knows which it is.
 *
 * <p>The answers are sealed, and only hosts and the room's members are asked, since they can move
 * the room's clock anyway.
 */
public final class RoomTimePoll {
  /**
   * @param doubtedUpTo the time of the room's last event that came late, and by whose age the clock
   *     would be further ahead. Zero if there is none
   */
  public record Reading(long millis, long doubtedUpTo) {}

  /** The node's order clocks. */
  public interface Source {
    /** Of this event's room. Null if the event is not placed, or the node cannot tell. */
    @Nullable Reading read(EventId event);

    /** Takes in a neighbour's reading. Returns whether that leaves no doubt about the event. */
    boolean told(EventId event, Reading reading);

    boolean isMember(UserId user, EventId room);
  }

  private static final String PURPOSE = "room time reading";
  private static final int ANSWER_BYTES = 60;
  private static final int ROUNDS = 4;

  /** The latest clock counts, and one neighbour may have had the room's events late too. */
  private static final int ASKED_AT_ONCE = 3;

  private static final int ROOMS_AT_ONCE = 8;
  private static final int CANDIDATES_MAX = 32;
  private static final int QUESTIONS_MAX = 1_024;
  private static final long TURN_MILLIS = 1_000;
  private static final long OPEN_MILLIS = 600_000;

  /** A slower answer was held back, and its clock is behind by as much. */
  private static final long ROUND_TRIP_MILLIS_MAX = 10_000;

  private final class Question {
    final EventId event;
    final @Nullable Neighbour bringer;
    final boolean asksMembers;
    final long openedAt = context.timers.now();
    final Set<DeviceId> answered = new HashSet<>();
    long dueAt = openedAt;
    int rounds;
    boolean hasNobodyToAsk;

    Question(EventId event, @Nullable Neighbour bringer, boolean asksMembers) {
      this.event = event;
      this.bringer = bringer;
      this.asksMembers = asksMembers;
    }
  }

  private record Query(EventId event, DeviceId whom) {}

  private record Sent(EventId room, Enrolment whom, long at) {}

  private final SyncContext context;
  private final Supplier<List<Lane>> lanes;
  private final Source source;
  private final PairwiseMac pairwiseMac;
  private final Timers.Alarm turn;

  /** By room. */
  private final Map<EventId, Question> questions = new BoundedMap<>(QUESTIONS_MAX);

  private final Map<Query, Sent> unanswered = new BoundedMap<>(QUESTIONS_MAX);

  RoomTimePoll(SyncContext context, Supplier<List<Lane>> lanes, Source source) {
    this.context = context;
    this.lanes = lanes;
    this.source = source;
    this.pairwiseMac = new PairwiseMac(context.device);
    this.turn = context.timers.alarm(this::takeTurn);
  }

  /**
   * Asks about an event that has just come, in place of any earlier one of its room.
   *
   * @param bringer who gave it, and is asked first
   * @param asksMembers whether to ask the room's members as well as hosts
   */
  public void ask(EventId room, EventId event, @Nullable Neighbour bringer, boolean asksMembers) {
    Question question = new Question(event, bringer, asksMembers);
    Question earlier = questions.put(room, question);
    if (earlier != null) question.dueAt = earlier.dueAt;
    turn.within(TURN_MILLIS);
  }

  /** Whether an answer about the room can be expected within seconds. */
  public boolean isAsking(EventId room) {
    Question question = questions.get(room);
    return question != null && !question.hasNobodyToAsk;
  }

  /** An enrolment or a join has come, so there may now be somebody to ask. */
  public void lookAgain() {
    for (Question question : questions.values()) question.hasNobodyToAsk = false;
    heardFrame();
  }

  /** For every frame that is heard, since its sender may be somebody to ask. */
  void heardFrame() {
    if (!questions.isEmpty()) turn.within(TURN_MILLIS);
  }

  private void takeTurn() {
    questions.values().removeIf(this::isOver);
    if (questions.isEmpty()) return;
    Map<Neighbour, Enrolment> candidates = candidates();
    int rooms = 0;
    for (Map.Entry<EventId, Question> each : questions.entrySet()) {
      Question question = each.getValue();
      if (rooms < ROOMS_AT_ONCE && context.timers.now() >= question.dueAt) {
        question.hasNobodyToAsk = !askRound(each.getKey(), question, candidates);
        if (!question.hasNobodyToAsk) rooms++;
      }
      if (!question.hasNobodyToAsk) turn.within(TURN_MILLIS);
    }
  }

  private boolean isOver(Question question) {
    return context.timers.since(question.openedAt) > OPEN_MILLIS
        || (question.rounds == ROUNDS && context.timers.now() >= question.dueAt);
  }

  /** Those who have just brought events in question, those on streams, and then the last heard. */
  private Map<Neighbour, Enrolment> candidates() {
    Set<@Nullable Neighbour> bringers = new HashSet<>();
    for (Question question : questions.values()) bringers.add(question.bringer);
    List<Neighbour> near = new ArrayList<>();
    for (Lane lane : lanes.get()) near.addAll(NeighbourCounter.nearOn(lane));
    near.sort(
        Comparator.comparing((Neighbour each) -> !bringers.contains(each))
            .thenComparing(each -> !each.lane.isStream())
            .thenComparingLong(Neighbour::silentMillis));
    Map<Neighbour, Enrolment> candidates = new LinkedHashMap<>();
    for (Neighbour each : near.subList(0, Math.min(near.size(), CANDIDATES_MAX))) {
      List<Enrolment> enrolments = context.trustedEnrolments(each.device);
      if (!enrolments.isEmpty()) candidates.put(each, enrolments.get(0));
    }
    return candidates;
  }

  /** Returns whether there was anybody to ask. */
  private boolean askRound(EventId room, Question question, Map<Neighbour, Enrolment> candidates) {
    List<Map.Entry<Neighbour, Enrolment>> fit = new ArrayList<>(candidates.entrySet());
    fit.removeIf(each -> !isFit(each.getValue(), room, question));
    fit.sort(Comparator.comparing(each -> each.getKey() != question.bringer));
    if (fit.isEmpty()) return false;
    for (int i = 0; i < Math.min(fit.size(), ASKED_AT_ONCE); i++) {
      var chosen = fit.get((question.rounds * ASKED_AT_ONCE + i) % fit.size());
      Neighbour whom = chosen.getKey();
      long now = context.timers.now();
      unanswered.put(
          new Query(question.event, whom.device), new Sent(room, chosen.getValue(), now));
      whom.lane.send(Priority.CONTROL, new Item.RoomTimeQuery(whom.address(), question.event));
      question.dueAt = Math.max(question.dueAt, now + 2L * whom.lane.roundTripMillis());
    }
    question.rounds++;
    return true;
  }

  private boolean isFit(Enrolment whom, EventId room, Question question) {
    if (question.answered.contains(whom.device())) return false;
    return RoomTimeExchange.isHost(whom)
        || (question.asksMembers && source.isMember(whom.device().user(), room));
  }

  void heard(Item.RoomTimeQuery query, Neighbour from) {
    if (!from.lane.budget.affordsNames(ANSWER_BYTES)) return;
    List<Enrolment> enrolments = context.trustedEnrolments(from.device);
    Reading reading = enrolments.isEmpty() ? null : source.read(query.event());
    if (reading == null) return;
    long seal = pairwiseMac.issue(PURPOSE, enrolments.get(0), content(query.event(), reading));
    from.lane.send(
        Priority.CONTROL,
        new Item.RoomTimeAnswer(
            from.address(), query.event(), reading.millis(), reading.doubtedUpTo(), seal));
  }

  void heard(Item.RoomTimeAnswer answer, Neighbour from) {
    Query query = new Query(answer.event(), from.device);
    Sent sent = unanswered.get(query);
    if (sent == null || context.timers.since(sent.at()) > ROUND_TRIP_MILLIS_MAX) return;
    Reading reading = new Reading(answer.millis(), answer.doubtedUpTo());
    if (!pairwiseMac.isFrom(PURPOSE, sent.whom(), content(answer.event(), reading), answer.seal()))
      return;
    unanswered.remove(query);
    boolean settled = source.told(answer.event(), reading);
    Question question = questions.get(sent.room());
    if (question == null || !question.event.equals(answer.event())) return;
    question.answered.add(from.device);
    if (settled) questions.remove(sent.room());
  }

  private static byte[] content(EventId event, Reading reading) {
    WireWriter out = new WireWriter().bytes(event.toBytes());
    return out.fixed(8, reading.millis()).fixed(8, reading.doubtedUpTo()).toBytes();
  }
}
