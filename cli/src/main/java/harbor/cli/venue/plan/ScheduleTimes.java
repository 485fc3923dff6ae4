package harbor.cli.venue.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the times of one schedule, in the way in which its maker writes them. */
final class ScheduleTimes {
  /** A schedule's day may run on past midnight, but a talk after this is one of its morning. */
  private static final Duration DAWN = Duration.ofHours(5);

  private static final int DATE_LENGTH_MAX = 40;
  private static final int YEAR_MIN = 2000;
  private static final int YEAR_MAX = 2999;

  private static final Pattern HOURS = Pattern.compile("(\\d{1,3}):([0-5]\\d)(?::\\d\\d)?");
  private static final Pattern DAYS = Pattern.compile("(\\d{1,3}):(\\d\\d:\\d\\d)");

  private final Path file;
  private final @Nullable ZoneId zone;
  private final Consumer<String> notes;
  private final Duration dayChange;

  /**
   * frab and pretalx put a duration's days before its hours, and Pentabarf the seconds after its
   * minutes. Only Pentabarf pads the first number with a zero.
   */
  private final boolean hasSeconds;

  ScheduleTimes(Path file, ScheduleFile schedule, @Nullable ZoneId zone, Consumer<String> notes) {
    this.file = file;
    this.zone = zone;
    this.notes = notes;
    String change = schedule.conference().apply("day_change");
    dayChange = HOURS.matcher(change).matches() ? hoursOf(change) : Duration.ZERO;
    hasSeconds =
        schedule.slots().stream().anyMatch(slot -> slot.get("duration").matches("0\\d?:\\d+:\\d+"));
  }

  ZonedDateTime startOf(ScheduleFile.Slot slot) throws IOException {
    if (slot.get("date").length() > DATE_LENGTH_MAX)
      throw new DateTimeException("its date is too long");
    ZonedDateTime start = parseStart(slot);
    if (start.getYear() < YEAR_MIN || start.getYear() > YEAR_MAX)
      throw new DateTimeException("it is in the year " + start.getYear());
    return start;
  }

  private ZonedDateTime parseStart(ScheduleFile.Slot slot) throws IOException {
    String date = slot.get("date");
    if (date.matches(".*T.*[-+Z].*")) {
      ZonedDateTime start = OffsetDateTime.parse(date).toZonedDateTime();
      return zone == null ? start : start.withZoneSameInstant(zone);
    }
    if (zone == null)
      throw new IOException(
          "%s: the time of '%s' has no zone. Write one in the venue file, like: time-zone = Europe/Berlin"
              .formatted(file, slot.get("title")));
    if (date.contains("T")) return LocalDateTime.parse(date).atZone(zone);
    Duration time = hoursOf(slot.get("start"));
    LocalDateTime start = LocalDate.parse(slot.day()).atStartOfDay().plus(time);
    if (time.compareTo(dayChange) >= 0) return start.atZone(zone);
    if (time.compareTo(DAWN) < 0) return start.plusDays(1).atZone(zone);
    notes.accept(
        "%s: '%s' begins before the day_change, and is put in the morning of %s. If it ends that day's night, give it a date."
            .formatted(file, slot.get("title"), slot.day()));
    return start.atZone(zone);
  }

  Duration durationOf(ScheduleFile.Slot slot) {
    Matcher days = DAYS.matcher(slot.get("duration"));
    return !hasSeconds && days.matches()
        ? hoursOf(days.group(2)).plusDays(Integer.parseInt(days.group(1)))
        : hoursOf(slot.get("duration"));
  }

  private static Duration hoursOf(String text) {
    Matcher parts = HOURS.matcher(text);
    if (!parts.matches()) throw new DateTimeException("'" + text + "' should look like 10:30");
    return Duration.parse("PT%sH%sM".formatted(parts.group(1), parts.group(2)));
  }
}
