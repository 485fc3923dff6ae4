package harbor.cli.browser;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Searches a folder in which running nodes write, rename and delete. */
final class LiveFolder {
  private LiveFolder() {}

  /** The files that have any of these texts, by their paths within the folder. */
  static List<String> filesWith(Path folder, Collection<String> texts) throws IOException {
    try {
      return search(folder, texts);
    } catch (NoSuchFileException gone) {
      // It may have been renamed, so passing over it could miss its text.
      return filesWith(folder.toRealPath(), texts);
    }
  }

  private static List<String> search(Path folder, Collection<String> texts) throws IOException {
    List<String> found = new ArrayList<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        if (!Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS).isRegularFile())
          continue;
        String content = Files.readString(file, ISO_8859_1);
        if (texts.stream().anyMatch(content::contains))
          found.add(folder.relativize(file).toString());
      }
    } catch (UncheckedIOException inTheWalk) {
      throw requireNonNull(inTheWalk.getCause());
    }
    return found;
  }
}
