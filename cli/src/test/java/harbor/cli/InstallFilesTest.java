package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.browser.SelfSigned;
import harbor.cli.role.Shell;
import harbor.node.folder.DataFolder;
import harbor.room.event.Device;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The step of 'harbor install' that replaces a server's files. */
class InstallFilesTest {
  @TempDir Path folder;
  private Path target;
  private int unpackings;

  @BeforeEach
  void twoVenuesHaveAServerOfOneNumber() {
    target = folder.resolve("state/home");
    for (String venue : List.of("fest", "trial")) {
      harbor(0, "venue", "init", "" + folder.resolve(venue));
      harbor(0, "venue", "badge", "" + folder.resolve(venue), "--role", "home", "Home");
    }
  }

  @Test
  void filesThatWereEmptiedOrAreNewerAreReplacedAndAPosterThatIsOffGoes() throws Exception {
    Path first = unpack("fest");
    Files.writeString(first.resolve("poster"), "lots");
    install(0, first);
    Files.writeString(target.resolve("badge"), "");
    Files.writeString(target.resolve("start"), "cut sh");
    Files.writeString(target.resolve("poster-ledger"), "kept");
    Path older = unpack("fest");
    Files.setLastModifiedTime(older.resolve("start"), FileTime.fromMillis(0));

    install(0, older);

    assertThat(target.resolve("start")).hasContent("start fest");
    assertThat(target.resolve("badge")).hasSameBinaryContentAs(badgeOf("fest"));
    assertThat(target.resolve("poster")).doesNotExist();
    assertThat(target.resolve("poster-ledger")).hasContent("kept");
  }

  @Test
  void anotherVenuesFolderIsRefusedAndChangesNothing() throws Exception {
    install(0, unpack("fest"));

    assertThat(install(1, unpack("trial"))).contains("another venue", "move that folder");

    assertThat(target.resolve("start")).hasContent("start fest");
  }

  @Test
  void theDataSaysWhoseFolderItIsThoughItsBadgeWasOverwritten() throws Exception {
    install(0, unpack("trial"));
    try (DataFolder data = new DataFolder(target.resolve("data"))) {
      PrintedBadge badge = PrintedBadge.parse(Files.readString(badgeOf("fest")).strip());
      data.enrol(Device.enrol(badge, SigningKey.generate(new Random(1))));
    }

    install(1, unpack("trial"));
    install(0, unpack("fest"));

    assertThat(target.resolve("start")).hasContent("start fest");
  }

  @Test
  void theServersCertificateStaysOnlyIfItEndsLaterAndHasTheNames() throws Exception {
    String renewed = installCertificate(90, "chat.example.org");
    assertThat(installCertificate(30, "chat.example.org")).isEqualTo(renewed);
    assertThat(installCertificate(30, "chat.example.org", "*.chat.example.org"))
        .isNotEqualTo(renewed);
  }

  private String installCertificate(int days, String... hosts) throws Exception {
    Path unpacked = unpack("fest");
    SelfSigned.optionsIn(new Shell(unpacked, List.of()), days, hosts);
    Files.move(unpacked.resolve("cert.pem"), unpacked.resolve("fullchain.pem"));
    install(0, unpacked);
    return Files.readString(target.resolve("fullchain.pem"))
        + Files.readString(target.resolve("key.pem"));
  }

  private Path badgeOf(String venue) {
    return folder.resolve(venue).resolve("badges/u1.badge");
  }

  private Path unpack(String venue) throws Exception {
    Path unpacked = Files.createDirectory(folder.resolve("unpacked-" + unpackings++));
    Files.copy(badgeOf(venue), unpacked.resolve("badge"));
    Files.writeString(unpacked.resolve("start"), "start " + venue);
    return unpacked;
  }

  private String install(int exitCode, Path unpacked) {
    return harbor(exitCode, "install-files", "" + unpacked, "" + target);
  }

  private static String harbor(int exitCode, String... arguments) {
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said, true);
    int actual = Harbor.commandLine().setOut(out).setErr(out).execute(arguments);
    assertThat(actual).as("%s", said).isEqualTo(exitCode);
    return said.toString();
  }
}
