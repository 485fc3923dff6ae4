package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.venue.plan.Holder;
import harbor.cli.venue.plan.Plan;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code venue make} reads from lists as ticket shops and spreadsheets write them. */
class TicketExportsTest {
  private static final String VENUE = "name = Fest\n";

  private Organiser organiser;

  @BeforeEach
  void sitDown(@TempDir Path folder) {
    organiser = new Organiser(folder);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Bestellung;Vorname;Nachname;E-Mail/7;Mara;Öberg;m@a.example",
        "Name;Vorname/Öberg;Mara",
        "Name,First name/Mara Öberg,Mara",
        "Nom;Prénom;Courriel/Öberg;Mara;m@a.example",
        "Nom de l'acheteur,Prénom du participant,Nom du participant/Acme,Mara,Öberg",
        "Nom/Mara Öberg",
        "First name,Last name,Attendee name/Bea,Buyer,Mara Öberg",
        "Name,Refunded/Mara Öberg,no/Tom Gone,yes",
        "姓,名/Mara,Öberg",
        "ticket_name,name,approval_status/Early bird,Mara Öberg,approved/Late,Tom Gone,waitlist",
        "Nombre,Apellidos/Mara,Öberg",
        "Nombre,Correo electrónico/Mara Öberg,m@a.example",
        "Name,Surname/Mara Öberg,Öberg",
        "Teilnehmername: Vorname,Teilnehmername: Nachname/Mara,Öberg",
        "Name Teilnehmer*in,Rechnungsname/Mara Öberg,Acme",
        "Фамилия\tИмя/Öberg\tMara",
        "姓名|邮箱/Mara Öberg|m@a.example",
        "sep=;/name;email/Mara Öberg;m@a.example",
        "Guests, by name/Name:;Fest//;name;email;/;Mara\u00a0 Öberg ;m@a.example;;;",
        "name,email/Mara Öberg,m@a.example/name,email/Total: 1,/1,/Exported: 1 May",
        "First name,Last name,Email/Mara,Öberg,m@a.example/Info Requested,Info Requested,Info Requested",
        "name,Attendee Status/Mara Öberg,Checked In/Tom Gone,Not Attending/Ute Gone,Refunded",
        "Name,Status/Mara Öberg,ausstehend/Tom Gone,storniert (Gebühr bezahlt)",
        "Ticket Full Name,Void Status/Mara Öberg,false/Tom Gone,voided/Ute Gone,true/,false"
      })
  void onlyThePersonWithAValidTicketGetsABadge(String lines) throws IOException {
    organiser.make(0, VENUE, list(lines));

    assertThat(names()).containsExactly("Mara Öberg");
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-8, Mara Öberg",
    "UTF-8, Zoë",
    "UTF-16, Mara Öberg/林芳",
    "x-UTF-16LE-BOM, Mara Öberg/林芳",
    "windows-1252, Zoë",
    "windows-1252, Mara Öberg/Sören Weiß/Åsa Lindström",
    "windows-1252, Seán O’Neill/Hélène Lefèvre/João Muñoz",
    "windows-1251, Мария Иванова/Сергей Петров/Наталья Смирнова/Александр Кузнецов",
    "Shift_JIS, 山田 さくら/佐藤 ひろし/鈴木 あおい/高橋 ゆうと"
  })
  void namesSurviveTheEncodingThatTheListWasSavedIn(String encoding, String people)
      throws IOException {
    organiser.make(0, VENUE, saved("name/" + people + "/", encoding));

    assertThat(names()).containsExactly(people.split("/"));
  }

  @Test
  void theVenueFileNamesWhatNoWordGivesAway() throws IOException {
    Path list =
        saved(
            "Name,Kto,Kontakt,Bilet/Acme,Łucja Żak,l@a.example,ok/Acme,Jan Bąk,j@a.example,zwrot",
            "windows-1250");
    String format =
        "organisers = l@a.example\n[attendees]\nemail = Kontakt\nstatus = Bilet\ncancelled = zwrot\nencoding = windows-1250\n";

    assertThat(organiser.make(1, VENUE + format + "name = Who", list))
        .contains("has no column called 'Who'");
    assertThat(organiser.make(0, VENUE + format + "name = Kto", list))
        .contains("line 3: skipped, since the ticket of Jan Bąk");
    assertThat(names()).containsExactly("Łucja Żak");
    assertThat(roles()).containsExactly(Role.ORGANISER);
  }

  @Test
  void aWorkbookIsReadFromTheSheetThatHasTheAttendees() throws IOException {
    Path file = organiser.folder().resolve("orders.xlsx");
    try (OutputStream out = Files.newOutputStream(file);
        Workbook book = new Workbook(out, "Shop", "1.0")) {
      fill(book.newWorksheet("Orders"), "Order code,Name,Email", "A1,Acme,office@a.example");
      fill(
          book.newWorksheet("Positions"),
          "Order code,Email,Attendee name,Attendee email",
          "A1,office@a.example,Mara Öberg,",
          "A1,office@a.example,林芳,f@a.example");
    }

    organiser.make(0, VENUE, file);

    assertThat(names()).containsExactly("Mara Öberg", "林芳");
    assertThat(organiser.make(1, VENUE, organiser.write("broken.xlsx", "name")))
        .contains("is no workbook");
  }

  @Test
  void anExportWithoutRolesChangesNothing() throws IOException {
    organiser.make(0, VENUE, list("name,role/Mara,organiser/Tom,"));
    List<PrintedBadge> before = organiser.badges();
    Object sheet = Files.getAttribute(organiser.fest().resolve("badges-1.html"), "fileKey");

    assertThat(organiser.make(0, VENUE, list("name/Mara/Tom"))).doesNotContain("Note");

    assertThat(organiser.badges()).isEqualTo(before);
    assertThat(organiser.fest().resolve("badges.csv")).content().contains("Mara,,organiser,");
    assertThat(Files.getAttribute(organiser.fest().resolve("badges-1.html"), "fileKey"))
        .as("the sheet is the same file")
        .isEqualTo(sheet);
  }

  @Test
  void nobodyMakesThemselvesAnOrganiserIfTheVenueFileListsThose() throws IOException {
    assertThat(organiser.make(0, VENUE + "organisers = Tom", list("name,role/Mara,Organizer/Tom,")))
        .contains("Mara is not among");

    assertThat(roles()).containsExactly(Role.ATTENDEE, Role.ORGANISER);
  }

  @Test
  void longNamesAreShortenedOnceAndForAll() throws IOException {
    String venue = VENUE + "[room " + "Ö".repeat(200) + "]";
    Path list = list("name/" + "कि".repeat(20));

    assertThat(organiser.make(0, venue, list))
        .contains("list.csv line 2: a long name", "venue.conf line 2: a long name");

    assertThat(names()).containsExactly("कि".repeat(10) + "…");
    assertThat(organiser.make(0, venue, list)).contains("2 rooms (0 new), 1 badges (0 new)");
  }

  @Test
  void anyNameComesThroughAnyWayOfSaving() throws IOException {
    Random random = new Random(1);
    List<String> pieces = List.of("a", "Ö", "林", ",", ";", "|", "\"", "'", "<b>", "=", " x", "😀");
    List<String> people = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      people.add(
          "P"
              + i
              + random
                  .ints(8, 0, pieces.size())
                  .mapToObj(pieces::get)
                  .collect(Collectors.joining()));
    }
    for (int run = 0; run < 12; run++) {
      CSVFormat format =
          CSVFormat.DEFAULT
              .builder()
              .setDelimiter(",;\t|".charAt(run % 4))
              .setQuoteMode(random.nextBoolean() ? QuoteMode.ALL : QuoteMode.MINIMAL)
              .get();
      List<String> lines = new ArrayList<>(List.of(format.format("Notes", "Name")));
      for (String each : people) lines.add(format.format("a\nb", each));
      String text = String.join(List.of("\n", "\r\n", "\r").get(run % 3), lines);

      organiser.make(0, VENUE, saved(text, random.nextBoolean() ? "UTF-8" : "UTF-16"));

      assertThat(names()).isEqualTo(people);
    }
  }

  @Test
  void aCrowdsBadgesComeInBatchesBySurname() throws IOException {
    StringBuilder people = new StringBuilder("name");
    for (int i = 1_100; i > 0; i--) people.append("/Guest G%04d".formatted(i));

    assertThat(organiser.make(0, VENUE, list(people.toString())))
        .containsSubsequence(
            "500 new, to print: G0001 to G0500",
            "G0501 to G1000",
            "100 new, to print: G1001 to G1100 (sheet 3 of 3)");
    assertThat(organiser.fest().resolve("badges-2.html"))
        .content()
        .contains("Guest G0501")
        .doesNotContain("Guest G0500");
  }

  @Test
  void moreRoomsThanOneBadgeCanSignAreMadeAndKeptUp() throws IOException {
    for (String topic : List.of("First ", "Second ", "Third ")) {
      StringBuilder venue = new StringBuilder(VENUE);
      for (int i = 0; i < 1_500; i++)
        venue.append("[room R%d]\ntopic = %s\n".formatted(i, topic.repeat(20)));
      organiser.make(0, venue.toString(), list("name/Mara"));
    }

    assertThat(organiser.node().hasOverdrafts()).isFalse();
    assertThat(organiser.rooms().values())
        .filteredOn(room -> "Third ".repeat(20).strip().equals(room.setting("topic")))
        .hasSize(1_500);
    assertThat(organiser.badges().get(0).badge().user()).isEqualTo(new UserId(1));
  }

  @Test
  void aSheetOfTicketsComesBeforeOneOfOrders() throws IOException {
    Path file = organiser.folder().resolve("list.xlsx");
    try (var out = Files.newOutputStream(file);
        Workbook book = new Workbook(out, "Shop", "1.0")) {
      fill(book.newWorksheet("Orders"), "Status,Email,Name", "paid,b@a.example,Bea Buyer");
      fill(book.newWorksheet("Tickets"), "Attendee name", "Mara Öberg");
    }

    organiser.make(0, VENUE, file);

    assertThat(names()).containsExactly("Mara Öberg");
  }

  @Test
  void utf8WithASingleAccentIsReadAsSuch() throws IOException {
    Path venue = organiser.write("venue.conf", VENUE);
    for (char letter = 'À'; letter <= 'ž'; letter++) {
      String name = "Ana L" + letter + "e";
      assertThat(Plan.read(venue, list("name/Ben Lee/" + name), note -> {}).holders())
          .map(Holder::name)
          .contains(name);
    }
  }

  @Test
  void whatComesWithPastedTextIsLeftOutOrNoted() throws IOException {
    String venue = "name =\u00a0Fest\nwifi = Net # ask Bo\n[room C#]\ntopic = \"Hello\"";
    List<String> notes = new ArrayList<>();

    Plan plan =
        Plan.read(organiser.write("venue.conf", venue), list("```csv/name/Mara/```"), notes::add);

    assertThat(plan.name()).isEqualTo("Fest");
    assertThat(plan.holders())
        .filteredOn(Holder::isPerson)
        .map(Holder::name)
        .containsExactly("Mara");
    assertThat(notes).filteredOn(each -> each.contains("part of that value")).hasSize(2);
  }

  @Test
  void aNameThatGainsAStrokeKeepsItsBadge() throws IOException {
    organiser.make(0, VENUE, list("name,email/Michal Soren Duc,m@a.example"));
    var before = organiser.badges().get(0).badge().user();

    organiser.make(0, VENUE, list("name,email/Michał Søren Đức,m@a.example"));

    assertThat(organiser.badges()).map(each -> each.badge().user()).containsExactly(before);
  }

  private static void fill(Worksheet sheet, String... rows) {
    for (int row = 0; row < rows.length; row++) {
      String[] cells = rows[row].split(",", -1);
      for (int at = 0; at < cells.length; at++)
        if (!cells[at].isEmpty()) sheet.value(row, at, cells[at]);
    }
  }

  private Path list(String lines) throws IOException {
    return saved(lines, "UTF-8");
  }

  private Path saved(String lines, String encoding) throws IOException {
    return Files.writeString(
        organiser.folder().resolve("list.csv"),
        lines.replace('/', '\n'),
        Charset.forName(encoding));
  }

  private List<String> names() throws IOException {
    return organiser.badges().stream().map(each -> each.badge().name()).toList();
  }

  private List<Role> roles() throws IOException {
    return organiser.badges().stream().map(each -> each.badge().role()).toList();
  }
}
