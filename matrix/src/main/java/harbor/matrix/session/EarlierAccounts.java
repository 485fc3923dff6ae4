package harbor.matrix.session;

import static harbor.matrix.session.AccountData.GLOBAL;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.IgnoreList;
import harbor.matrix.http.Json;
import harbor.matrix.own.Choices;
import harbor.matrix.own.ReadMarks;
import harbor.matrix.session.AccountData.Item;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Makes choices and read marks of the ignore list and the app's item that earlier releases kept.
 */
final class EarlierAccounts {
  private static final String APP = "chat.harbor.app";
  private static final String CHANGED_AT = "chat.harbor.changed_at";

  private EarlierAccounts() {}

  /** A note that has choices is of this release. */
  static void upgrade(AccountNote note) {
    JsonNode list = note.content(GLOBAL, IgnoreList.TYPE);
    JsonNode app = note.content(GLOBAL, APP);
    if (!note.content(GLOBAL, Choices.TYPE).isMissingNode()) return;
    if (list.isMissingNode() && app.isMissingNode()) return;
    ObjectNode choices = blocksIn(note, list);
    choices.setAll(notificationsIn(app.path("notify")));
    note.merge(new Item(GLOBAL, Choices.TYPE, choices), 0);
    for (Map.Entry<String, JsonNode> room : app.path("read").properties()) {
      if (!AccountData.isRoom(room.getKey())) continue;
      JsonNode marks = ReadMarks.readThrough(room.getValue().asText());
      note.merge(new Item(room.getKey(), ReadMarks.TYPE, marks), 0);
    }
  }

  private static ObjectNode blocksIn(AccountNote note, JsonNode list) {
    Set<String> users = Choices.ignoredIn(list);
    Item plain = AccountNote.ignoreListOf(users);
    // A stock client's list says nothing of those whom she has blocked at other hosts.
    if (!list.has(CHANGED_AT))
      return Choices.ofList(Choices.BLOCK, users, Json.object(), Math.max(0, note.timeOf(plain)));
    // The app once kept names there, where no erasure finds them.
    note.put(plain, note.timeOf(plain));
    return Choices.ofList(
        Choices.BLOCK, users, list.path("chat.harbor.times"), list.path(CHANGED_AT).asLong());
  }

  private static ObjectNode notificationsIn(JsonNode notify) {
    long chosenAt = notify.path("chosenAt").asLong();
    Set<String> muted = new HashSet<>();
    notify.path("muted").forEach(room -> muted.add(room.asText()));
    ObjectNode choices =
        notify.has("muted")
            ? Choices.ofList(Choices.MUTE, muted, notify.path("mutedAt"), chosenAt)
            : Json.object();
    choices.putArray(Choices.NOTIFY).add(chosenAt).add(notify.path("interest").textValue());
    return Choices.wellFormedOf(choices);
  }
}
