package harbor.matrix.stage;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.view.Schedule;
import java.time.OffsetDateTime;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HallTalksTest {
  private final TreeMap<String, String> talks = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({
    "06:00, first",
    "10:00, first",
    "10:29, first",
    "10:30, second",
    "11:04, second",
    "11:05, third",
    "12:14, third",
    "12:15, workshop",
    "15:10, interlude",
    "15:20, workshop",
    "17:14, workshop",
    "17:15, none"
  })
  void aScreenFollowsItsHallAndLetsQuestionsRunOver(String time, String shown) {
    add("second", "East", "10:30", "11:00");
    add("first", "East", "10:00", "10:30");
    add("third", "East", "11:10", "12:00");
    add("workshop", "East", "14:00", "17:00");
    add("interlude", "East", "15:00", "15:20");
    add("beside", "West", "09:00", "18:00");
    add("unreadable", "East", "noon", "night");
    talks.put("talk.damaged", "{");

    long millis = OffsetDateTime.parse(timeOf(time)).toInstant().toEpochMilli();
    HallTalks.Talk talk = new HallTalks(new Schedule(talks)).shownIn("East", millis);

    assertThat(talk == null ? "none" : talk.id()).isEqualTo(shown);
  }

  private void add(String id, String hall, String start, String end) {
    talks.put(
        Schedule.TALK + id,
        """
        {"title": "T", "hall": "%s", "start": "%s", "end": "%s", "room": "!%s:harbor"}"""
            .formatted(hall, timeOf(start), timeOf(end), "1".repeat(40)));
  }

  private static String timeOf(String clock) {
    return "2027-05-08T" + clock + "+02:00";
  }
}
