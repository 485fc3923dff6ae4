package harbor.matrix.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.poll.Poll;
import harbor.matrix.poll.Tags;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Relations;
import harbor.room.event.Body;
import java.util.ArrayList;
import java.util.List;

/**
 * Polls as Element has them (MSC3381), to and from Harbor's messages and reactions. An answer's id
 * is its number, whatever its author called it.
 */
public final class PollJson {
  public static final String START = "org.matrix.msc3381.poll.start";
  public static final String RESPONSE = "org.matrix.msc3381.poll.response";
  public static final String END = "org.matrix.msc3381.poll.end";

  private static final String TEXT = "org.matrix.msc1767.text";
  private static final String DISCLOSED = "org.matrix.msc3381.poll.disclosed";
  private static final String UNDISCLOSED = "org.matrix.msc3381.poll.undisclosed";

  private PollJson() {}

  public static Poll pollIn(Fields content) {
    if (content.has("m.new_content"))
      throw MatrixError.unsupported("A poll cannot be edited. Delete it, and ask again.");
    Fields start = content.object(START);
    List<String> choices = new ArrayList<>();
    for (Fields answer : start.objects("answers")) choices.add(lineIn(answer));
    if (choices.size() < 2 || choices.size() > Poll.CHOICES_MAX)
      throw MatrixError.unsupported("A poll has 2 to " + Poll.CHOICES_MAX + " answers.");
    int choicesMax = Math.max(1, Math.min(choices.size(), start.number("max_selections", 1)));
    boolean isHidden = !List.of(DISCLOSED, "m.poll.disclosed").contains(start.text("kind", ""));
    return new Poll(
        lineIn(start.object("question")), choices, new Tags("", choicesMax, isHidden, false));
  }

  private static String lineIn(Fields text) {
    return text.text(text.has(TEXT) ? TEXT : "body").replace('\n', ' ');
  }

  /** As in Matrix, answers beyond those that one may give are dropped. */
  public static String ballotIn(Fields content, Poll poll) {
    List<Integer> chosen = new ArrayList<>();
    for (String id : content.object(RESPONSE).texts("answers")) {
      int choice = id.length() == 1 ? id.charAt(0) - '1' : -1;
      if (choice < 0 || choice >= poll.choices().size())
        throw MatrixError.invalid("The poll has no such answer. Reload it, and vote again.");
      if (!chosen.contains(choice) && chosen.size() < poll.tags().choicesMax()) chosen.add(choice);
    }
    return Poll.ballotFor(chosen);
  }

  /** Turns an event's JSON into that of a poll, a response or an end, if it is one. */
  static void recast(ObjectNode event, ClientEvent line) {
    Poll poll = line.poll();
    if (poll == null || event.path("content").isEmpty()) return;
    if (!(line.placed().roomEvent().body() instanceof Body.Reaction reaction)) {
      event.put("type", START).withObjectProperty("content").setAll(startOf(poll));
      event.withObjectProperty("content").remove(List.of("msgtype", "body"));
      return;
    }
    ObjectNode content = Json.object();
    content
        .putObject("m.relates_to")
        .put("rel_type", Relations.REFERENCE)
        .put("event_id", ContentJson.target(line.placed()));
    List<Integer> chosen = poll.choicesIn(reaction.key());
    if (chosen != null) {
      ArrayNode answers = content.putObject(RESPONSE).putArray("answers");
      for (int choice : chosen) answers.add(idOf(choice));
      event.put("type", RESPONSE).set("content", content);
    } else if (Poll.isClosing(reaction.key())) {
      content.put(TEXT, "The poll has ended.").putObject(END);
      event.put("type", END).set("content", content);
    }
  }

  private static ObjectNode startOf(Poll poll) {
    ObjectNode content = Json.object().put(TEXT, Tags.strip(poll.text()));
    ObjectNode start = content.putObject(START);
    start.putObject("question").put(TEXT, poll.question());
    start.put("kind", poll.tags().isHidden() ? UNDISCLOSED : DISCLOSED);
    ArrayNode answers = start.put("max_selections", poll.tags().choicesMax()).putArray("answers");
    for (String choice : poll.choices())
      answers.add(Json.object().put("id", idOf(answers.size())).put(TEXT, choice));
    return content;
  }

  private static String idOf(int choice) {
    return String.valueOf(choice + 1);
  }
}
