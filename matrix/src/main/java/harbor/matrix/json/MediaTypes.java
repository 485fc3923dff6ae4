package harbor.matrix.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** Tells the pictures that are safe to show by their first bytes. */
public final class MediaTypes {
  public static final String UNKNOWN = "application/octet-stream";

  private MediaTypes() {}

  public static String sniff(byte[] file) {
    String head = new String(file, 0, Math.min(file.length, 12), ISO_8859_1);
    if (head.startsWith("\377\330\377")) return "image/jpeg";
    if (head.startsWith("\211PNG\r\n")) return "image/png";
    if (head.startsWith("GIF8")) return "image/gif";
    if (head.startsWith("RIFF") && head.startsWith("WEBP", 8)) return "image/webp";
    return head.startsWith("ftypavi", 4) ? "image/avif" : UNKNOWN;
  }
}
