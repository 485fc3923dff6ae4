package harbor.matrix.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.room.event.Attachment;
import harbor.room.event.BlobId;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Between an {@link Attachment} and the content of Matrix's messages that have a file. */
final class AttachmentJson {
  private static final String BLURHASH = "xyz.amorgan.blurhash";
  private static final Set<String> TYPES = Set.of("m.image", "m.video", "m.audio", "m.file");

  private AttachmentJson() {}

  static @Nullable Attachment read(Fields content) {
    if (!TYPES.contains(content.text("msgtype"))) return null;
    MediaId id = MediaId.parseUri(content.text("url"));
    Fields info = content.object("info");
    String name = content.text("filename", "");
    return new Attachment(
        id.blob(),
        info.text("mimetype", ""),
        id.key(),
        info.number("w", 0),
        info.number("h", 0),
        info.text(BLURHASH, ""),
        name.equals(content.text("body")) ? "" : name);
  }

  static void write(Attachment file, ObjectNode content) {
    String type = "m." + file.mediaType().split("/", -1)[0];
    content.put("msgtype", TYPES.contains(type) ? type : "m.file");
    content.put("url", new MediaId(file.blob(), file.key()).uri());
    if (!file.name().isEmpty()) content.put("filename", file.name());
    ObjectNode info = content.putObject("info").put("size", file.blob().size() - BlobId.TAG_BYTES);
    if (!file.mediaType().isEmpty()) info.put("mimetype", file.mediaType());
    if (file.width() > 0) info.put("w", file.width());
    if (file.height() > 0) info.put("h", file.height());
    if (!file.preview().isEmpty()) info.put(BLURHASH, file.preview());
  }
}
