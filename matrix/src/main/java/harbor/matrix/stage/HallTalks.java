package harbor.matrix.stage;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Schedule;
import harbor.room.event.EventId;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which talk each hall's screen is to show. */
public final class HallTalks {
  /** Questions run over. A talk stays for half the break after it, and this long at most. */
  private static final long OVERRUN_MILLIS_MAX = 15 * 60_000;

  /**
   * @param start with the venue's offset, as the programme has it
   */
  public record Talk(
      String id,
      EventId room,
      String title,
      String people,
      String start,
      long startMillis,
      long endMillis) {}

  private final Map<String, List<Talk>> talksByHall = new HashMap<>();

  public HallTalks(Schedule schedule) {
    schedule.talks().forEach(this::add);
    for (List<Talk> talks : talksByHall.values())
      talks.sort(Comparator.comparingLong(Talk::startMillis).thenComparing(Talk::id));
  }

  private void add(String key, String json) {
    try {
      Fields fields = Json.parse(json.getBytes(UTF_8));
      Talk talk =
          new Talk(
              key.substring(Schedule.TALK.length()),
              Ids.parseRoom(fields.text("room")),
              fields.text("title"),
              fields.text("people", ""),
              fields.text("start"),
              millisOf(fields.text("start")),
              millisOf(fields.text("end")));
      talksByHall.computeIfAbsent(fields.text("hall"), same -> new ArrayList<>()).add(talk);
    } catch (MatrixError | DateTimeException | ArithmeticException unreadable) {
      // Any organiser can write such a setting by hand. It must not blank every hall's screen.
    }
  }

  private static long millisOf(String time) {
    return OffsetDateTime.parse(time).toInstant().toEpochMilli();
  }

  /** The talk that is on or has just ended, or else the next. Null after the hall's last. */
  public @Nullable Talk shownIn(String hall, long nowMillis) {
    List<Talk> talks = talksByHall.getOrDefault(hall, List.of());
    Talk next = null;
    for (int i = talks.size() - 1; i >= 0 && talks.get(i).startMillis() > nowMillis; i--)
      next = talks.get(i);
    Talk lastToEnd = null;
    Talk running = null;
    for (Talk each : talks) {
      if (each.startMillis() > nowMillis) break;
      if (nowMillis < each.endMillis()) running = each;
      if (lastToEnd == null || each.endMillis() >= lastToEnd.endMillis()) lastToEnd = each;
    }
    if (running != null) return running;
    if (lastToEnd == null) return next;
    long breakMillis = next == null ? Long.MAX_VALUE : next.startMillis() - lastToEnd.endMillis();
    long overrunMillis = Math.min(OVERRUN_MILLIS_MAX, breakMillis / 2);
    return nowMillis < lastToEnd.endMillis() + overrunMillis ? lastToEnd : next;
  }
}
