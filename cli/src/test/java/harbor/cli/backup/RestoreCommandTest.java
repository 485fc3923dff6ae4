package harbor.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.DataFolder;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class RestoreCommandTest {
  @TempDir Path data;
  private final Device device = ana();
  private long nowMillis = 1_800_000_000_000L;

  private static Device ana() {
    Random random = new Random(1);
    SigningKey organiser = SigningKey.generate(random);
    PrintedBadge badge = PrintedBadge.issue(organiser, new UserId(1), Role.ATTENDEE, "Ana", random);
    return Device.enrol(badge, SigningKey.generate(random));
  }

  @BeforeEach
  void talkAlone() throws IOException, Refused {
    try (DataFolder folder = new DataFolder(data);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      folder.enrol(device);
      History history =
          new History(device.venue(), store.events(), Notary.PLAIN, new History.Observer() {});
      history.add(device.enrolment());
      Action creation = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
      EventId room = act(store, history, EventId.VENUE, creation);
      act(store, history, room, new Action.Post("earlier", null));
      act(store, history, room, new Action.Post("unlucky", null));
      act(store, history, room, new Action.Post("later\non two lines", null));
      EventId regret = act(store, history, room, new Action.Post("regretted", null));
      act(store, history, room, new Action.Redact(regret));
      act(store, history, room, new Action.Post("last", null));
      store.commit();
    }
  }

  private EventId act(Store store, History history, EventId room, Action action) throws Refused {
    nowMillis += 1_000;
    Event event = history.compose(device, room, action, nowMillis);
    history.add(event);
    store.putOwn(new OwnEvent(event.id(), null, Delivery.ONLY_ON_THIS_DEVICE));
    return event.id();
  }

  @Test
  void aSalvagePrintsTheUnsentMessagesThatWaitForADamagedOne() throws IOException {
    Path file = data.resolve(DataFolder.DATABASE);
    String bytes = Files.readString(file, ISO_8859_1);
    Files.writeString(file, bytes.replace("unlucky", "unluckx"), ISO_8859_1);

    assertThat(salvage())
        .containsSubsequence("2 unsent messages", "\"later\\non two lines\"", "\"last\"")
        .doesNotContain("earlier", "unluck", "regretted");
  }

  @Test
  void itPrintsNoneIfAllCanBeShown() {
    assertThat(salvage()).hasLineCount(1);
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void rootRestoresANodeForTheOwnerOfItsSetUpFolder(@TempDir Path setup) throws IOException {
    UserPrincipal nobody = giveToNobody(setup);
    String saved = setup.resolve("saved.zip").toString();
    Path again = setup.resolve("data");
    assertThat(new CommandLine(new BackupCommand()).execute(data.toString(), saved)).isZero();

    assertThat(new CommandLine(new RestoreCommand()).execute(saved, again.toString())).isZero();

    try (Stream<Path> files = Files.walk(again)) {
      for (Path each : files.toList()) assertThat(Files.getOwner(each)).isEqualTo(nobody);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void rootHandsAnotherUsersNodeNoFilesThatItCouldNotRead() throws IOException {
    giveToNobody(data);
    StringWriter said = new StringWriter();
    CommandLine restore = new CommandLine(new RestoreCommand()).setErr(new PrintWriter(said));

    assertThat(restore.execute(data.resolve(DataFolder.STORE).toString(), data.toString())).isOne();

    assertThat(said.toString()).contains("runuser -u nobody");
    assertThat(data).isDirectoryNotContaining("glob:**/restored*");
  }

  private static UserPrincipal giveToNobody(Path path) throws IOException {
    UserPrincipal nobody =
        path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
    Files.setOwner(path, nobody);
    return nobody;
  }

  private String salvage() {
    StringWriter out = new StringWriter();
    String store = data.resolve(DataFolder.DATABASE).resolveSibling("").toString();
    CommandLine restore = new CommandLine(new RestoreCommand()).setOut(new PrintWriter(out));
    assertThat(restore.execute(store, data.toString())).isZero();
    return out.toString();
  }
}
