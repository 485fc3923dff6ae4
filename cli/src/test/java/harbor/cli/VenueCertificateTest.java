package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.browser.SelfSigned;
import harbor.cli.role.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The venue file's certificate, on its way into the servers' set-up folders. */
class VenueCertificateTest {
  private static final Path LIST = Path.of("../examples/attendees.csv");
  private static final String VENUE =
      """
      name = Fest
      address = https://chat.example.org
      certificate = %s
      home = home.chat.example.org
      gateways = East, West
      gateway-addresses = 192.168.1.2, 192.168.1.3
      """;

  @TempDir Path folder;
  private Organiser organiser;

  @BeforeEach
  void begin() {
    organiser = new Organiser(folder);
  }

  private Path issue(String name, int days, String... hosts) throws Exception {
    Path live = Files.createDirectory(folder.resolve(name));
    SelfSigned.optionsIn(new Shell(live, List.of()), days, hosts);
    Files.move(live.resolve("cert.pem"), live.resolve("fullchain.pem"));
    Files.move(live.resolve("key.pem"), live.resolve("privkey.pem"));
    return live;
  }

  private void assertEveryServerHas(Path live) throws Exception {
    for (String server : List.of("home", "gateway-east", "gateway-west")) {
      Path setup = organiser.fest().resolve("setup").resolve(server);
      assertThat(setup.resolve("fullchain.pem"))
          .hasSameBinaryContentAs(live.resolve("fullchain.pem"));
      assertThat(setup.resolve("key.pem")).hasSameBinaryContentAs(live.resolve("privkey.pem"));
      assertThat(Files.getPosixFilePermissions(setup.resolve("key.pem")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void everyServerGetsItAndItsFilesChangeOnlyWithARenewal() throws Exception {
    Path first = issue("first", 2, "chat.example.org", "*.chat.example.org");
    assertThat(organiser.make(0, VENUE.formatted("first"), LIST)).contains("renew it");
    assertEveryServerHas(first);

    Path copy = organiser.fest().resolve("setup/home/fullchain.pem");
    Files.setLastModifiedTime(copy, FileTime.fromMillis(0));
    organiser.make(0, VENUE.formatted("first"), LIST);
    assertThat(Files.getLastModifiedTime(copy).toMillis()).isZero();

    String[] names =
        Files.readAllLines(organiser.fest().resolve("certificate-names")).toArray(String[]::new);
    Path renewed = issue("renewed", 90, names);
    assertThat(organiser.make(0, VENUE.formatted("renewed"), LIST)).doesNotContain("renew it");
    assertEveryServerHas(renewed);
  }

  @Test
  void oneThatWouldFailOnTheDayIsRefusedBeforeAnythingIsMade() throws Exception {
    Path narrow = issue("narrow", 90, "*.example.org", "gw1.chat.example.org");
    assertThat(organiser.make(1, VENUE.formatted("narrow"), LIST))
        .contains(
            "line 3: the certificate is not for gw2.chat.example.org, home.chat.example.org:");

    Path mixed = issue("mixed", 90, "chat.example.org", "*.chat.example.org");
    Files.copy(
        narrow.resolve("privkey.pem"),
        mixed.resolve("privkey.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(organiser.make(1, VENUE.formatted("mixed"), LIST)).contains("is not the key of");

    assertThat(organiser.make(1, VENUE.formatted("absent"), LIST)).contains("line 3: cannot read");
    assertThat(organiser.make(1, "name = Fest\ncertificate = narrow", LIST))
        .contains("line 2: a certificate needs an address");
    assertThat(organiser.fest()).doesNotExist();
  }
}
