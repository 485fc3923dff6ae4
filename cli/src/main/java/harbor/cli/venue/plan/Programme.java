package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the schedule that a venue file names into rooms, each with its talks. */
final class Programme {
  private static final int TALKS_MAX = 5_000;
  private static final int LABEL_BYTES_MAX = 100;
  private static final int TEXT_BYTES_MAX = Plan.ROOM_NAME_BYTES_MAX;
  private static final int LANGUAGE_BYTES_MAX = 35;

  // All abstracts together take 6 MB at most, since the venue's allowance must pay for changes too.
  private static final int LONG_ABSTRACTS_MAX = 1_500;
  private static final int LONG_ABSTRACT_BYTES = 4_000;
  private static final int SHORT_ABSTRACT_BYTES = 1_200;

  private static final DateTimeFormatter DAY_AND_TIME =
      DateTimeFormatter.ofPattern("EEE d MMM HH:mm", Locale.ENGLISH);

  private Programme() {}

  /**
   * Adds to the rooms. One of them that has a track's name becomes that track's room.
   *
   * @param unreadable gets the id of each talk whose time cannot be read
   */
  static List<RoomPlan> addTo(
      List<RoomPlan> listed, Section top, List<String> unreadable, Consumer<String> notes)
      throws IOException {
    Section.Value line = top.get("programme");
    if (line.text().isEmpty()) return listed;
    Path file =
        line.text().contains("://")
            ? ScheduleDownload.fetch(line, notes)
            : line.place().file().resolveSibling(line.text());
    List<Talk> talks = talks(file, top, unreadable, notes);
    Section.Value kind = top.get("programme-rooms");
    Function<Talk, String> naming =
        switch (kind.text()) {
          case "", "tracks" -> talk -> talk.track().isEmpty() ? talk.hall() : talk.track();
          case "talks" -> ownNames(talks);
          default ->
              throw kind.place().mistake("the programme's rooms are for tracks or for talks");
        };
    Map<String, List<Talk>> byRoom = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Talk each : talks) {
      String name = naming.apply(each);
      // Nobody could discuss a talk in the announcements.
      if (name.equalsIgnoreCase(listed.get(0).name())) name += " (programme)";
      byRoom.computeIfAbsent(name, unused -> new ArrayList<>()).add(each);
    }
    List<RoomPlan> rooms = new ArrayList<>();
    for (RoomPlan each : listed) {
      List<Talk> held = byRoom.remove(each.name());
      rooms.add(held == null ? each : each.holding(held, topicOf(held)));
    }
    byRoom.forEach(
        (name, held) ->
            rooms.add(
                new RoomPlan(
                    line.place(), false, name, "", List.of(), held, false, topicOf(held))));
    return rooms;
  }

  private static Function<Talk, String> ownNames(List<Talk> talks) {
    Map<String, Integer> counts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Talk each : talks) counts.merge(each.title(), 1, Integer::sum);
    return talk -> {
      if (counts.getOrDefault(talk.title(), 0) == 1) return talk.title();
      String which = " (%s, %s)".formatted(talk.hall(), DAY_AND_TIME.format(talk.start()));
      return Shortening.to(TEXT_BYTES_MAX - which.getBytes(UTF_8).length, talk.title()) + which;
    };
  }

  private static String topicOf(List<Talk> talks) {
    Talk first = talks.get(0);
    Stream<String> parts =
        talks.size() == 1
            ? Stream.of(DAY_AND_TIME.format(first.start()), first.hall(), first.people())
            : talks.stream().map(Talk::hall).distinct().sorted();
    return Shortening.to(
        TEXT_BYTES_MAX, parts.filter(each -> !each.isEmpty()).collect(Collectors.joining(" · ")));
  }

  private static List<Talk> talks(
      Path file, Section top, List<String> unreadable, Consumer<String> notes) throws IOException {
    ScheduleFile schedule = ScheduleFile.read(file);
    if (schedule.slots().size() > TALKS_MAX)
      throw new IOException(file + " has more than " + TALKS_MAX + " talks");
    ZoneId zone = zoneOf(schedule, top.get("time-zone"));
    ScheduleTimes times = new ScheduleTimes(file, schedule, zone, notes);
    int abstractBytesMax =
        schedule.slots().size() > LONG_ABSTRACTS_MAX ? SHORT_ABSTRACT_BYTES : LONG_ABSTRACT_BYTES;
    Map<String, Integer> repeats = new HashMap<>();
    Map<String, Long> slotsOfSessions =
        schedule.slots().stream()
            .collect(Collectors.groupingBy(Programme::sessionOf, Collectors.counting()));
    List<Talk> talks = new ArrayList<>();
    for (ScheduleFile.Slot slot : schedule.slots()) {
      String title =
          Shortening.to(TEXT_BYTES_MAX, slot.get("title"), top.get("programme").place(), notes);
      if (title.isEmpty()
          || slot.hall().isEmpty()
          || (slot.get("date") + slot.get("start")).isEmpty()) {
        notes.accept(
            "%s: skipped the event %s '%s', which lacks a title, a room or a time."
                .formatted(file, slot.get("id"), title));
        continue;
      }
      String id =
          Stream.of("guid", "id", "title")
              .map(slot::get)
              .filter(each -> !each.isEmpty())
              .findFirst()
              .orElseThrow();
      id += "/" + repeats.merge(id, 1, Integer::sum);
      try {
        ZonedDateTime start = times.startOf(slot);
        Duration duration = times.durationOf(slot);
        String people = Shortening.to(TEXT_BYTES_MAX, String.join(", ", slot.people()));
        talks.add(
            new Talk(
                id,
                slotsOfSessions.getOrDefault(sessionOf(slot), 0L) > 1,
                title,
                start.toOffsetDateTime(),
                start.plus(duration).toOffsetDateTime(),
                Shortening.to(LABEL_BYTES_MAX, slot.hall()),
                Shortening.to(LABEL_BYTES_MAX, slot.get("track")),
                people,
                Shortening.to(LANGUAGE_BYTES_MAX, slot.get("language")),
                TalkDetails.of(slot, people, abstractBytesMax)));
      } catch (DateTimeException e) {
        unreadable.add(id);
        notes.accept(
            "%s: skipped '%s', whose time cannot be read: %s."
                .formatted(file, title, e.getMessage()));
      }
    }
    if (talks.isEmpty())
      throw new IOException(
          file
              + " has no talks that can be read: give the schedule.xml or schedule.json that pretalx or frab publishes");
    return talks;
  }

  private static String sessionOf(ScheduleFile.Slot slot) {
    return Stream.of("id", "guid", "title")
        .map(slot::get)
        .filter(each -> !each.isEmpty())
        .findFirst()
        .orElse("");
  }

  private static @Nullable ZoneId zoneOf(ScheduleFile schedule, Section.Value given)
      throws IOException {
    String name =
        given.text().isEmpty() ? schedule.conference().apply("time_zone_name") : given.text();
    try {
      return name.isEmpty() ? null : ZoneId.of(name);
    } catch (DateTimeException e) {
      // frab may write "Berlin", and then each talk has its offset.
      if (given.text().isEmpty()) return null;
      throw given.place().mistake("'" + name + "' should look like Europe/Berlin");
    }
  }
}
