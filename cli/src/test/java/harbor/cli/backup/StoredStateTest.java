package harbor.cli.backup;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import harbor.cli.role.RestoredNotes;
import harbor.node.folder.DataFolder;
import harbor.node.store.MemoryStore;
import harbor.node.store.Note;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds the manual's table of notes and files to the code. */
class StoredStateTest {
  private static final JavaClasses HARBOR =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("harbor.node", "harbor.matrix", "harbor.assembly", "harbor.cli");

  private record Row(String name, String version, String backup, String restore) {
    boolean isFile() {
      return version.equals("File");
    }

    String key() {
      return name.replaceFirst("[A-Z].*", "");
    }
  }

  private final Device device = newDevice();

  @Test
  void theTableHasEachNoteOnceWithItsVersion() throws Exception {
    assertThat(notes().stream().map(note -> note.key() + " v" + note.version()))
        .doesNotHaveDuplicates()
        .containsExactlyInAnyOrderElementsOf(
            table()
                .filter(row -> !row.isFile())
                .map(row -> row.key() + " v" + row.version)
                .toList());
  }

  /**
   * An earlier release must refuse a store that it would misread. Once a schema is released its
   * list is never edited: append a step to Migrations, and save the new list under the new number.
   */
  @Test
  void theStoredFormsChangeOnlyWithTheSchemasNumber() throws Exception {
    Field schema = Class.forName("harbor.node.store.Schema").getDeclaredField("VERSION");
    schema.setAccessible(true);
    Path saved = Path.of("src/test/stored-forms", schema.get(null) + ".txt");
    List<String> forms =
        new ArrayList<>(List.of("events " + Event.VERSION, "rules " + Body.Rules.LATEST));
    for (Note<?> note : notes()) forms.add("note '" + note.key() + "' " + note.version());

    assertThat(forms).containsExactlyInAnyOrderElementsOf(Files.readAllLines(saved));
  }

  @Test
  void nothingButANoteReadsOrWritesOne() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(Note.class)
        .and()
        .areNotAssignableTo(Note.Source.class)
        .should()
        .accessTargetWhere(DescribedPredicate.describe("is a note's text", StoredStateTest::isRaw))
        .check(HARBOR);
  }

  private static boolean isRaw(JavaAccess<?> access) {
    return access.getTargetOwner().isAssignableTo(Note.Source.class)
        && access.getTarget().getFullName().matches(".*\\.(note|putNote)\\(java.lang.String.*");
  }

  @Test
  void aBackupSavesWhatTheTableSays(@TempDir Path data, @TempDir Path out) throws IOException {
    List<Row> rows = table().filter(row -> !row.backup.equals("Refused")).toList();
    try (DataFolder folder = new DataFolder(data);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      folder.enrol(device);
      for (Row row : rows) if (!row.isFile()) store.putNote(row.name, "any");
      store.commit();
    }
    // The store's own files and the attachments cannot be made up.
    List<Row> files =
        rows.stream().filter(row -> row.isFile() && !row.name.matches("(store|files)/.*")).toList();
    for (Row row : files)
      if (!Files.exists(data.resolve(row.name))) Files.writeString(data.resolve(row.name), "any");

    Backup.make(data, out.resolve("saved.zip"));
    Path again = out.resolve("again");
    Backup.unpack(out.resolve("saved.zip"), again);

    for (Row row : files) {
      Path file = again.resolve(row.name);
      boolean isSaved = Files.exists(file) && Files.size(file) > 0;
      assertThat(isSaved ? "Saved" : "Left out").as(row.name).isEqualTo(row.backup);
    }
    try (DataFolder folder = new DataFolder(again);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      for (Row row : rows)
        if (!row.isFile())
          assertThat(store.note(row.name) == null ? "Left out" : "Saved")
              .as(row.name)
              .isEqualTo(row.backup);
    }
  }

  @Test
  void aRestoreMergesTheNotesThatTheTableSays() throws IOException {
    Store store = new MemoryStore();
    List<Row> rows = table().filter(row -> !row.isFile()).toList();
    for (Row row : rows) store.putNote(row.key() + device.user(), "any");

    assertThat(RestoredNotes.notesIn(store, List.of(device.enrolment())).names())
        .containsExactlyInAnyOrderElementsOf(
            rows.stream()
                .filter(row -> row.restore.equals("Merged"))
                .map(row -> row.key() + device.user())
                .toList());
  }

  /** The samples were written by nodes from before notes had types. */
  @Test
  void whatWasStoredIsReadAndWrittenBackUnchanged() throws Exception {
    Properties stored = new Properties();
    try (InputStream in = getClass().getResourceAsStream("untyped-notes.properties")) {
      stored.load(in);
    }
    List<Note<?>> notes = notes();
    notes.sort(Comparator.comparingInt(note -> -note.key().length()));

    assertThat(stored).isNotEmpty();
    for (String sample : stored.stringPropertyNames()) {
      String key = sample.substring(sample.indexOf('/') + 1);
      Note<?> note =
          notes.stream().filter(each -> key.startsWith(each.key())).findFirst().orElseThrow();
      String text = stored.getProperty(sample);
      assertThat(writtenBack(note, text)).as(sample).isEqualTo(text);
    }
  }

  private static <T> String writtenBack(Note<T> note, String text) {
    Store store = new MemoryStore();
    note.write(store, note.read(key -> text));
    return String.valueOf(store.note(note.key()));
  }

  private static List<Note<?>> notes() throws IllegalAccessException {
    List<Note<?>> notes = new ArrayList<>();
    for (JavaClass type : HARBOR) {
      for (JavaField each : type.getFields()) {
        if (!each.getRawType().isEquivalentTo(Note.class)
            || !each.getModifiers().contains(JavaModifier.STATIC)) continue;
        Field field = each.reflect();
        field.setAccessible(true);
        notes.add((Note<?>) field.get(null));
      }
    }
    return notes;
  }

  private static Stream<Row> table() throws IOException {
    return Files.readAllLines(Path.of("../docs/stored-state.md")).stream()
        .filter(line -> line.startsWith("| `"))
        .map(line -> line.substring(2).split(" \\| ", -1))
        .flatMap(
            cells ->
                Stream.of(cells[0].split(", ", -1))
                    .map(name -> new Row(name.replace("`", ""), cells[1], cells[3], cells[4])));
  }

  private static Device newDevice() {
    Random random = new Random(1);
    SigningKey organiser = SigningKey.generate(random);
    PrintedBadge badge = PrintedBadge.issue(organiser, new UserId(1), Role.ATTENDEE, "Ana", random);
    return Device.enrol(badge, SigningKey.generate(random));
  }
}
