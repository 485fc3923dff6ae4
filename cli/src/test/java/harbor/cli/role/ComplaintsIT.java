package harbor.cli.role;

import static harbor.cli.role.SmallVenue.ANA;
import static harbor.cli.role.SmallVenue.BEN;
import static harbor.cli.role.SmallVenue.HOME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each mistake gets one line, and that is all that the process prints. */
class ComplaintsIT {
  private static final String ALONE = " --no-lan --api-port 0";

  @TempDir Path folder;
  private SmallVenue venue;

  @BeforeEach
  void makeVenue() throws Exception {
    venue = new SmallVenue(folder);
  }

  @AfterEach
  void killAll() throws InterruptedException {
    venue.killAll();
  }

  @Test
  void wrongFlags() throws Exception {
    fails(2, ANA + " --loud", "Unknown option: '--loud' (see 'harbor phone --help')");
    fails(2, ANA + " --api-host 0.0.0.0", "Unknown option");
    fails(2, ANA + " --api-port 70000", "'70000' is not a port");
    fails(2, ANA + " --home nowhere", "'nowhere' is not HOST:PORT");
    fails(2, ANA + " --quota lots", "is not a size");
    fails(2, ANA + " --radio wifi:unicast:99@127.0.0.1:9", "the MTU must be from 100");
    fails(2, ANA + " --radio wifi:unicast:999@127.0.0.1:9", "needs a --station");
    fails(1, ANA + " --api-port 0 --lan nothing0", "no network interface nothing0");
  }

  @Test
  void busyPorts() throws Exception {
    InetAddress here = InetAddress.getLoopbackAddress();
    try (ServerSocket tcp = new ServerSocket(0, 1, here);
        DatagramSocket udp = new DatagramSocket(0, here)) {
      String busy = "127.0.0.1:" + tcp.getLocalPort();
      fails(1, ANA + " --no-lan --api-port " + tcp.getLocalPort(), "cannot listen on " + busy);
      fails(1, HOME + ALONE + " --listen " + busy, "cannot listen on " + busy);
      fails(1, ANA + " --api-port 0 --lan lo --lan-port " + udp.getLocalPort(), "cannot listen");
    }
  }

  @Test
  void badBadges() throws Exception {
    String code = Files.readString(folder.resolve("v/badges/u3.badge")).strip();
    Files.writeString(folder.resolve("torn"), code.substring(0, 100));
    venue.shell.runHarbor("venue init other");

    fails(1, "phone --data d" + ALONE, "a first start needs a badge");
    fails(1, "phone --data d --badge torn" + ALONE, "torn is not a badge");
    fails(1, "phone --data d --badge missing" + ALONE, "no such file: missing");
    fails(1, "phone --data d --badge v/badges/u1.badge" + ALONE, "for another role: home");
    assertThat(fails(1, "phone --data d --badge " + code + ALONE, "a file")).doesNotContain(code);
    fails(1, ANA + ALONE + " --import other/venue.events", "is of another venue");
    fails(1, "phone --data ana --badge v/badges/u4.badge" + ALONE, "belongs to another badge");
  }

  @Test
  void aFolderInUseAndADamagedDatabase() throws Exception {
    RunningNode ben = venue.start(BEN);
    ben.status();
    fails(1, BEN + ALONE, "the folder ben is in use");
    ben.stop();

    Path database = folder.resolve("ben/store/harbor.db");
    Files.writeString(database, "not a database ".repeat(1_000));
    fails(1, BEN + ALONE, "the database is damaged");
    assertThat(database).content().startsWith("not a database");
  }

  @Test
  void aNodeWhoseDatabaseIsDamagedUnderItSaysSoAndFails() throws Exception {
    RunningNode ana = venue.start(ANA + " --import v/venue.events");
    ana.join(venue.room);
    // More than SQLite's cache holds.
    for (int i = 0; i < 400; i++) ana.say(venue.room, "x".repeat(7_900));
    for (String name : List.of("harbor.db", "harbor.db-wal")) {
      Path file = folder.resolve("ana/store").resolve(name);
      Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
    }

    // The node stops when it meets the damage, which may be before it has answered the read.
    assertThatThrownBy(
            () -> {
              ana.texts(venue.room);
              for (int i = 0; i < 400; i++) ana.say(venue.room, "more");
            })
        .isInstanceOf(AssertionError.class);

    assertThat(ana.exitCode()).isOne();
    assertThat(ana.output().lines().skip(1)).singleElement().asString().contains("is damaged");
  }

  private String fails(int exitCode, String arguments, String complaint) throws Exception {
    Shell.Outcome outcome = venue.shell.attempt(Shell.harbor(arguments));
    assertThat(outcome.output()).hasLineCount(1).startsWith("harbor ").contains(complaint);
    assertThat(outcome.exitCode()).isEqualTo(exitCode);
    return outcome.output();
  }
}
