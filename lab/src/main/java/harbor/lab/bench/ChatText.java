package harbor.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Random;

/** Lines as long as the scenarios' are: log-normal, with a median of 40 bytes. */
public final class ChatText {
  private static final int BYTES_MAX = 1500;
  private static final List<String> WORDS =
      List.of(
          "the",
          "is",
          "in",
          "we",
          "any",
          "next",
          "talk",
          "hall",
          "tea",
          "slides",
          "where",
          "thanks",
          "question",
          "upstairs",
          "grüße",
          "質問",
          "👏");

  private ChatText() {}

  public static String next(Random random) {
    return ofSize(Math.min(BYTES_MAX, Math.exp(3.7 + 0.8 * random.nextGaussian())), random);
  }

  /** To the nearest word. */
  public static String ofSize(double wantedBytes, Random random) {
    StringBuilder line = new StringBuilder();
    for (int bytes = 0; bytes < wantedBytes - 3; ) {
      String word = WORDS.get(random.nextInt(WORDS.size())) + " ";
      line.append(word);
      bytes += word.getBytes(UTF_8).length;
    }
    return line.append('?').toString();
  }
}
