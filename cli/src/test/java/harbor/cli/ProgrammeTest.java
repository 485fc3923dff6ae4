package harbor.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import harbor.cli.venue.plan.Plan;
import harbor.cli.venue.plan.RoomPlan;
import harbor.cli.venue.plan.Talk;
import harbor.matrix.view.Abstracts;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Schedule;
import harbor.node.folder.Bundle;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgrammeTest {
  private static final String XML = "name = Fest\nprogramme = schedule.xml\n";
  private static final String BY_TALK = XML + "programme-rooms = talks\n";

  private Organiser organiser;
  private Path list;
  private String example;

  @BeforeEach
  void sitDown(@TempDir Path folder) throws IOException {
    organiser = new Organiser(folder);
    list = organiser.write("list.csv", "name,role\nMara,organiser\nTom,");
    example = Files.readString(Path.of("../examples/schedule.xml"));
  }

  @Test
  void eachTrackGetsARoomWhichTheVenueFileCanGiveModerators() throws IOException {
    make(
        0,
        XML + "[room keynotes]\nmoderators = Tom",
        example.replace("<track>Workshops</track>", ""));

    assertThat(organiser.rooms())
        .containsOnlyKeys("Announcements", "keynotes", "Networks", "West hall", "Programme data");
    assertThat(room("keynotes").levels().users()).hasSize(1);
    assertThat(talk("Closing").path("room").asText()).isEqualTo(Ids.room(room("keynotes").id()));
    assertThat(room("Networks").setting("topic"))
        .isEqualTo("Sat 8 May 11:00 · East hall · Ana Souza");
  }

  @Test
  void aChangedScheduleChangesJustThoseRoomsAndTalks() throws IOException {
    make(0, BY_TALK, example);
    EventId opening = room("Opening").id();
    int events = eventCount();
    assertThat(make(0, BY_TALK, example)).doesNotContain("Note");
    assertThat(eventCount()).isEqualTo(events);

    make(
        0,
        BY_TALK,
        example
            .replace("Opening", "Welcome")
            .replace("T10:00", "T09:30")
            .replaceAll("(?s)<day index=\"2\".*</day>", ""));

    assertThat(room("Welcome").id()).isEqualTo(opening);
    assertThat(room("Welcome").setting("topic")).contains("09:30");
    assertThat(room("Closing").setting("topic")).isEqualTo("No longer in the programme");
    assertThat(talks()).containsOnlyKeys("Welcome", "Networks without a centre", "Soldering café");
    assertThat(eventCount() - events)
        .as("a name, two topics, two talks and the version")
        .isEqualTo(6);
  }

  @Test
  void aRenamedTrackKeepsItsRoomButNoSingleTalkTakesItOver() throws IOException {
    make(0, XML, example);
    EventId keynotes = room("Keynotes").id();

    make(0, XML, example.replace("Keynotes", "Plenary"));
    assertThat(room("Plenary").id()).isEqualTo(keynotes);

    make(0, BY_TALK, example.replace("Closing", "Opening"));
    assertThat(organiser.rooms())
        .containsKeys(
            "Plenary",
            "Opening (East hall, Sat 8 May 10:00)",
            "Opening (East hall, Sun 9 May 16:00)");
  }

  @Test
  void aListedRoomStaysWhenItsOnlyTalkMovesOutOrIn() throws IOException {
    String listed = XML + "[room Workshops]";
    make(0, listed, example);
    EventId workshops = room("Workshops").id();

    make(0, listed, example.replace("Workshops", "Garden"));
    assertThat(room("Workshops").id()).isEqualTo(workshops).isNotEqualTo(room("Garden").id());

    make(0, listed, example);
    assertThat(room("Workshops").id()).isEqualTo(workshops);
  }

  @Test
  void aTalkKeepsItsRoomWhenAnotherTakesItsTitle() throws IOException {
    make(0, BY_TALK, example);
    EventId opening = room("Opening").id();

    make(0, BY_TALK, example.replace("Opening", "Welcome").replace("Closing", "Opening"));

    assertThat(room("Welcome").id()).isEqualTo(opening);
  }

  @Test
  void jsonIsReadAndShownInTheVenuesZoneAcrossAChangeOfTheClocks() throws IOException {
    organiser.write(
        "schedule.json",
        """
        {"schedule": {"conference": {"time_zone_name": "Europe/Berlin", "days": [{"date": "2027-03-27", "rooms": {"Cellar": [
          {"guid": "a", "date": "2027-03-28T00:30:00Z", "duration": "01:00", "title": "Night <b>", "track": null,
           "persons": [{"public_name": "Mara"}, {"name": "Tom"}]},
          {"guid": "b", "title": "Not yet placed"}]}}]}}}
        """);

    assertThat(organiser.make(0, "name = Fest\nprogramme = schedule.json", list))
        .contains("skipped", "Not yet placed");

    assertThat(talk("Night <b>").toString())
        .contains(
            "2027-03-28T01:30+01:00",
            "2027-03-28T03:30+02:00",
            "Mara, Tom",
            Ids.room(room("Cellar").id()));
  }

  @Test
  void aScheduleWithoutOffsetsNeedsATimeZone() throws IOException {
    String bare =
        example
            .replaceAll("<date>.*T(..:..).*</date>", "<start>$1</start>")
            .replace("16:00", "00:30")
            .replaceAll("<time_zone_name>.*", "<day_change>09:00:00</day_change>");

    assertThat(make(1, XML, bare)).contains("time-zone = ");
    make(0, XML + "time-zone = Asia/Kolkata", bare);

    assertThat(talk("Opening").path("start").asText()).isEqualTo("2027-05-08T10:00+05:30");
    assertThat(talk("Closing").path("start").asText()).isEqualTo("2027-05-10T00:30+05:30");
  }

  @Test
  void anExhibitionOfTenDaysIsNotTakenForTenHours() throws IOException {
    make(0, XML, example.replaceAll("<duration>.*</duration>", "<duration>10:02:00</duration>"));

    assertThat(talk("Opening").path("end").asText()).startsWith("2027-05-18");
  }

  @Test
  void norIsAWorkshopOfTenHoursTakenForTenDaysWhereTimesHaveSeconds() throws IOException {
    make(
        0,
        XML,
        example
            .replace("00:45<", "10:00<")
            .replace("</duration>", ":00</duration>")
            .replaceFirst("<date>.*</date>", "<start>9:00:00</start>"));

    assertThat(talk("Opening").toString()).contains("05-08T09:00", "05-08T19:00");
  }

  @Test
  void aTalkAtDawnIsNotedAndOneThatCannotBeReadIsSkipped() throws IOException {
    String odd =
        example
            .replace("<conference>", "<conference><day_change>06:00</day_change>")
            .replaceFirst("<date>.*</date>", "<start>05:30</start>")
            .replace("00:50", "3:2:00");

    assertThat(make(0, XML, odd))
        .contains("'Opening' begins before the day_change", "skipped 'Networks without a centre'");
    assertThat(talks()).containsKey("Opening").doesNotContainKey("Networks without a centre");
  }

  @Test
  void aScheduleCannotReadTheOrganisersFiles() throws IOException {
    String entity = "<!DOCTYPE s [<!ENTITY x SYSTEM \"" + list.toUri() + "\">]><schedule>";

    assertThat(make(1, XML, example.replace("<schedule>", entity).replace("Opening", "&x;")))
        .contains("this is not XML");
    assertThat(organiser.fest()).doesNotExist();
  }

  @Test
  void aDamagedScheduleIsReadOrRefusedInOneLine() throws IOException {
    Random random = new Random(1);
    Path venue = organiser.write("venue.conf", BY_TALK);
    int refused = 0;
    for (int run = 0; run < 500; run++) {
      StringBuilder damaged = new StringBuilder(example);
      int at = random.nextInt(example.length());
      damaged.replace(
          at, at + random.nextInt(6), List.of("", "9", "-", ":", " ", "<").get(random.nextInt(6)));
      organiser.write("schedule.xml", damaged.toString());
      try {
        assertThat(Plan.read(venue, list, note -> {}).rooms())
            .allMatch(room -> !room.name().isBlank());
      } catch (IOException e) {
        assertThat(e.getMessage()).hasLineCount(1).contains("schedule.xml");
        refused++;
      }
    }
    assertThat(refused).isBetween(100, 450);
  }

  @Test
  void aMovedTalkKeepsItsFirstSlotAndACancelledOneStaysUntilEitherIsUndone() throws IOException {
    String without = example.replaceAll("(?s)<day index=\"2\".*</day>", "");
    make(0, XML, example);
    make(0, XML, without.replace("T10:00", "T09:30"));
    make(0, XML, without.replace("T10:00", "T09:00"));

    assertThat(talk("Opening").path("was").toString()).contains("T10:00+02:00", "East hall");
    assertThat(talk("Soldering café").has("was")).isFalse();
    assertThat(cancelled()).singleElement().asString().contains("Closing");
    int events = eventCount();
    make(0, XML, without.replace("T10:00", "T09:00"));
    assertThat(eventCount()).isEqualTo(events);

    make(0, XML + "time-zone = Asia/Tokyo", example.replace("id=\"3\"", "id=\"33\""));
    assertThat(talks().values()).hasSize(4).noneMatch(each -> each.has("was"));
    assertThat(cancelled()).as("one has returned, and one has a new id").isEmpty();
  }

  @Test
  void aProgrammeThatTakesAnothersPlaceHasNoMarks() throws IOException {
    String talk =
        "<event id='%d'><date>2027-05-08T10:00:00Z</date><duration>1:00</duration><title>%1$d</title></event>";
    StringBuilder trial = new StringBuilder("<schedule><day><room name='Hall'>");
    for (int i = 100; i < 130; i++) trial.append(talk.formatted(i));
    make(0, XML, trial + "</room></day></schedule>");

    make(0, XML, example);

    assertThat(talks()).hasSize(4);
    assertThat(cancelled()).isEmpty();
  }

  @Test
  void anAbstractIsPlainTextInARoomOfItsOwnAndChangesNoVersion() throws IOException {
    String detailed =
        example.replace(
            "<title>Opening</title>",
            """
            <title>Opening</title><language>de</language><url>https://fest.example/1</url>
            <abstract><![CDATA[<p>Tea &amp; <a href="https://tea.example">more</a>,
              caf&#233;.</p><ul><li>One</li><li>Two</li></ul><script>x</script>]]></abstract>
            <description>Tea &amp; more</description>
            <links><link href="https://fest.example/s.pdf">Slides</link>
              <link href="javascript:alert(1)">Bad</link></links>
            """);
    make(0, XML, detailed);

    assertThat(talk("Opening").toString()).contains("\"language\":\"de\"").doesNotContain("Tea");
    JsonNode details = details().get(0);
    assertThat(details.path("abstract").asText())
        .isEqualTo("Tea & more (https://tea.example), café.\n\n• One\n• Two\n\nx");
    assertThat(details.path("links").findValuesAsText("url"))
        .containsExactly("https://fest.example/1", "https://fest.example/s.pdf");
    int events = eventCount();
    make(0, XML, detailed.replace("One", "Three"));
    assertThat(eventCount() - events).isOne();
    make(0, XML, example.replaceFirst("(?s)<event.*?</event>", ""));
    assertThat(details()).as("of a cancelled talk").singleElement().asString().contains("Three");
  }

  @Test
  void severalAbstractsShareAnEventAndEachIsFoundAfterAnyChange() throws IOException {
    String talk =
        "<event id='%d'><date>2027-05-08T10:00:00Z</date><duration>1:00</duration><title>%1$d</title>"
            + "<abstract>%s</abstract></event>";
    Random random = new Random(1);
    for (int lengthMax : List.of(500, 1_900, 100)) {
      StringBuilder schedule = new StringBuilder("<schedule><day><room name='Hall'>");
      List<String> texts = new ArrayList<>();
      for (int i = 0; i < 150; i++) {
        texts.add(i + "é".repeat(random.nextInt(lengthMax)));
        schedule.append(talk.formatted(i, texts.get(i)));
      }

      make(0, XML, schedule + "</room></day></schedule>");

      assertThat(details())
          .map(each -> each.path("abstract").asText())
          .containsExactlyInAnyOrderElementsOf(texts);
      assertThat(room("Programme details").settings()).hasSizeLessThan(75);
    }
  }

  @Test
  void anyAbstractFitsItsSetting() throws IOException {
    Random random = new Random(1);
    List<String> pieces =
        List.of(
            "\"",
            "\\",
            "<p>",
            "<li>",
            "<a ",
            "&#55296;",
            "&#0;",
            "&#x1F600;",
            "語",
            "😀",
            "$1",
            "\n");
    for (int run = 0; run < 60; run++) {
      StringBuilder text = new StringBuilder("x");
      int kinds = 1 + random.nextInt(pieces.size());
      for (int i = random.nextInt(30_000); i > 0; i--)
        text.append(pieces.get(random.nextInt(kinds)));
      organiser.write(
          "schedule.xml",
          example.replaceFirst(
              "<track>",
              Matcher.quoteReplacement("<abstract><![CDATA[" + text + "]]></abstract><track>")));

      Plan plan = Plan.read(organiser.write("venue.conf", XML), list, note -> {});

      for (RoomPlan room : plan.rooms())
        for (Talk each : room.talks())
          assertThat(
                  Abstracts.settingsOf(
                          new TreeMap<>(Map.of("talk.0123456789ab", each.details())), Map.of())
                      .values())
              .allMatch(page -> new Body.Setting("page", page).value().lines().count() == 1);
    }
  }

  @Test
  void aScheduleIsFetchedFromItsAddressAndItsLastCopyServesWithoutIt() throws IOException {
    AtomicReference<String> served = new AtomicReference<>("<html>Log in to the Wi-Fi</html>");
    HttpServer site =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    site.createContext(
        "/",
        call -> {
          byte[] body = requireNonNull(served.get()).getBytes(UTF_8);
          boolean hasMoved = call.getRequestURI().getPath().equals("/old");
          call.getResponseHeaders().add("Location", "/new");
          call.sendResponseHeaders(hasMoved ? 301 : 200, body.length);
          call.getResponseBody().write(body);
          call.close();
        });
    site.start();
    String venue =
        "name = Fest\nprogramme = http://127.0.0.1:" + site.getAddress().getPort() + "/old";
    try {
      assertThat(organiser.make(1, venue, list)).contains("line 2", "could not be fetched");
      served.set(example);
      assertThat(organiser.make(0, venue, list)).doesNotContain("Note");
      served.set(example.replace("Opening", "Welcome"));
      organiser.make(0, venue, list);
      served.set(example.substring(0, 500));
      assertThat(organiser.make(0, venue, list)).contains("not XML", "The copy of");
    } finally {
      site.stop(0);
    }

    assertThat(organiser.make(0, venue, list)).contains("could not be fetched", "The copy of");
    assertThat(talks()).hasSize(4).containsKey("Welcome");
    assertThat(organiser.make(1, "name = Fest\nprogramme = ftp://127.0.0.1/x", list))
        .contains("should be a file, or look like https://");
  }

  @Test
  void aSessionsSlotsKeepTheirKeysThoughPretalxNumbersThemAnew() throws IOException {
    make(
        0,
        XML,
        schedule(
            slot("w", "Workshop", 10),
            slot("t0", "Tour", 11),
            slot("t1", "Tour", 14),
            slot("t2", "Tour", 17)));
    Map<String, String> first = slotsByKey();

    String next =
        schedule(
            slot("w0", "Workshop", 10),
            slot("w1", "Workshop", 15),
            slot("t0", "Tour", 14),
            slot("t1", "Tour", 17));
    make(0, XML, next);
    int events = eventCount();
    make(0, XML, next);

    assertThat(eventCount()).as("a run with nothing new").isEqualTo(events);
    Map<String, String> second = slotsByKey();
    first.values().remove("Tour 11");
    assertThat(second).containsAllEntriesOf(first).containsValue("Workshop 15").hasSize(4);
    assertThat(cancelled()).singleElement().asString().contains("Tour", "T11:00");

    make(
        0,
        XML,
        next.replace(slot("w0", "Workshop", 10), slot("w0", "Renamed", 9))
            .replace(slot("t1", "Tour", 17), slot("tx", "Tour", 18)));

    second.replaceAll(
        (key, was) ->
            was.replace("Workshop 10", "Renamed 09 moved").replace("Tour 17", "Tour 18 moved"));
    assertThat(slotsByKey()).isEqualTo(second);
  }

  @Test
  void aSessionOfOneSlotGoesByItsIdWhateverTakesItsPlace() throws IOException {
    make(0, XML, schedule(slot("a", "Rust", 10), slot("b", "Tour", 11), slot("c", "Tour", 12)));
    Map<String, String> slots = slotsByKey();

    make(
        0,
        XML,
        schedule(
            slot("d", "Knitting", 10),
            slot("b", "Tour", 12),
            slot("c", "Tour", 13),
            slot("a", "Rust", 14)));

    Map<String, String> moves =
        Map.of("Rust 10", "Rust 14 moved", "Tour 11", "Tour 12 moved", "Tour 12", "Tour 13 moved");
    slots.replaceAll((key, was) -> requireNonNull(moves.get(was)));
    assertThat(slotsByKey()).containsAllEntriesOf(slots).containsValue("Knitting 10");
  }

  @Test
  void aTalkWhoseTimeCannotBeReadStaysAsItWas() throws IOException {
    String sound = slot("a", "Opening", 10);
    make(0, BY_TALK, schedule(sound, slot("b", "Closing", 11)));
    int events = eventCount();

    for (String unreadable :
        List.of(sound.replace("1:00<", "00:90<"), sound.replace("2027", "+999999999")))
      assertThat(make(0, BY_TALK, schedule(unreadable, slot("b", "Closing", 11))))
          .contains("skipped 'Opening'");

    assertThat(eventCount()).isEqualTo(events);
  }

  @Test
  void aProgrammeThatRunsLateKeepsItsMarks() throws IOException {
    IntFunction<String> at =
        hour ->
            schedule(
                IntStream.range(hour - 10, 30)
                    .mapToObj(i -> slot("" + i, "Talk " + i, hour))
                    .toArray(String[]::new));
    make(0, XML, at.apply(10));

    make(0, XML, at.apply(11));

    assertThat(slotsByKey().values()).hasSize(29).allMatch(each -> each.endsWith("moved"));
    assertThat(cancelled()).hasSize(1);
  }

  @Test
  void halfAnEmojiIsDropped() throws IOException {
    organiser.write(
        "schedule.json",
        """
        {"schedule": {"conference": {"days": [{"rooms": {"Cellar": [{"guid": "a", "date": "2027-03-28T00:30:00Z",
          "duration": "01:00", "title": "Cut \\ud83c", "abstract": "\\ud83c\\udf89 and \\ud83c"}]}}]}}}
        """);

    organiser.make(0, "name = Fest\nprogramme = schedule.json", list);

    assertThat(talks()).containsOnlyKeys("Cut");
    assertThat(details().toString()).contains("🎉 and");
  }

  @Test
  void aChangedAbstractRewritesTwoPagesAtMost() {
    Random random = new Random(1);
    TreeMap<String, String> details = new TreeMap<>();
    for (int i = 0; i < 300; i++)
      details.put("talk.%03x".formatted(i), "a".repeat(random.nextInt(4_000)));
    Map<String, String> pages = Abstracts.settingsOf(details, Map.of());
    for (int version = 0; version < 1_000; version++) {
      details.put("talk.%03x".formatted(random.nextInt(300)), "b".repeat(random.nextInt(4_000)));

      Map<String, String> next = Abstracts.settingsOf(details, pages);

      assertThat(next.values().stream().flatMap(String::lines))
          .hasSameSizeAs(details.keySet())
          .allMatch(line -> line.substring(9).equals(details.get(line.substring(0, 8))));
      Map<String, String> changed = new HashMap<>(next);
      changed.entrySet().removeAll(pages.entrySet());
      assertThat(changed).hasSizeLessThanOrEqualTo(2);
      pages = next;
    }
  }

  @Test
  void abstractsThatChangeWithoutEndNeverStopTheTalksOrTheBadges() throws IOException {
    String said = "";
    for (int version = 0; version < 5; version++) {
      String text = "<abstract>" + (version + " ").repeat(1_900) + "</abstract></event>";
      String title = "Version " + version;
      said =
          make(
              0,
              XML,
              schedule(
                  IntStream.range(0, 1_300)
                      .mapToObj(
                          i ->
                              slot("" + i, i == 0 ? title : "Talk " + i, 10)
                                  .replace("</event>", text))
                      .toArray(String[]::new)));
    }

    assertThat(said).contains("abstracts were not published");
    assertThat(talks()).containsKey("Version 4");
  }

  /** The slots of one session have guids that begin with one letter. */
  private static String slot(String guid, String title, int hour) {
    return "<event guid='%s' id='%s'><date>2027-05-08T%02d:00:00Z</date><duration>1:00</duration><title>%s</title></event>"
        .formatted(guid, guid.replaceFirst("(?<=[a-z]).*", ""), hour, title);
  }

  private static String schedule(String... slots) {
    return "<schedule><day><room name='Hall'>"
        + String.join("", slots)
        + "</room></day></schedule>";
  }

  private Map<String, String> slotsByKey() throws IOException {
    Map<String, String> slots = new HashMap<>();
    for (Map.Entry<String, String> each : Schedule.of(room("Programme data")).talks().entrySet()) {
      JsonNode talk = new ObjectMapper().readTree(each.getValue());
      String hour = talk.path("start").asText().substring(11, 13);
      slots.put(
          each.getKey(),
          talk.path("title").asText() + " " + hour + (talk.has("was") ? " moved" : ""));
    }
    return slots;
  }

  private Collection<String> cancelled() throws IOException {
    return Schedule.of(room("Programme data")).cancelled().values();
  }

  private List<JsonNode> details() throws IOException {
    Room holder = room("Programme details");
    assertThat(room("Programme data").setting(Schedule.DETAILS)).isEqualTo(Ids.room(holder.id()));
    List<JsonNode> all = new ArrayList<>();
    Schedule schedule = Schedule.of(room("Programme data"));
    for (Map<String, String> talks : List.of(schedule.talks(), schedule.cancelled()))
      for (String key : talks.keySet()) {
        String found = Abstracts.find(holder, key);
        if (found != null) all.add(new ObjectMapper().readTree(found));
      }
    return all;
  }

  private String make(int exitCode, String venue, String schedule) throws IOException {
    organiser.write("schedule.xml", schedule);
    return organiser.make(exitCode, venue, list);
  }

  private int eventCount() throws IOException {
    return Bundle.read(organiser.fest().resolve("venue.events")).events().size();
  }

  private Room room(String name) throws IOException {
    return requireNonNull(organiser.rooms().get(name));
  }

  private JsonNode talk(String title) throws IOException {
    return requireNonNull(talks().get(title));
  }

  private Map<String, JsonNode> talks() throws IOException {
    Room holder = room("Programme data");
    Schedule schedule = Schedule.of(holder);
    assertThat(room("Announcements").setting(Schedule.POINTER))
        .isEqualTo(Ids.room(holder.id()) + " " + schedule.version());
    Map<String, JsonNode> talks = new HashMap<>();
    for (String each : schedule.talks().values()) {
      JsonNode talk = new ObjectMapper().readTree(each);
      talks.put(talk.path("title").asText(), talk);
    }
    return talks;
  }
}
