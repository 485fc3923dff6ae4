package harbor.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.dhatim.fastexcel.Workbook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workbooks of under a megabyte that stand for gigabytes. */
class HostileWorkbookTest {
  @TempDir Path folder;

  @Test
  void anEmptyCellInTheLastColumnIsNotKept() throws IOException {
    assertThat(make(0, rows(700, "<c r=\"XFD%d\"/>"))).contains("700 people");
  }

  @Test
  void filledOnesAreRefusedOnceTheyAreTooMany() throws IOException {
    assertThat(make(1, rows(700, "<c r=\"XFD%d\"><v>1</v></c>")))
        .contains("over ten million cells");
  }

  @Test
  void soIsACellBeyondTheLastColumn() throws IOException {
    assertThat(make(1, rows(1, "<c r=\"ZZZZZZ%d\"/>"))).contains("beyond the last column");
  }

  @Test
  void andOneThatUnpacksToTooMuch() throws IOException {
    Path file = workbook(rows(1, ""));
    try (FileSystem zip = FileSystems.newFileSystem(file);
        OutputStream out = Files.newOutputStream(zip.getPath("xl/sharedStrings.xml"))) {
      for (int i = 0; i < 201; i++) out.write(" ".repeat(1_000_000).getBytes(UTF_8));
    }

    assertThat(new Organiser(folder).make(1, "name = Fest", file)).contains("over 200 MB");
  }

  @Test
  void orRepeatsALongTextTooOften() throws IOException {
    Path file = workbook(rows(3_200, "<c r=\"B%d\" t=\"s\"><v>0</v></c>"));
    try (FileSystem zip = FileSystems.newFileSystem(file)) {
      Files.writeString(
          zip.getPath("xl/sharedStrings.xml"),
          "<sst><si><t>" + "x".repeat(32_000) + "</t></si></sst>");
    }

    assertThat(new Organiser(folder).make(1, "name = Fest", file)).contains("million characters");
  }

  private static String rows(int people, String lastCell) {
    StringBuilder rows = new StringBuilder();
    for (int row = 1; row <= people + 1; row++) {
      rows.append(
          "<row r=\"%d\"><c r=\"A%1$d\" t=\"inlineStr\"><is><t>%s</t></is></c>%s</row>"
              .formatted(row, row == 1 ? "Name" : "Person " + row, lastCell.formatted(row)));
    }
    return rows.toString();
  }

  private Path workbook(String rows) throws IOException {
    Path file = folder.resolve("list.xlsx");
    try (OutputStream out = Files.newOutputStream(file);
        Workbook book = new Workbook(out, "Shop", "1.0")) {
      book.newWorksheet("Tickets").value(0, 0, "Name");
    }
    try (FileSystem zip = FileSystems.newFileSystem(file)) {
      Files.writeString(
          zip.getPath("xl/worksheets/sheet1.xml"),
          "<worksheet><sheetData>" + rows + "</sheetData></worksheet>");
    }
    return file;
  }

  private String make(int exitCode, String rows) throws IOException {
    return new Organiser(folder).make(exitCode, "name = Fest", workbook(rows));
  }
}
