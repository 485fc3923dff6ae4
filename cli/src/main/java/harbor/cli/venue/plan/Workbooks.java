package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harbor.cli.venue.plan.Tables.Table;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.Sheet;

/** Reads XLSX, in which a few bytes can stand for gigabytes of cells. */
final class Workbooks {
  private static final int UNPACKED_MEGABYTES_MAX = 200;

  /** Both count the empty cells between others, and the second those at a row's end too. */
  private static final long KEPT_CELLS_MAX = 10_000_000;

  private static final long READ_CELLS_MAX = 1_000_000_000;
  private static final long CHARACTERS_MAX = 100_000_000;

  /**
   * The last column is XFD, and the reader makes room for all the cells before any that it meets.
   */
  private static final Pattern BEYOND_THE_LAST_COLUMN = Pattern.compile("\\sr=[\"'][A-Z]{4,9}\\d");

  private static final class TooLarge extends Exception {
    private static final long serialVersionUID = 1;

    TooLarge(String excess) {
      super(excess);
    }
  }

  private long keptCells;
  private long readCells;
  private long characters;

  private Workbooks() {}

  static List<Table> sheetsOf(Path file) throws IOException {
    try {
      checkParts(file);
      return new Workbooks().read(file);
    } catch (TooLarge e) {
      throw new IOException(file + " has " + e.getMessage() + ": save only the list, as CSV", e);
    } catch (IOException | RuntimeException e) {
      throw new IOException(file + " is damaged, has a password, or is no workbook", e);
    }
  }

  private static void checkParts(Path file) throws IOException, TooLarge {
    int bytesLeft = UNPACKED_MEGABYTES_MAX * 1_000_000;
    try (ZipFile zip = new ZipFile(file.toFile())) {
      for (ZipEntry entry : zip.stream().toList()) {
        try (InputStream in = zip.getInputStream(entry)) {
          byte[] part = in.readNBytes(bytesLeft);
          bytesLeft -= part.length;
          if (bytesLeft == 0)
            throw new TooLarge("over " + UNPACKED_MEGABYTES_MAX + " MB, unpacked");
          if (BEYOND_THE_LAST_COLUMN.matcher(new String(part, ISO_8859_1)).find())
            throw new TooLarge("a cell beyond the last column");
        }
      }
    }
  }

  private List<Table> read(Path file) throws IOException, TooLarge {
    List<Table> tables = new ArrayList<>();
    try (ReadableWorkbook book = new ReadableWorkbook(file.toFile())) {
      for (Sheet sheet : book.getSheets().toList())
        tables.add(new Table(rowsOf(sheet, file), null));
    }
    return tables;
  }

  private List<Row> rowsOf(Sheet sheet, Path file) throws IOException, TooLarge {
    List<Row> rows = new ArrayList<>();
    try (var stream = sheet.openStream()) {
      for (var all = stream.iterator(); all.hasNext(); ) {
        var row = all.next();
        int before = rows.size();
        Row.addTo(
            rows,
            new Place(file, row.getRowNum()),
            row.stream().map(cell -> cell == null ? "" : cell.getText()));
        List<String> kept = rows.size() > before ? rows.get(before).cells() : List.of();
        keptCells += kept.size();
        // Any number of cells can name one long text.
        for (String each : kept) characters += each.length();
        if (characters > CHARACTERS_MAX) throw new TooLarge("over 100 million characters");
        readCells += row.getCellCount();
        if (keptCells > KEPT_CELLS_MAX || readCells > READ_CELLS_MAX)
          throw new TooLarge("over ten million cells");
      }
    }
    return rows;
  }
}
