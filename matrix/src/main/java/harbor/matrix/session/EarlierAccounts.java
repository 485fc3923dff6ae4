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
  /** Stands for a room, in the item that has the time of a stock client's earlier ignore list. */
  static final String SCOPE = "earlier";

  private static final Item LIST_TIME = new Item(SCOPE, IgnoreList.TYPE, Json.object());
  private static final String APP = "chat.harbor.app";
  private static final String CHANGED_AT = "chat.harbor.changed_at";

  private EarlierAccounts() {}

  /** A note that has choices needs no more than to be checked. */
  static void upgrade(AccountNote note) {
    dropWhatIsIllFormed(note);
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

  /** Before the type had a meaning, a client could store anything under its name. */
  private static void dropWhatIsIllFormed(AccountNote note) {
    if (!(note.content(GLOBAL, Choices.TYPE) instanceof ObjectNode choices)) return;
    if (!choices.isEmpty() && Choices.wellFormedOf(choices).isEmpty())
      note.remove(GLOBAL, Choices.TYPE);
  }

  /** A whole list says whom she has unblocked only by being later than another. */
  static void dropOutdatedBlocks(AccountNote restored, AccountNote own) {
    Item none = AccountNote.ignoreListOf(Set.of());
    boolean isPlainList =
        restored.content(GLOBAL, Choices.TYPE).isMissingNode()
            && !restored.content(GLOBAL, IgnoreList.TYPE).has(CHANGED_AT);
    if (isPlainList && own.timeOf(LIST_TIME) > restored.timeOf(none))
      restored.remove(GLOBAL, IgnoreList.TYPE);
  }

  private static ObjectNode blocksIn(AccountNote note, JsonNode list) {
    Set<String> users = Choices.ignoredIn(list);
    Item plain = AccountNote.ignoreListOf(users);
    // A stock client's list says nothing of those whom she has blocked at other hosts.
    if (!list.has(CHANGED_AT)) {
      long millis = Math.max(0, note.timeOf(plain));
      if (millis > 0) note.put(LIST_TIME, millis);
      return Choices.ofList(Choices.BLOCK, users, Json.object(), millis);
    }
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
