package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.cli.venue.plan.Plan;
import harbor.cli.venue.plan.RoomPlan;
import harbor.cli.venue.plan.Talk;
import harbor.matrix.http.Json;
import harbor.matrix.view.Abstracts;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Schedule;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body.Setting;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Signs what has changed in the programme. Its last version says which room each talk had. */
final class ProgrammeKeeper {
  /** The setting that marks the room of the {@link Schedule}, and that of its details. */
  private static final String MARK = "schedule";

  private static final String OF_TALKS = "true";

  /** The abstracts leave this share of the folder's allowance to the list of talks. */
  private static final double LEFT_BY_ABSTRACTS = 0.4;

  /** The list leaves this share to the rooms and the badges. */
  private static final double LEFT_BY_TALKS = 0.15;

  private final VenueFolder venue;
  private final Schedule earlier;
  private final Map<String, String> before;
  private final TalkKeys keys;
  private final Consumer<String> notes;

  /** The keys of the talks that stay as they were, since this version of them cannot be read. */
  private final Set<String> unreadable;

  ProgrammeKeeper(VenueFolder venue, Plan plan, Consumer<String> notes) {
    this.venue = venue;
    this.notes = notes;
    Room found = marked(OF_TALKS);
    earlier = found == null ? new Schedule(new TreeMap<>()) : Schedule.of(found);
    before = earlier.talks();
    keys =
        new TalkKeys(
            earlier, plan.rooms().stream().flatMap(each -> each.talks().stream()).toList());
    unreadable = keys.leftWith(plan.unreadableTalks());
  }

  private @Nullable Room marked(String mark) {
    return venue.rooms().stream()
        .filter(each -> mark.equals(each.setting(MARK)))
        .findFirst()
        .orElse(null);
  }

  static boolean holdsSchedule(Room room) {
    return room.setting(MARK) != null;
  }

  /** How many talks each room had. */
  Map<EventId, Long> earlierRooms() {
    return before.values().stream()
        .collect(Collectors.groupingBy(ProgrammeKeeper::roomOf, Collectors.counting()));
  }

  /** The rooms that have lost their talks for no more than a mistake in the schedule. */
  Set<EventId> roomsOfUnreadableTalks() {
    return unreadable.stream()
        .map(key -> roomOf(requireNonNull(before.get(key))))
        .collect(Collectors.toSet());
  }

  /**
   * The rooms that go on under these names, whatever they were called: most of their talks are most
   * of the planned room's. So a renamed talk or track keeps its room, and what was said there.
   */
  Map<String, EventId> successors(List<RoomPlan> plans) {
    Map<EventId, Long> had = earlierRooms();
    Map<String, EventId> found = new HashMap<>();
    for (RoomPlan plan : plans) {
      plan.talks().stream()
          .map(each -> before.get(keys.of(each)))
          .filter(Objects::nonNull)
          .collect(Collectors.groupingBy(ProgrammeKeeper::roomOf, Collectors.counting()))
          .forEach(
              (old, shared) -> {
                if (2 * shared > Math.max(plan.talks().size(), had.getOrDefault(old, 0L)))
                  found.put(plan.name(), old);
              });
    }
    return found;
  }

  /**
   * Takes each talk with its room, and returns the {@link Schedule#POINTER}, or "" for no talks.
   */
  String publish(Map<Talk, EventId> talks) throws Refused {
    if (talks.isEmpty()) return "";
    EventId room = roomFor(OF_TALKS, "Programme data");
    SortedMap<String, String> details = new TreeMap<>();
    Map<String, ObjectNode> listed = new TreeMap<>();
    talks.forEach(
        (talk, where) -> {
          listed.put(keys.of(talk), jsonOf(talk, where));
          if (!talk.details().isEmpty()) details.put(keys.of(talk), talk.details());
        });
    for (String key : unreadable)
      listed.put(key, Json.parse(requireNonNull(before.get(key)).getBytes(UTF_8)).copy());
    Map<String, String> marked = ScheduleChanges.marked(earlier, listed);
    if (!details.isEmpty() || marked(Schedule.DETAILS) != null) {
      // A room of their own, which no phone fetches for the sake of the list.
      EventId apart = roomFor(Schedule.DETAILS, "Programme details");
      write(room, Schedule.DETAILS, Ids.room(apart));
      for (String key : marked.keySet()) {
        boolean isRead = listed.containsKey(key) && !unreadable.contains(key);
        String kept = isRead ? null : Abstracts.find(held(apart), key);
        if (kept != null) details.put(key, kept);
      }
      Map<String, String> pages = Abstracts.settingsOf(details, Abstracts.pagesIn(held(apart)));
      if (!writeAll(apart, Abstracts.PAGE, pages, LEFT_BY_ABSTRACTS)) noteSpent("abstracts");
    }
    if (!writeAll(room, Schedule.TALK, marked, LEFT_BY_TALKS)) noteSpent("talks");
    return Ids.room(room) + " " + Schedule.of(held(room)).version();
  }

  private void noteSpent(String what) {
    notes.accept(
        "The programme's changed %s were not published, since the venue's folder may sign little more."
            .formatted(what));
  }

  /**
   * Empties every other setting that begins so. Returns false, and writes nothing, if that would
   * leave less than this share of the allowance.
   */
  private boolean writeAll(EventId room, String prefix, Map<String, String> values, double left)
      throws Refused {
    Map<String, String> changed = new TreeMap<>(values);
    for (String key : held(room).settings().keySet())
      if (key.startsWith(prefix)) changed.putIfAbsent(key, "");
    changed.entrySet().removeIf(each -> isSet(room, each.getKey(), each.getValue()));
    if (!changed.isEmpty() && Founders.shareLeftAfter(changed.values(), venue.history()) < left)
      return false;
    for (Map.Entry<String, String> each : changed.entrySet())
      write(room, each.getKey(), each.getValue());
    return true;
  }

  private boolean isSet(EventId room, String key, String value) {
    return value.equals(Objects.toString(held(room).setting(key), ""));
  }

  private void write(EventId room, String key, String value) throws Refused {
    if (!isSet(room, key, value)) venue.act(room, new Action.Configure(key, value));
  }

  private Room held(EventId room) {
    return requireNonNull(venue.history().room(room));
  }

  private EventId roomFor(String mark, String name) throws Refused {
    Room found = marked(mark);
    if (found != null) return found.id();
    PowerLevels levels = PowerLevels.USUAL.requiring(Right.POST, RoomKind.ORGANISER_LEVEL);
    EventId made = venue.act(EventId.VENUE, new Action.Create(JoinRule.PUBLIC, levels));
    venue.act(made, new Action.Configure(Setting.ARCHIVED, "true"));
    venue.act(made, new Action.Configure(MARK, mark));
    venue.act(made, new Action.Configure(Setting.NAME, name));
    return made;
  }

  private static EventId roomOf(String json) {
    return Ids.parseRoom(Json.parse(json.getBytes(UTF_8)).text("room"));
  }

  private ObjectNode jsonOf(Talk talk, EventId room) {
    ObjectNode json =
        Json.object()
            .put("title", talk.title())
            .put("start", talk.start().toString())
            .put("end", talk.end().toString())
            .put("hall", talk.hall())
            .put("track", talk.track())
            .put("people", talk.people())
            .put("room", Ids.room(room));
    if (!talk.language().isEmpty()) json.put("language", talk.language());
    if (!talk.details().isEmpty()) json.put("detailed", true);
    String source = TalkKeys.keyOf(talk.id());
    if (!source.equals(keys.of(talk))) json.put(TalkKeys.SOURCE, source);
    return json;
  }
}
