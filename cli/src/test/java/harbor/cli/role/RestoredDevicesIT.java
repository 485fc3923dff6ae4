package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.PrintedBadge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host gets a new store, and its guests' private talk comes back by a restore. */
class RestoredDevicesIT {
  @TempDir Path folder;
  private SmallVenue venue;
  private RunningNode home;
  private String token;
  private String room;

  @BeforeEach
  void talkInPrivate() throws Exception {
    venue = new SmallVenue(folder);
    home = venue.startHome();
    home.join(venue.room);
    token = signIn();
    room = home.callAs(token, "POST", "v3/createRoom", "{}").path("room_id").asText();
    String message = "{\"msgtype\": \"m.text\", \"body\": \"walrus\"}";
    home.callAs(token, "PUT", "v3/rooms/" + room + "/send/m.room.message/1", message);
  }

  @AfterEach
  void killAll() throws Exception {
    venue.killAll();
  }

  @ParameterizedTest
  @CsvSource({"damaged, false", "damaged, true", "saved.zip, false"})
  void theNextSignInReadsItAndNoLaterOne(String source, boolean signsInFirst) throws Exception {
    replaceTheStore();
    String early = signsInFirst ? signIn() : null;
    restore(source);

    assertThat(textsFor(early != null ? early : signIn())).containsExactly("walrus");
    assertThat(textsFor(signIn())).hasSize(1).doesNotContain("walrus");
  }

  @Test
  void nobodyReadsWhatADeviceHadThatSignedOut() throws Exception {
    home.callAs(token, "POST", "v3/logout", "{}");
    replaceTheStore();
    restore("damaged");

    assertThat(textsFor(signIn())).hasSize(1).doesNotContain("walrus");
  }

  @Test
  void aStoreThatIsLostWithNoBackupTakesNoKeyAlong() throws Exception {
    venue.shell.runHarbor("backup home saved.zip");
    home.kill();
    // Only the events come back, as they would from other nodes.
    venue.shell.runHarbor("restore saved.zip home");
    Files.delete(folder.resolve("home/restored-devices"));
    Files.move(folder.resolve("home/store"), folder.resolve("lost"));
    home = venue.startHome();
    home.url();
    awaitTheImport();

    assertThat(textsFor(signIn())).containsExactly("walrus");
  }

  @Test
  void aDamagedCopyOfTheDevicesStopsNobody() throws Exception {
    home.kill();
    Files.writeString(folder.resolve("home/hosted-devices"), "u3=rubbish\nu4=\\u12");
    home = venue.startHome();
    home.url();

    assertThat(textsFor(token)).containsExactly("walrus");
    assertThat(textsFor(signIn())).hasSize(1);
  }

  private String signIn() throws Exception {
    String code = Files.readString(folder.resolve("v/badges/u3.badge")).strip();
    return Guest.tokenOn(home, PrintedBadge.parse(code));
  }

  private void replaceTheStore() throws Exception {
    venue.shell.runHarbor("backup home saved.zip");
    home.kill();
    Files.move(folder.resolve("home/store"), folder.resolve("damaged"));
    // An earlier release kept no such file.
    Files.delete(folder.resolve("home/hosted-devices"));
    home = venue.startHome();
    home.url();
  }

  private void restore(String source) throws Exception {
    venue.shell.runHarbor("restore " + source + " home");
    awaitTheImport();
  }

  private void awaitTheImport() throws Exception {
    for (String file :
        List.of("home/restored.events", "home/restored-unsent.events", "home/restored-devices"))
      Shell.await("it is taken in", () -> !Files.exists(folder.resolve(file)));
  }

  private List<String> textsFor(String reader) throws Exception {
    return home.callAs(reader, "GET", "v3/rooms/" + room + "/messages?dir=f", "")
        .findValuesAsText("body");
  }
}
