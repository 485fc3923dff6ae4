package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.process.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/load-test.md. Times depend on the machine, so only counts are judged. */
class BenchVenueIT {
  private static final String PLAN =
      """
      {"seed": 1, "homes": ["127.0.0.1:%d"], "gateways": [], "rooms": 2, "talkers": 10, "rate": 20,
       "shares": [{"at": "home", "people": 10}],
       "arrival_s": 0, "stages": [{"name": "peak", "seconds": 1, "joins": 5}], "settle_s": 0}
      """;

  /** Each page that opens has missed more than it would load, and must ask for its mention. */
  private static final String THIRD_DAY =
      """
      {"seed": 1, "homes": ["127.0.0.1:%d"], "gateways": [], "rooms": 1, "talkers": 5, "rate": 10,
       "shares": [{"at": "home", "people": 10}],
       "pages": {"in_session": 0.8, "in_announcements": 0.2, "rooms_read": 1, "night_hours": 48,
                 "private_rooms": 4},
       "arrival_s": 0, "settle_s": 0,
       "stages": [{"name": "morning", "seconds": 1, "opens": 2},
                  {"name": "chores", "seconds": 2, "bans": 1, "erasures": 1, "backup": true}]}
      """;

  @TempDir Path folder;
  private final List<Launched> launched = new ArrayList<>();

  private Launched harbor(String arguments) throws IOException {
    Launched process = new Launched(arguments.replace("~", folder.toString()).split(" ", -1));
    launched.add(process);
    return process;
  }

  private static String outputOf(Launched process) throws InterruptedException {
    assertThat(process.exitCode()).as(process::transcript).isZero();
    return process.transcript();
  }

  @AfterEach
  void stop() {
    launched.forEach(Launched::close);
    launched.forEach(each -> each.handle().onExit().join());
  }

  @Test
  void aCrowdIsPlayedAndCheckedOnAServerThatItDidNotStart() throws Exception {
    int homeApi = ReservedPorts.next();
    Files.writeString(folder.resolve("plan"), PLAN.formatted(homeApi));
    outputOf(harbor("bench venue make ~/plan ~/v"));
    harbor(
            "home --data ~/home --badge ~/v/home-0.badge --import ~/v/venue.events"
                + " --https-cert ~/v/certificate.pem --https-key ~/v/key.pem"
                + " --listen 127.0.0.1:0 --api-port "
                + homeApi)
        .readUntil("Matrix API");
    outputOf(
        harbor(
            "bench venue play ~/v --share 0 --out ~/0.json --start "
                + Instant.now().getEpochSecond()));

    assertThat(outputOf(harbor("bench venue check ~/v ~/0.json")))
        .containsPattern("announcements to home: .* of 11\n")
        .containsPattern("joins: .* of 5\n")
        .contains("all nodes agree");
  }

  @Test
  void pagesOpenAndReadOnTheThirdDayWhileTheOrganiserDoesHerChores() throws Exception {
    int homeApi = ReservedPorts.next();
    Files.writeString(folder.resolve("plan"), THIRD_DAY.formatted(homeApi));
    outputOf(harbor("bench venue make ~/plan ~/v"));
    outputOf(harbor("bench venue fill ~/v ~/home --messages 1500"));
    harbor(
            "home --data ~/home --badge ~/v/home-0.badge --erase-after 1"
                + " --https-cert ~/v/certificate.pem --https-key ~/v/key.pem"
                + " --listen 127.0.0.1:0 --api-port "
                + homeApi)
        .readUntil("Matrix API");
    String played =
        outputOf(
            harbor(
                "bench venue play ~/v --share 0 --out ~/0.json --back-up ~/home --harbor ../harbor"
                    + " --start "
                    + Instant.now().getEpochSecond()));

    assertThat(played).containsPattern("Saved \\d{4} events");
    assertThat(outputOf(harbor("bench venue check ~/v ~/0.json")))
        .containsPattern("opening, to whole counts: .* of 2\n")
        .contains("a page's names: p", "a page's mentions: p", "a page's read marks: p")
        .containsPattern("bans: .* of 1\n")
        .containsPattern("erasures, to their coming due: .* of 1\n")
        .containsPattern("backups: .* of 1\n")
        .doesNotContain("no read marks")
        .contains("all nodes agree");
  }
}
