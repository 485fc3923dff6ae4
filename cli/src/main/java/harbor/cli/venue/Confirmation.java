package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.util.Objects;

/** Asks twice before what cannot be undone. A script gives the two answers on standard input. */
final class Confirmation {
  private Confirmation() {}

  /**
   * @param word what must be typed the second time
   */
  static void require(String consequence, String word, PrintWriter out) throws IOException {
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    boolean isConfirmed =
        ask(consequence + " Go on? [y/N]", in, out).matches("(?i)y(es)?")
            && ask("This cannot be undone. Type '" + word + "' to do it:", in, out)
                .equalsIgnoreCase(word);
    if (!isConfirmed) throw new IOException("that was not confirmed, so nothing was done");
  }

  private static String ask(String question, BufferedReader in, PrintWriter out)
      throws IOException {
    out.println(question);
    out.flush();
    return Objects.toString(in.readLine(), "").strip();
  }
}
