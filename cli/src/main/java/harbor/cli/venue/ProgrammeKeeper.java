package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Signs what has changed in the programme. Its last version says which room each talk had. */
final class ProgrammeKeeper {
  /** The setting that marks the room of the {@link Schedule}, and that of its details. */
  private static final String MARK = "schedule";

  private static final String OF_TALKS = "true";

  private final VenueFolder venue;
  private final Schedule earlier;
  private final Map<String, String> before;

  ProgrammeKeeper(VenueFolder venue) {
    this.venue = venue;
    Room found = marked(OF_TALKS);
    earlier = found == null ? new Schedule(new TreeMap<>()) : Schedule.of(found);
    before = earlier.talks();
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

  /**
   * The rooms that go on under these names, whatever they were called: most of their talks are most
   * of the planned room's. So a renamed talk or track keeps its room, and what was said there.
   */
  Map<String, EventId> successors(List<RoomPlan> plans) {
    Map<EventId, Long> had = earlierRooms();
    Map<String, EventId> found = new HashMap<>();
    for (RoomPlan plan : plans) {
      plan.talks().stream()
          .map(each -> before.get(keyOf(each)))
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
          listed.put(keyOf(talk), jsonOf(talk, where));
          if (!talk.details().isEmpty()) details.put(keyOf(talk), talk.details());
        });
    Map<String, String> marked = ScheduleChanges.marked(earlier, listed);
    if (!details.isEmpty() || marked(Schedule.DETAILS) != null) {
      // A room of their own, which no phone fetches for the sake of the list.
      EventId apart = roomFor(Schedule.DETAILS, "Programme details");
      write(room, Schedule.DETAILS, Ids.room(apart));
      for (String key : marked.keySet()) {
        String ofCancelled = listed.containsKey(key) ? null : Abstracts.find(held(apart), key);
        if (ofCancelled != null) details.put(key, ofCancelled);
      }
      writeAll(apart, Abstracts.PAGE, Abstracts.settingsOf(details));
    }
    writeAll(room, Schedule.TALK, marked);
    return Ids.room(room) + " " + Schedule.of(held(room)).version();
  }

  /** Empties every other setting that begins so. */
  private void writeAll(EventId room, String prefix, Map<String, String> values) throws Refused {
    Map<String, String> wanted = new TreeMap<>(values);
    for (String key : held(room).settings().keySet())
      if (key.startsWith(prefix)) wanted.putIfAbsent(key, "");
    for (Map.Entry<String, String> each : wanted.entrySet())
      write(room, each.getKey(), each.getValue());
  }

  private void write(EventId room, String key, String value) throws Refused {
    if (!value.equals(Objects.toString(held(room).setting(key), "")))
      venue.act(room, new Action.Configure(key, value));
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

  private static String keyOf(Talk talk) {
    return Schedule.TALK + EventId.hashOf(talk.id().getBytes(UTF_8)).toString().substring(0, 12);
  }

  private static EventId roomOf(String json) {
    return Ids.parseRoom(Json.parse(json.getBytes(UTF_8)).text("room"));
  }

  private static ObjectNode jsonOf(Talk talk, EventId room) {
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
    return json;
  }
}
