package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import harbor.cli.venue.plan.RoomPlan;
import harbor.cli.venue.plan.Talk;
import harbor.matrix.http.Json;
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
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Signs what has changed in the programme. Its last version says which room each talk had. */
final class ProgrammeKeeper {
  /** The setting that marks the room of the {@link Schedule}. */
  private static final String MARK = "schedule";

  private final VenueFolder venue;
  private final Map<String, String> before;
  private @Nullable EventId room;

  ProgrammeKeeper(VenueFolder venue) {
    this.venue = venue;
    Room found =
        venue.rooms().stream().filter(ProgrammeKeeper::holdsSchedule).findFirst().orElse(null);
    room = found == null ? null : found.id();
    before = found == null ? Map.of() : Schedule.of(found).talks();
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
    if (room == null) room = create();
    Map<String, String> wanted = new TreeMap<>();
    before.keySet().forEach(key -> wanted.put(key, ""));
    talks.forEach((talk, where) -> wanted.put(keyOf(talk), jsonOf(talk, where)));
    for (Map.Entry<String, String> each : wanted.entrySet()) {
      if (!each.getValue().equals(before.get(each.getKey())))
        venue.act(room, new Action.Configure(each.getKey(), each.getValue()));
    }
    return Ids.room(room) + " " + Schedule.of(requireNonNull(venue.history().room(room))).version();
  }

  private EventId create() throws Refused {
    PowerLevels levels = PowerLevels.USUAL.requiring(Right.POST, RoomKind.ORGANISER_LEVEL);
    EventId made = venue.act(EventId.VENUE, new Action.Create(JoinRule.PUBLIC, levels));
    venue.act(made, new Action.Configure(Setting.ARCHIVED, "true"));
    venue.act(made, new Action.Configure(MARK, "true"));
    venue.act(made, new Action.Configure(Setting.NAME, "Programme data"));
    return made;
  }

  private static String keyOf(Talk talk) {
    return Schedule.TALK + EventId.hashOf(talk.id().getBytes(UTF_8)).toString().substring(0, 12);
  }

  private static EventId roomOf(String json) {
    return Ids.parseRoom(Json.parse(json.getBytes(UTF_8)).text("room"));
  }

  private static String jsonOf(Talk talk, EventId room) {
    return Json.object()
        .put("title", talk.title())
        .put("start", talk.start().toString())
        .put("end", talk.end().toString())
        .put("hall", talk.hall())
        .put("track", talk.track())
        .put("people", talk.people())
        .put("room", Ids.room(room))
        .toString();
  }
}
