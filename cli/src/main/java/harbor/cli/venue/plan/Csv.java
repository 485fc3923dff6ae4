package harbor.cli.venue.plan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads a table with commas, or with the semicolons or tabs that some spreadsheets write. */
final class Csv {
  record Row(Place place, List<String> cells) {
    String cell(int column) {
      return column >= 0 && column < cells.size() ? cells.get(column) : "";
    }
  }

  private Csv() {}

  /** Without the rows that are blank. */
  static List<Row> read(Path file) throws IOException {
    String text = String.join("\n", Place.linesOf(file));
    CSVFormat format =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(separatorIn(text))
            .setIgnoreSurroundingSpaces(true)
            .get();
    List<Row> rows = new ArrayList<>();
    Place place = new Place(file, 1);
    try (CSVParser parser = CSVParser.parse(text, format)) {
      for (CSVRecord record : parser) {
        List<String> cells = record.stream().map(String::strip).toList();
        if (!cells.stream().allMatch(String::isEmpty)) rows.add(new Row(place, cells));
        place = new Place(file, (int) parser.getCurrentLineNumber() + 1);
      }
    } catch (UncheckedIOException e) {
      throw place.mistake("a cell that begins with a quotation mark must end with one");
    }
    return rows;
  }

  private static char separatorIn(String text) {
    String heading = text.strip().lines().findFirst().orElse("").replaceAll("\"[^\"]*\"", "");
    return (char) heading.chars().filter(c -> ",;\t".indexOf(c) >= 0).findFirst().orElse(',');
  }
}
