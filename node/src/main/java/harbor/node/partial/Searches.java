package harbor.node.partial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import harbor.node.commit.StoredHistory;
import harbor.node.time.Clock;
import harbor.room.Directory;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.TextFolding;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.sync.frame.Question.Search;
import harbor.sync.frame.SearchHit;
import harbor.sync.held.Catalogue;
import harbor.sync.time.BoundedMap;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds public rooms and people. A server holds them all. A phone holds those that it has met, so
 * it asks other nodes for what its user looks for, and stores the signed events that they name.
 */
public final class Searches implements Catalogue {
  /** How far what this node holds answers a search. */
  public enum Progress {
    /** Other nodes are being asked, or will be as soon as there are any. */
    ASKING,
    /** Only phones have answered, or nobody. */
    NO_SERVER,
    WHOLE
  }

  /** A client that still waits says so again within this time. */
  private static final long INTEREST_MILLIS = 20_000;

  private static final long FRESH_MILLIS = 60_000;

  /** Nothing found may mean that nobody heard the question. */
  private static final long RETRY_MILLIS = 10_000;

  private static final int REMEMBERED_MAX = 16;
  private static final int COUNTS_MAX = 2_048;

  /** One term, and how far down its list other nodes have been asked. */
  private static final class Quest {
    /** Null at the end of the list. */
    @Nullable Search next;

    int found;
    int wanted;
    boolean whole = true;
    long wantedAt;
    long answeredAt;

    /**
     * The hints of the rooms that fit by what this phone holds, and that a server has not named.
     */
    Set<Integer> unconfirmed;

    /** The same so far. A later page may yet name them. */
    final Set<Integer> unnamed = new HashSet<>();

    Quest(Search first, @Nullable Quest stale) {
      unconfirmed = stale == null ? new HashSet<>() : stale.unconfirmed;
      next = first;
    }

    boolean isOpen() {
      return next != null && found < wanted;
    }
  }

  private final StoredHistory storage;
  private final Followers followers;
  private final Backfill backfill;
  private final Clock clock;
  private final Map<Search, Quest> quests = new BoundedMap<>(REMEMBERED_MAX);

  /** By room hint, how many members others have said that a room has. */
  private final Map<Integer, Integer> toldCounts = new BoundedMap<>(COUNTS_MAX);

  private BiFunction<String, Integer, List<UserId>> people = (term, limit) -> List.of();
  private Function<UserId, Stream<UserId>> namesakes = user -> Stream.empty();
  private AttendeeList attendees = AttendeeList.EMPTY;

  public Searches(StoredHistory storage, Followers followers, Backfill backfill, Clock clock) {
    this.storage = storage;
    this.followers = followers;
    this.backfill = backfill;
    this.clock = clock;
  }

  /** Sets how this node finds so many of the people whom it holds, the best first. */
  public void findPeopleBy(BiFunction<String, Integer, List<UserId>> people) {
    this.people = people;
  }

  public void list(AttendeeList attendees) {
    this.attendees = attendees;
  }

  /** See {@link AttendeeList#findAwaited}. */
  public List<AttendeeList.Listed> awaited(String term, int limit) {
    return attendees.findAwaited(term, limit, storage.history());
  }

  public void findNamesakesBy(Function<UserId, Stream<UserId>> namesakes) {
    this.namesakes = namesakes;
  }

  @Override
  public Stream<UserId> namesakesOf(UserId user) {
    return namesakes.apply(user);
  }

  /** A user wants the first so many rooms that fit. Call it again for as long as that is so. */
  public Progress seekRooms(String term, int count) {
    return seek(Search.Subject.ROOMS, term, count);
  }

  /** Those that fit. A phone is not told when a room that it only lists is closed or renamed. */
  public List<Directory.Match> rooms(String term) {
    List<Directory.Match> held = storage.history().publicRooms().find(term);
    Quest quest = quests.get(new Search(Search.Subject.ROOMS, shortened(term), 0, 0));
    if (quest == null || quest.unconfirmed.isEmpty()) return held;
    List<Directory.Match> matches = new ArrayList<>(held);
    Set<EventId> kept = followers.keptHere();
    matches.removeIf(
        each -> quest.unconfirmed.contains(each.id().hint()) && !kept.contains(each.id()));
    return matches;
  }

  /** As {@link #seekRooms}. */
  public Progress seekPeople(String term) {
    return TextFolding.words(term).isEmpty()
        ? Progress.WHOLE
        : seek(Search.Subject.PEOPLE, term, 1);
  }

  private Progress seek(Search.Subject subject, String term, int count) {
    if (storage.isHost) return Progress.WHOLE;
    Search first = new Search(subject, shortened(term), 0, 0);
    Quest quest = quests.remove(first);
    if (quest == null || isStale(quest)) quest = new Quest(first, quest);
    // Whoever types has no more use for the word's beginning.
    quests
        .entrySet()
        .removeIf(each -> each.getValue().isOpen() && isBeginningOf(each.getKey(), first));
    quests.put(first, quest);
    quest.wanted = Math.max(quest.wanted, count);
    quest.wantedAt = clock.steadyMillis();
    return quest.isOpen() ? Progress.ASKING : quest.whole ? Progress.WHOLE : Progress.NO_SERVER;
  }

  private static boolean isBeginningOf(Search one, Search other) {
    return one.subject() == other.subject()
        && !one.term().isEmpty()
        && other.term().startsWith(one.term());
  }

  private boolean isStale(Quest quest) {
    long freshMillis = quest.whole || quest.found > 0 ? FRESH_MILLIS : RETRY_MILLIS;
    return !quest.isOpen() && clock.steadyMillis() - quest.answeredAt > freshMillis;
  }

  /** What fits a term fits its beginning too. */
  private static String shortened(String term) {
    String words = String.join(" ", TextFolding.words(term));
    CharBuffer rest = CharBuffer.wrap(words);
    var unused = UTF_8.newEncoder().encode(rest, ByteBuffer.allocate(Search.TERM_BYTES_MAX), true);
    return words.substring(0, rest.position());
  }

  /** Of a room that this phone only lists, it has just other nodes' word. */
  public int joinedCount(Room room) {
    int told = toldCounts.getOrDefault(room.id().hint(), 0);
    return told > room.joinedCount() && !isKeptWhole(room) ? told : room.joinedCount();
  }

  private boolean isKeptWhole(Room room) {
    return room.member(storage.owner()) != null && !backfill.hasGap(room.id());
  }

  @Override
  public List<Search> wanted() {
    if (quests.isEmpty()) return List.of();
    List<Search> wanted = new ArrayList<>();
    for (Quest quest : quests.values())
      if (quest.isOpen() && clock.steadyMillis() - quest.wantedAt < INTEREST_MILLIS)
        wanted.add(0, requireNonNull(quest.next));
    return wanted;
  }

  @Override
  public void found(Search search, List<SearchHit> findings, boolean whole) {
    if (search.subject() == Search.Subject.ROOMS)
      for (SearchHit each : findings) toldCounts.put(each.key(), each.members());
    Quest quest = quests.get(new Search(search.subject(), search.term(), 0, 0));
    if (quest == null || !search.equals(quest.next)) return;
    if (whole && search.subject() == Search.Subject.ROOMS) confirm(search, findings, quest);
    quest.found += findings.size();
    quest.whole &= whole;
    quest.answeredAt = clock.steadyMillis();
    quest.next =
        findings.size() < SearchHit.PER_ANSWER_MAX
            ? null
            : search.after(findings.get(findings.size() - 1));
  }

  private void confirm(Search search, List<SearchHit> byServer, Quest quest) {
    if (quest.found == 0)
      for (Directory.Match each : storage.history().publicRooms().find(search.term()))
        quest.unnamed.add(each.id().hint());
    for (SearchHit each : byServer) {
      quest.unnamed.remove(each.key());
      quest.unconfirmed.remove(each.key());
    }
    if (quest.whole && byServer.size() < SearchHit.PER_ANSWER_MAX)
      quest.unconfirmed = quest.unnamed;
  }

  @Override
  public List<SearchHit> find(Search search) {
    History history = storage.history();
    List<SearchHit> findings = new ArrayList<>();
    if (search.subject() == Search.Subject.PEOPLE) {
      for (UserId user : people.apply(search.term(), SearchHit.PER_ANSWER_MAX))
        findings.add(findingOf(findings.size() + 1L, 0, history.introductionOf(user)));
      return findings;
    }
    for (Directory.Match match : history.publicRooms().find(search.term())) {
      if (findings.size() < SearchHit.PER_ANSWER_MAX
          && search.admits(match.rank(), match.id().hint()))
        findings.add(
            findingOf(match.rank(), match.room().joinedCount(), history.listingOf(match.id())));
    }
    return findings;
  }

  private static SearchHit findingOf(long rank, int members, List<Event> events) {
    return new SearchHit(
        rank,
        members,
        events.stream()
            .limit(SearchHit.HINTS_MAX)
            .map(each -> each.id().hint())
            .collect(Collectors.toList()));
  }
}
