package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A line of one of the organiser's files, to blame for a mistake. */
public record Place(Path file, int line) {
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  static final int FILE_MEGABYTES_MAX = 100;
  private static final char UNDECODABLE = '\uFFFD';

  static byte[] bytesOf(Path file) throws IOException {
    if (Files.isDirectory(file)) throw new IOException(file + " is a folder, not a file");
    if (Files.size(file) > FILE_MEGABYTES_MAX * 1_000_000L)
      throw new IOException(file + " is larger than " + FILE_MEGABYTES_MAX + " MB");
    return Files.readAllBytes(file);
  }

  /** The file's lines, however a spreadsheet or an editor chose to begin and end them. */
  static List<String> linesOf(Path file, byte[] bytes, Charset charset) throws IOException {
    String text = new String(bytes, charset);
    List<String> lines = new ArrayList<>();
    for (String line : text.replace(BYTE_ORDER_MARK, "").lines().toList()) {
      if (line.indexOf(UNDECODABLE) >= 0) {
        throw new Place(file, lines.size() + 1)
            .mistake("this is not " + charset + ": save the file as UTF-8");
      }
      lines.add(Row.composed(line));
    }
    return lines;
  }

  public IOException mistake(String what) {
    return new IOException(this + ": " + what);
  }

  String text(String what, String text, int bytesMax) throws IOException {
    if (Row.tidy(text).isEmpty()) throw mistake(what + " is empty");
    if (text.chars().anyMatch(Character::isISOControl)) {
      throw mistake(what + " holds a line break or another control character");
    }
    int bytes = text.getBytes(UTF_8).length;
    if (bytes > bytesMax) {
      throw mistake("%s takes %d bytes, and %d is the most".formatted(what, bytes, bytesMax));
    }
    return text;
  }

  @Override
  public String toString() {
    return file + " line " + line;
  }
}
