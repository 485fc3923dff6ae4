package harbor.matrix.json;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** The nearest thing to a fold that a stock client has, for an unwitnessed message. */
final class Spoiler {
  private static final String LABEL =
      "Unconfirmed: dated before its sender lost the right to post here, and seen only later";

  private Spoiler() {}

  /** For the content of a message or an edit. Its {@code body} stays as it is. */
  static void fold(ObjectNode content) {
    content.remove("m.mentions");
    content.put("format", "org.matrix.custom.html");
    content.put(
        "formatted_body",
        "<em>"
            + LABEL
            + ".</em> <span data-mx-spoiler>"
            + html(content.path("body").asText())
            + "</span>");
    if (content.path("m.new_content") instanceof ObjectNode edited) fold(edited);
  }

  private static String html(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\n", "<br>");
  }
}
