package harbor.cli.export;

import static harbor.cli.venue.print.BadgeSheet.escaped;

import harbor.matrix.http.MatrixError;
import harbor.matrix.json.MediaId;
import harbor.room.event.Attachment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Puts the pictures and files of messages beside an archive's pages. */
final class ArchiveFiles {
  private static final Pattern PICTURE = Pattern.compile("image/(jpeg|png|gif|webp|avif)");

  /** Any other file is given a name that no browser opens as a page. */
  private static final Pattern HARMLESS =
      Pattern.compile("(?i).*\\.(pdf|txt|zip|mp[34]|webm|od[tsp]|docx|xlsx|pptx)");

  private final Path blobs;
  private final Path pages;
  private final Set<MediaId> lacking = new HashSet<>();

  ArchiveFiles(Path blobs, Path pages) {
    this.blobs = blobs;
    this.pages = pages;
  }

  int lackingCount() {
    return lacking.size();
  }

  /** Returns the markup that shows the item's file, if it has one. */
  String add(Item item) throws IOException {
    Attachment file = item.attachment();
    if (file == null) return "";
    // A browser tells pictures apart by their bytes, so any type serves for one that names none.
    Matcher picture = PICTURE.matcher(file.mediaType().replace("*", "jpeg"));
    String given = file.name().isEmpty() ? String.valueOf(item.text()) : file.name();
    Matcher named = HARMLESS.matcher(given);
    String name =
        file.blob()
            + "."
            + (picture.matches() ? picture.group(1) : named.matches() ? named.group(1) : "bin");
    if (!copy(new MediaId(file.blob(), file.key()), pages.resolve(name)))
      return "<p class=\"act\">(This server lacks the file.)</p>";
    return picture.matches() && Pictures.isSafeToShow(pages.resolve(name))
        ? "<img src=\"%s\" alt=\"The picture that was sent\" loading=\"lazy\">".formatted(name)
        : "<a href=\"%s\" download=\"%2$s\">Save <bdi>%2$s</bdi></a>"
            .formatted(name, escaped(given));
  }

  /** Once, however many messages name the file. Tells whether it is there. */
  private boolean copy(MediaId file, Path to) throws IOException {
    if (lacking.contains(file)) return false;
    try {
      if (!Files.exists(to))
        Files.write(to, file.decrypt(Files.readAllBytes(blobs.resolve(file.blob().toString()))));
      return true;
    } catch (NoSuchFileException | MatrixError e) {
      lacking.add(file);
      return false;
    }
  }
}
