package harbor.cli.words;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.Organiser;
import harbor.cli.venue.DeskFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrintedLanguagesTest {
  private Organiser organiser;

  @BeforeEach
  void open(@TempDir Path folder) {
    organiser = new Organiser(folder);
  }

  @Test
  void badgesAreInTheFirstLanguageAtTheDeskTooAndTheSignInAll() throws Exception {
    make(0, "wifi = <Fest>\nlanguages = de, ar");

    assertThat(organiser.fest().resolve("badges-1.html"))
        .content()
        .contains("WLAN <b>&lt;Fest&gt;</b>", "Mobile Daten aus")
        .doesNotContain("Join the");
    assertThat(desksCard()).contains("Zum Chat");
    assertThat(organiser.fest().resolve("sign.html"))
        .content()
        .containsSubsequence("lang=\"de\" dir=\"ltr\"", "lang=\"ar\" dir=\"rtl\"")
        .doesNotContain("<Fest>", "iCloud");
  }

  @Test
  void withNoLanguageNamedAllIsEnglishAndUnderHttpsTheSignNamesWhatHidesTheGateways()
      throws Exception {
    make(0, "address = https://chat.example.org");

    assertThat(organiser.fest().resolve("badges-1.html"))
        .content()
        .contains("Turn mobile data off");
    assertThat(organiser.fest().resolve("sign.html"))
        .content()
        .contains("Turn mobile data off", "Private DNS", "iCloud Private Relay");
  }

  @Test
  void aLanguageThatHarborLacksIsRefusedWithThoseThatItHas() throws Exception {
    assertThat(make(1, "languages = de, German"))
        .contains("line 4: 'German' is none of en, ar, de");
  }

  @Test
  void aDesksFileThatNamesNoLanguagePrintsEnglish() throws Exception {
    make(0, "languages = de");
    Files.writeString(deskFile(), Files.readString(deskFile()).replace("\"language\":\"de\",", ""));

    assertThat(desksCard()).contains("Join the chat");
  }

  private String make(int exitCode, String lines) throws IOException {
    String conf = "name = Fest\ngateways = Front\ndesks = Front\n" + lines;
    return organiser.make(exitCode, conf, organiser.write("list.csv", "name\nOlga"));
  }

  private Path deskFile() {
    return organiser.fest().resolve("setup/gateway-front/desk");
  }

  private String desksCard() throws IOException {
    return DeskFile.read(deskFile()).imprint().card(organiser.badges().get(0));
  }
}
