package harbor.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Room;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HouseRulesTest {
  private Organiser organiser;
  private Path list;

  @BeforeEach
  void sitDown(@TempDir Path folder) throws IOException {
    organiser = new Organiser(folder);
    list = organiser.write("list.csv", "name,role\nMara,organiser");
    organiser.write("conduct.txt", "\uFEFF[en] Be kind.\r\n\r\nAsk.  \r\n[de] Sei nett.\r\n");
    organiser.write("blank.txt", " \n");
    organiser.write("long.txt", "é".repeat(4_001));
  }

  private Room announcements() throws IOException {
    return requireNonNull(organiser.rooms().get("Announcements"));
  }

  @Test
  void theFilesRulesAreSettingsOfTheAnnouncementsUntilTheyAreTakenOut() throws IOException {
    organiser.make(
        0,
        "name = Fest\nmessages-per-minute = 12\nrooms-per-hour = off\ncode-of-conduct = conduct.txt",
        list);

    assertThat(announcements().setting("messages-per-minute")).isEqualTo("12");
    assertThat(announcements().setting("rooms-per-hour")).isEqualTo("off");
    assertThat(announcements().setting("code-of-conduct"))
        .isEqualTo("[en] Be kind.\n\nAsk.\n[de] Sei nett.");
    assertThat(announcements().setting("privacy-notice")).isNull();

    organiser.make(0, "name = Fest", list);
    assertThat(announcements().setting("messages-per-minute")).isEmpty();
    assertThat(announcements().setting("code-of-conduct")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "messages-per-minute = 0, a number from 1",
    "rooms-per-hour = many, a number from 1",
    "code-of-conduct = https://fest.example/conduct, no such file",
    "privacy-notice = blank.txt, is empty",
    "privacy-notice = long.txt, 8000 is the most"
  })
  void aMistakeNamesItsLineAndMakesNothing(String line, String complaint) throws IOException {
    assertThat(organiser.make(1, "name = Fest\n" + line, list)).contains("line 2", complaint);
    assertThat(organiser.fest()).doesNotExist();
  }
}
