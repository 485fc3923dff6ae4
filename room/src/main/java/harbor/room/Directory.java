package harbor.room;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.Body.Setting;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The public rooms that a node holds, and the announcements among them. It reads no room that has
 * never been public, and opens only the announcements.
 */
public final class Directory {
  /** A room that fits a term. */
  public final class Match {
    private final EventId id;
    private final long rank;

    private Match(EventId id, long rank) {
      this.id = id;
      this.rank = rank;
    }

    public EventId id() {
      return id;
    }

    /** The lower, the earlier it is listed. Nodes that know its name and topic agree on it. */
    public long rank() {
      return rank;
    }

    /** This may load it, but does not open it. Do not keep it. */
    public Room room() {
      return requireNonNull(rooms.get(id));
    }
  }

  static final List<String> LISTED_SETTINGS =
      List.of(Setting.NAME, Setting.ARCHIVED, Setting.TOPIC);

  private static final Pattern ID = Pattern.compile("!?[0-9a-f]{40}(:harbor)?");
  private static final long ONLY_IN_TOPIC = Event.CLOCK_MAX + 1;
  private static final long BY_ATTENDEE = 2 * ONLY_IN_TOPIC;

  /** A room that is public, or may have been. */
  private static final class Candidate {
    final Placed creation;
    final FoldedText name = new FoldedText();
    final FoldedText topic = new FoldedText();

    Candidate(Placed creation) {
      this.creation = creation;
    }
  }

  private static final class FoldedText {
    private @Nullable String text;
    private String folded = "";

    String of(@Nullable String now) {
      if (!Objects.equals(text, now)) folded = now == null ? "" : TextFolding.plain(now);
      text = now;
      return folded;
    }
  }

  private final EventStore store;
  private final Keyring keyring;
  private final Rooms rooms;
  private final History history;

  // Each is read from the store when it is first needed.
  private @Nullable Map<EventId, Candidate> candidates;
  private @Nullable Map<DeviceId, Set<EventId>> claimsBySigner;

  /** The rooms that an organiser has ever called the announcements. */
  private @Nullable Set<EventId> claimedByOrganisers;

  Directory(EventStore store, Keyring keyring, Rooms rooms, History history) {
    this.rooms = rooms;
    this.store = store;
    this.keyring = keyring;
    this.history = history;
  }

  void placed(Placed placed) {
    if (candidates != null) noteCandidate(placed, candidates);
    boolean claims = claimsBySigner != null && noteClaim(placed, claimsBySigner);
    if (claims
        || (placed.event() instanceof Enrolment each && each.badge().role() == Role.ORGANISER))
      claimedByOrganisers = null;
  }

  /**
   * The rooms whose name or topic has each word of a term, whatever its case and accents, or whose
   * id it is. Organisers' come first, then those that have the words in their name, and then the
   * oldest.
   */
  public List<Match> find(String term) {
    List<String> words = TextFolding.words(term);
    List<Match> matches = new ArrayList<>();
    String id = words.size() == 1 && ID.matcher(words.get(0)).matches() ? words.get(0) : null;
    for (Candidate each : candidates().values()) {
      Heading heading = listed(each.creation);
      if (heading == null) continue;
      EventId room = each.creation.id();
      String name = each.name.of(heading.name());
      boolean isInName =
          words.stream().allMatch(name::contains) || (id != null && id.contains(room.toString()));
      String topic = isInName ? "" : each.topic.of(heading.topic());
      if (isInName || words.stream().allMatch(word -> name.contains(word) || topic.contains(word)))
        matches.add(new Match(room, rankOf(each.creation) + (isInName ? 0 : ONLY_IN_TOPIC)));
    }
    matches.sort(Comparator.comparingLong(Match::rank).thenComparing(Match::id));
    return matches;
  }

  /** The rooms that the first search would have to read. */
  public List<EventId> candidateIds() {
    return List.copyOf(candidates().keySet());
  }

  /** Reads one of those ahead of a search. */
  public void prepare(EventId candidate) {
    Candidate known = candidates().get(candidate);
    if (known != null) listed(known.creation);
  }

  /** The public rooms that speak for the venue, the oldest first. As a rule there is one. */
  public List<Room> announcements() {
    if (claimedByOrganisers == null) claimedByOrganisers = readOrganisersClaims();
    if (claimedByOrganisers.isEmpty()) return List.of();
    List<Room> found = new ArrayList<>(1);
    for (EventId id : claimedByOrganisers) {
      Room room = history.room(id);
      if (room != null && isAnnouncements(room) && listed(room.creation()) != null) found.add(room);
    }
    found.sort(Comparator.comparingLong(room -> room.creation().event().clock()));
    return found;
  }

  /** Only in a room that an organiser made do the rules keep others from giving that setting. */
  public boolean isAnnouncements(Room room) {
    return "true".equals(room.setting(Setting.ANNOUNCEMENTS)) && history.isOfficial(room);
  }

  /** A setting of the announcements as it was last written, leaving out moderators' writes. */
  public @Nullable String organisersSetting(Room announcements, String key) {
    Placed winner = announcements.settings().get(key);
    if (winner == null || !history.isByAttendee(winner)) return announcements.setting(key);
    String value = null;
    for (Placed write : announcements.writesUnder(key))
      if (write.roomEvent().body() instanceof Setting setting
          && setting.key().equals(key)
          && !history.isByAttendee(write)) value = setting.value();
    return value;
  }

  private @Nullable Heading listed(Placed creation) {
    EventId id = creation.id();
    if (history.isOverdrawn(id) || history.isBanned(id.author()) || history.revokes(creation))
      return null;
    Heading heading = rooms.headingOf(id);
    return heading.isPublic() ? heading : null;
  }

  private long rankOf(Placed creation) {
    Role role = requireNonNull(history.badgeOf(creation.roomEvent().sender())).role();
    return (role == Role.ATTENDEE ? BY_ATTENDEE : 0) + creation.event().clock();
  }

  private Map<EventId, Candidate> candidates() {
    if (candidates != null) return candidates;
    Map<EventId, Candidate> found = new LinkedHashMap<>();
    store.forEachOfKind(Kind.CREATE, each -> noteCandidate(each, found));
    store.forEachOfKind(Kind.SET_JOIN_RULE, each -> noteCandidate(each, found));
    candidates = found;
    return found;
  }

  private void noteCandidate(Placed placed, Map<EventId, Candidate> all) {
    if (!(placed.event() instanceof RoomEvent event)) return;
    boolean opens =
        (event.body() instanceof Body.Create create && create.rule() == JoinRule.PUBLIC)
            || (event.body() instanceof Body.SetJoinRule set && set.rule() == JoinRule.PUBLIC);
    if (!opens || all.containsKey(placed.room())) return;
    Placed creation = placed.kind() == Kind.CREATE ? placed : store.placed(placed.room());
    if (creation != null && creation.kind() == Kind.CREATE)
      all.put(creation.id(), new Candidate(creation));
  }

  private Set<EventId> readOrganisersClaims() {
    if (claimsBySigner == null) {
      Map<DeviceId, Set<EventId>> claims = new HashMap<>();
      store.forEachOfKind(Kind.SETTING, each -> noteClaim(each, claims));
      claimsBySigner = claims;
    }
    Set<EventId> rooms = new TreeSet<>();
    claimsBySigner.forEach(
        (signer, claimed) -> {
          if (keyring.isOrganisers(signer)) rooms.addAll(claimed);
        });
    return rooms;
  }

  private static boolean noteClaim(Placed placed, Map<DeviceId, Set<EventId>> claims) {
    return placed.event() instanceof RoomEvent event
        && event.body() instanceof Setting setting
        && setting.key().equals(Setting.ANNOUNCEMENTS)
        && claims.computeIfAbsent(event.device(), same -> new HashSet<>()).add(placed.room());
  }
}
