package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import org.mozilla.universalchardet.UniversalDetector;

/** The tables that a file may hold: each sheet of a workbook, or its text under each separator. */
final class Tables {
  private static final String SEPARATORS = ",;\t|";

  /**
   * @param flaw what ended the table before the end of the file
   */
  record Table(List<Row> rows, @Nullable IOException flaw) {}

  private Tables() {}

  /**
   * @param encoding of a text file, if the organiser has named it
   */
  static List<Table> read(Path file, @Nullable Charset encoding, Consumer<String> notes)
      throws IOException {
    String name = Holder.folded(file.toString());
    if (name.matches(".*\\.(xls|ods|numbers)"))
      throw new IOException(file + " cannot be read in that format: save it as CSV or XLSX");
    byte[] bytes = Place.bytesOf(file);
    if (name.endsWith(".xlsx")) return Workbooks.sheetsOf(file);
    Charset charset = encoding != null ? encoding : charsetOf(bytes);
    List<String> lines = Place.linesOf(file, bytes, charset);
    if (encoding == null && !charset.name().startsWith("UTF")) {
      lines.stream()
          .filter(line -> line.chars().anyMatch(c -> c > '~'))
          .findFirst()
          .ifPresent(
              line ->
                  notes.accept(
                      "%s seems to be in %s. If '%s' looks wrong, print nothing, and save the file as UTF-8."
                          .formatted(file, charset, Shortening.to(120, Row.tidy(line)))));
    }
    String text = String.join("\n", lines);
    return SEPARATORS
        .chars()
        .filter(c -> c == ',' || text.indexOf(c) >= 0)
        .mapToObj(c -> split(file, text, (char) c))
        .toList();
  }

  private static Charset charsetOf(byte[] bytes) throws IOException {
    // The guesser takes UTF-8 with very few accents for Thai or the like.
    if (Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes)) return UTF_8;
    String name = UniversalDetector.detectCharset(new ByteArrayInputStream(bytes));
    return name == null ? UTF_8 : Charset.forName(name);
  }

  private static Table split(Path file, String text, char separator) {
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(separator).setIgnoreSurroundingSpaces(true).get();
    List<Row> rows = new ArrayList<>();
    Place place = new Place(file, 1);
    try (CSVParser parser = CSVParser.parse(text, format)) {
      for (CSVRecord record : parser) {
        Row.addTo(rows, place, record.stream());
        place = new Place(file, (int) parser.getCurrentLineNumber() + 1);
      }
      return new Table(rows, null);
    } catch (IOException | UncheckedIOException e) {
      return new Table(
          rows, place.mistake("a cell that begins with a quotation mark must end with one"));
    }
  }
}
