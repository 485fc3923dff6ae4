package harbor.matrix.account;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MultilingualTest {
  @Test
  void eachReaderGetsWhatTheVectorsSay() throws IOException {
    JsonNode cases =
        new ObjectMapper().readTree(new File("../docs/urgent-vectors.json")).path("languages");

    assertThat(cases).isNotEmpty();
    for (JsonNode each : cases) {
      Locale reader = Locale.forLanguageTag(each.path("reader").asText());
      assertThat(Multilingual.versionFor(reader, each.path("body").asText()))
          .as(each.path("name").asText())
          .isEqualTo(each.path("reads").asText());
    }
  }

  @Test
  void noTextLeavesAReaderWithNothingOrWithWordsThatItLacks() {
    List<String> pieces = List.of("[de] ", "[en] ", "\n", "\n[de] ", "[", "] ", " ", "Feuer", "火");
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      List<String> drawn = new ArrayList<>();
      for (int left = 1 + random.nextInt(8); left > 0; left--)
        drawn.add(pieces.get(random.nextInt(pieces.size())));
      String text = String.join("", drawn);

      String read = Multilingual.versionFor(Locale.GERMAN, text);

      assertThat(read).as(text).isNotEmpty();
      assertThat(read.lines()).as(text).allMatch(text::contains);
      assertThat(Multilingual.versionFor(Locale.FRENCH, text)).isEqualTo(text);
    }
  }
}
