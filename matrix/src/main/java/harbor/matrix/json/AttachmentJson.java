package harbor.matrix.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.room.event.Attachment;
import harbor.room.event.BlobId;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Between an {@link Attachment} and the content of Matrix's messages that have a file. */
final class AttachmentJson {
  private static final String BLURHASH = "xyz.amorgan.blurhash";
  private static final Set<String> TYPES = Set.of("m.image", "m.video", "m.audio", "m.file");

  /** Stands for a subtype that the sender did not name. */
  private static final String ANY = "/*";

  /** Drawings, layered images and scanned books are under image/ too, but no client shows them. */
  private static final Pattern NO_PICTURE = Pattern.compile("image/(vnd\\.|x-).*");

  private AttachmentJson() {}

  static @Nullable Attachment read(Fields content) {
    String type = content.text("msgtype");
    if (!TYPES.contains(type)) return null;
    MediaId id = MediaId.parseUri(content.text("url"));
    Fields info = content.object("info");
    String name = content.text("filename", "");
    return new Attachment(
        id.blob(),
        info.text("mimetype", type.equals("m.file") ? "" : type.substring("m.".length()) + ANY),
        id.key(),
        info.number("w", 0),
        info.number("h", 0),
        info.text(BLURHASH, ""),
        name.equals(content.text("body")) ? "" : name);
  }

  static void write(Attachment file, ObjectNode content) {
    String type = "m." + file.mediaType().split("/", -1)[0];
    boolean isShown = TYPES.contains(type) && !NO_PICTURE.matcher(file.mediaType()).matches();
    content.put("msgtype", isShown ? type : "m.file");
    content.put("url", new MediaId(file.blob(), file.key()).uri());
    if (!file.name().isEmpty()) content.put("filename", file.name());
    ObjectNode info = content.putObject("info").put("size", file.blob().size() - BlobId.TAG_BYTES);
    if (!file.mediaType().isEmpty() && !file.mediaType().endsWith(ANY))
      info.put("mimetype", file.mediaType());
    if (file.width() > 0) info.put("w", file.width());
    if (file.height() > 0) info.put("h", file.height());
    if (!file.preview().isEmpty()) info.put(BLURHASH, file.preview());
  }
}
