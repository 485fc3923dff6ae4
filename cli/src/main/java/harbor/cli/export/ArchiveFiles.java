package harbor.cli.export;

import harbor.matrix.http.MatrixError;
import harbor.matrix.json.MediaId;
import harbor.room.event.Attachment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Puts the pictures and files of messages beside an archive's pages. */
record ArchiveFiles(Path blobs, Path pages) {
  private static final Pattern PICTURE = Pattern.compile("image/(jpeg|png|gif|webp|avif)");

  /** Any other file is given a name that no browser opens as a page. */
  private static final Pattern HARMLESS =
      Pattern.compile("(?i).*\\.(pdf|txt|zip|mp[34]|webm|od[tsp]|docx|xlsx|pptx)");

  /** Returns the markup that shows the item's file, if it has one. */
  String add(Item item) throws IOException {
    Attachment file = item.attachment();
    if (file == null) return "";
    Matcher picture = PICTURE.matcher(file.mediaType());
    Matcher named =
        HARMLESS.matcher(file.name().isEmpty() ? String.valueOf(item.text()) : file.name());
    String name =
        file.blob()
            + "."
            + (picture.matches() ? picture.group(1) : named.matches() ? named.group(1) : "bin");
    try {
      byte[] blob = Files.readAllBytes(blobs.resolve(file.blob().toString()));
      Files.write(pages.resolve(name), new MediaId(file.blob(), file.key()).decrypt(blob));
    } catch (NoSuchFileException | MatrixError e) {
      return "<p class=\"act\">(This server lacks the file.)</p>";
    }
    return picture.matches()
        ? "<img src=\"%s\" alt=\"The picture that was sent\" loading=\"lazy\">".formatted(name)
        : "<a href=\"%s\" download>Save the file</a>".formatted(name);
  }
}
