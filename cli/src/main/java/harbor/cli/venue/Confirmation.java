package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.util.Objects;

/** Asks twice before what cannot be undone. A script gives the two answers on standard input. */
final class Confirmation {
  private final BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
  private final PrintWriter out;

  Confirmation(PrintWriter out) {
    this.out = out;
  }

  /**
   * @param word what must be typed the second time
   */
  static void require(String consequence, String word, PrintWriter out) throws IOException {
    if (!new Confirmation(out).isGiven(consequence, word))
      throw new IOException("that was not confirmed, so nothing was done");
  }

  boolean isGiven(String consequence, String word) throws IOException {
    return ask(consequence + " Go on? [y/N]").matches("(?i)y(es)?")
        && ask("This cannot be undone. Type '" + word + "' to do it:").equalsIgnoreCase(word);
  }

  private String ask(String question) throws IOException {
    out.println(question);
    out.flush();
    return Objects.toString(in.readLine(), "").strip();
  }
}
