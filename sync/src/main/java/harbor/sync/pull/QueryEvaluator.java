package harbor.sync.pull;

import harbor.room.event.Body;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.RoomHints;
import harbor.sync.held.SyncContext;
import harbor.sync.time.DecayingCounter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers questions from what this node holds. Anyone can ask, under any name, so the work is
 * rationed: whoever comes when it is spent has to wait.
 */
final class QueryEvaluator {
  /** Some 4% of a phone's processor in the long run. A step takes about 50 ns. */
  private static final long STEPS_MAX = 14_000_000;

  private static final int SERVERS_MULTIPLE = 8;
  private static final long STEPS_SPAN_MILLIS = 20_000;
  private static final int STEPS_PER_SQUARED_SUM = 40;
  private static final int STEPS_PER_READ = 400;
  private static final int STEPS_PER_NAME = 10;

  /** Its creator names a room at once. */
  private static final int OPENING_EVENTS = 8;

  /** The last of a crowd finds its way in within so long. */
  private static final long WAY_IN_MILLIS = 120_000;

  /** What has just been said may be dated by a slow clock. */
  private static final int MARGIN_MIN = 2;

  private static final int COUNTED_MAX = 4_096;

  /**
   * A smaller store is soon read and compared. So its pages need not jump the queue, nor make do
   * with a member's word, which is weaker than a keeper's.
   */
  private static final int LARGE_STORE_EVENTS = 100_000;

  /** One frame may be full of questions, and a phone has other things to do. */
  private static final int READS_AT_ONCE_MAX = 2_500;

  private static final long READS_SPAN_MILLIS = 100;

  private final SyncContext context;
  private final BooleanSupplier isBehind;
  private final DecayingCounter steps;
  private final DecayingCounter reads;
  private final MemberAnswers memberAnswers;

  QueryEvaluator(SyncContext context, BooleanSupplier isBehind) {
    this.context = context;
    this.isBehind = isBehind;
    this.steps = new DecayingCounter(context.timers, STEPS_SPAN_MILLIS);
    this.reads = new DecayingCounter(context.timers, READS_SPAN_MILLIS);
    this.memberAnswers = new MemberAnswers(context.timers);
  }

  /** The sum by which two nodes can tell that they hold the same few events. */
  static int sumOf(List<? extends Event> events) {
    int sum = 0;
    for (Event event : events) sum += event.id().hint();
    return sum;
  }

  /**
   * Null if the answer must wait, for its ration or for the topic to be read from the store.
   *
   * @param whole this node keeps the topic, and knows of nothing in it that it lacks
   */
  @Nullable Answer answer(Question question, boolean whole) {
    if (isSpent()) return null;

    if (question instanceof Question.Compare compare) return compare(compare, whole);
    if (question instanceof Question.PageOf page)
      return page.page() instanceof PageQuery.Members members
          ? members(members, whole)
          : page(page.page(), whole);
    if (question instanceof Question.Invitations sought) return invitations(sought, whole);
    if (question instanceof Question.Mine mine) {
      List<Event> events = read(context.holdings.about(mine.device().user()));
      if (sumOf(events) != mine.sum()) {
        // A device may not sign without its own latest events.
        events.addAll(read(context.holdings.latestOf(mine.device())));
        return selection(events, whole);
      }
    }
    return Answer.bare(Answer.Form.SAME, whole, 0);
  }

  boolean isSpent() {
    return steps.count() > STEPS_MAX * (context.isServer ? SERVERS_MULTIPLE : 1)
        || (!context.isServer && reads.count() > READS_AT_ONCE_MAX);
  }

  private @Nullable Answer compare(Question.Compare theirs, boolean whole) {
    if (!context.rooms.knows(theirs.topic())) {
      boolean wantsRoom =
          context.isServer && context.canStore() && !context.refusedIds.contains(theirs.topic());
      return Answer.bare(wantsRoom ? Answer.Form.NO_ROOM : Answer.Form.SAME, false, 0);
    }
    RoomHints mine = context.rooms.of(theirs.topic());
    if (mine == null) return null;
    Range range = theirs.range();
    int count = mine.count(range);
    Answer difference = difference(theirs, mine, whole);
    if (difference != null) return difference;
    if (theirs.listed() == 0) return Answer.bare(Answer.Form.UNKNOWN, whole, count);
    boolean isOldestFirst = theirs.topic() == Question.STORE;
    Range listed =
        isOldestFirst
            ? mine.head(range, theirs.listed())
            : mine.tail(range, Math.min(theirs.listed(), RoomSweep.LISTED_ON_A_NETWORK));
    List<Integer> names = bounded(mine.in(listed));
    steps.add((double) STEPS_PER_NAME * names.size());
    long cut = isOldestFirst ? listed.to() : listed.from();
    return withNeedsIfAsked(
        new Answer(Answer.Form.LISTING, whole, count, List.of(), names, List.of(), cut, null),
        theirs);
  }

  private @Nullable Answer difference(Question.Compare theirs, RoomHints mine, boolean whole) {
    Range range = theirs.range();
    int count = mine.count(range);
    int size = theirs.sums().size();
    long lead = (long) count - theirs.count();
    if (Math.abs(lead) >= size) return null;
    steps.add((double) mine.costOfSums(range, size) + STEPS_PER_SQUARED_SUM * size * size);
    List<Integer> differing = mine.sums(range, size).differenceFrom(theirs.sums()).orElse(null);
    if (differing == null) return null;
    if (differing.isEmpty()) return lead == 0 ? Answer.bare(likeness(theirs), whole, count) : null;
    steps.add(count / 4.0);
    List<Integer> names = mine.among(range, differing);
    List<Integer> lacks = new ArrayList<>(differing);
    lacks.removeAll(names);
    // Unless the counts add up, two events share a hint, which only a listing shows.
    if (names.size() - lacks.size() != lead) return null;
    return withNeedsIfAsked(
        new Answer(Answer.Form.DIFFERENCE, whole, count, List.of(), names, lacks, 0, null), theirs);
  }

  private Answer.Form likeness(Question.Compare theirs) {
    if (theirs.topic() != Question.STORE) return Answer.Form.SAME;
    long before = context.held.stepCount();
    long check = context.held.check(theirs.range(), (int) (theirs.check() >>> Integer.SIZE));
    steps.add((double) (context.held.stepCount() - before));
    return check == theirs.check() ? Answer.Form.SAME : Answer.Form.TWINS;
  }

  private @Nullable Answer page(PageQuery query, boolean whole) {
    int room = query.room().hint();
    // Its count keeps the asker from taking a cache for the whole. A long room need not be counted
    // out.
    int count = context.rooms.countSoFar(room);
    boolean isLarge = context.held.size() >= LARGE_STORE_EVENTS;
    if (!HeldRooms.isOfTheVenue(room)
        && context.rooms.knows(room)
        && context.rooms.of(room) == null
        && count < COUNTED_MAX) {
      if (isLarge) context.rooms.hurry(room);
      return null;
    }
    Page page = context.holdings.paging().page(withoutIdleMargin(query));
    if (page != null) steps.add((double) STEPS_PER_READ * page.reads());
    if (page == null || page.events().size() > Answer.HINTS_MAX)
      return Answer.bare(Answer.Form.UNKNOWN, false, 0);

    PageEnd end =
        isLarge && !whole && !isBehind.getAsBoolean()
            ? page.end()
            : page.end().withoutMembersWord();
    List<EventId> ids = idsOf(page.events());
    return new Answer(
            Answer.Form.PAGE, whole, count, List.of(), hintsOf(page.events()), List.of(), 0, end)
        .restingOn(bounded(namesakesOf(ids.stream().map(EventId::author))), ids);
  }

  private @Nullable Answer members(PageQuery.Members query, boolean whole) {
    Answer known = memberAnswers.recall(query);
    if (known != null) {
      steps.add((double) STEPS_PER_NAME * (known.names().size() + known.needs().size()));
      return known;
    }
    Answer answer = page(query, whole);
    if (answer != null) memberAnswers.remember(query, answer);
    return answer;
  }

  /** An opening page has a margin for what is said meanwhile, which a quiet room does not need. */
  private PageQuery withoutIdleMargin(PageQuery query) {
    boolean isOpening = query.equals(PageQuery.newest(query.room(), PageQuery.OPENING_MESSAGES));
    RoomHints mine = isOpening ? context.rooms.of(query.room().hint()) : null;
    if (mine == null) return query;
    long since = Math.max(0, context.eventAges.nowMillis() - WAY_IN_MILLIS);
    int lately = mine.count(new Range(Range.positionOf(since, 0), Range.ALL.to()));
    int messages = PageQuery.SHOWN_MESSAGES + MARGIN_MIN + lately;
    return PageQuery.newest(query.room(), Math.min(PageQuery.OPENING_MESSAGES, messages));
  }

  private Answer invitations(Question.Invitations sought, boolean whole) {
    Set<Event> found = new LinkedHashSet<>();
    for (Event event : read(context.holdings.about(sought.device().user()))) {
      if (event.kind() != Kind.INVITE || !sought.admits(event)) continue;
      found.add(event);
      Event invitersName = context.holdings.lastProfileOf(event.id().author());
      if (invitersName != null) found.add(invitersName);
    }
    return found.isEmpty()
        ? Answer.bare(Answer.Form.SAME, whole, 0)
        : selection(new ArrayList<>(found), whole);
  }

  private Answer selection(List<Event> all, boolean whole) {
    List<Event> events = bounded(all);
    List<Integer> names = hintsOf(events);
    return new Answer(
            Answer.Form.LISTING, whole, names.size(), List.of(), names, List.of(), 0, null)
        .restingOn(needsOf(events), idsOf(events));
  }

  private Answer withNeedsIfAsked(Answer answer, Question.Compare theirs) {
    return theirs.withNeeds() ? withNeeds(answer, theirs.topic()) : answer;
  }

  /**
   * @param topic tells which is meant, of two events with one hint
   */
  Answer withNeeds(Answer answer, int topic) {
    List<Event> named = new ArrayList<>();
    for (int hint : answer.names()) {
      List<Event> alike = read(context.withHint(hint));
      if (alike.size() > 1 && alike.stream().anyMatch(each -> HeldRooms.topicOf(each) == topic))
        alike.removeIf(each -> HeldRooms.topicOf(each) != topic);
      named.addAll(alike);
    }
    return answer.restingOn(needsOf(named), idsOf(named));
  }

  /**
   * The enrolments and acts that these events rest on, the deepest first. Only a holder can know
   * them: to find them by asking would take a round trip for each. Talk is left to its own listing.
   */
  private List<EventId> needsOf(List<Event> named) {
    Set<EventId> seen = new HashSet<>(idsOf(named));
    Set<DeviceId> devices = new LinkedHashSet<>();
    List<EventId> needs = new ArrayList<>();
    ArrayDeque<Event> open = new ArrayDeque<>(named);
    while (!open.isEmpty() && needs.size() < Answer.HINTS_MAX / 2) {
      Event event = open.remove();
      if (event instanceof RoomEvent signed) devices.add(signed.device());
      for (EventId need : actsBehind(event)) {
        if (!context.held.hasHint(need.hint()) || !seen.add(need)) continue;
        for (Event held : read(context.withHint(need.hint())))
          if (held.id().equals(need)) {
            needs.add(need);
            open.add(held);
          }
      }
    }
    for (DeviceId device : devices) {
      List<Enrolment> enrolments = read(context.holdings.enrolments(device));
      // Of several, the one that fits is asked for by device.
      if (enrolments.size() <= OPENING_EVENTS)
        for (EventId id : idsOf(enrolments))
          if (context.held.hasHint(id.hint()) && seen.add(id)) needs.add(id);
    }
    Collections.reverse(needs);
    for (EventId id : namesakesOf(devices.stream().map(DeviceId::user)))
      if (seen.add(id)) needs.add(id);
    return bounded(needs);
  }

  private List<EventId> namesakesOf(Stream<UserId> authors) {
    return authors
        .distinct()
        .flatMap(author -> context.rooms.names.ofNamesake(author).stream())
        .distinct()
        .flatMap(hint -> context.withHint(hint).stream())
        .map(Event::id)
        .collect(Collectors.toList());
  }

  /** A room by invitation comes with its name. */
  private List<EventId> actsBehind(Event event) {
    List<EventId> acts = new ArrayList<>(event.blockingNeeds());
    if (event instanceof RoomEvent signed && signed.target() != null) acts.remove(signed.target());
    // In the oldest form of events, an author's talk is one chain.
    if (event instanceof RoomEvent old && old.kind().isTalk() && old.previous() != null)
      acts.remove(old.previous());
    if (!(event instanceof RoomEvent first && first.body() instanceof Body.Create creation)
        || creation.rule() == JoinRule.PUBLIC) return acts;
    List<Event> settings = read(context.holdings.settingsOf(event.id()));
    for (Event setting : settings.subList(0, Math.min(settings.size(), OPENING_EVENTS)))
      acts.add(setting.id());
    return acts;
  }

  private <T> List<T> read(List<T> rows) {
    steps.add((double) STEPS_PER_READ * Math.max(1, rows.size()));
    reads.add(rows.size());
    return new ArrayList<>(rows);
  }

  private static List<Integer> hintsOf(List<? extends Event> events) {
    List<Integer> hints = new ArrayList<>();
    for (Event event : events) hints.add(event.id().hint());
    return hints;
  }

  private static List<EventId> idsOf(List<? extends Event> events) {
    return events.stream().map(Event::id).collect(Collectors.toList());
  }

  private static <T> List<T> bounded(List<T> all) {
    return all.subList(0, Math.min(all.size(), Answer.HINTS_MAX));
  }
}
