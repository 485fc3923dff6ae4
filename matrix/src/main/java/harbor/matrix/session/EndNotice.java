package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.node.Replica;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Revocation;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.seal.Sealing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What every client is told once the event is over, in place of any answer. It outlasts the store,
 * and so does the list of messages that never left this node. On the node's thread.
 */
final class EndNotice {
  private static final Note<String> NOTE = new Note<>("unsent/", Codec.TEXT);
  private static final String TEXTS = "chat.harbor.unsent";

  private EndNotice() {}

  /**
   * The notes that say who has unsent messages. The owner's have their texts. A guest's texts are
   * left to the guest's client, since this disk is a stranger's.
   */
  static Map<Note<String>, String> notesOnUnsent(Replica replica) {
    List<Placed> messages = replica.listMessagesOnlyHere();
    messages.sort(Comparator.comparingLong(each -> each.event().clock()));
    Map<UserId, ObjectNode> byAuthor = new HashMap<>();
    for (Placed each : messages) {
      Room room = replica.room(each.room());
      if (room == null || room.entry(each).redaction() != null) continue;
      byAuthor
          .computeIfAbsent(each.id().author(), same -> Json.object())
          .withArrayProperty(TEXTS)
          .add(ownersText(replica, room, each));
    }
    Map<Note<String>, String> notes = new HashMap<>();
    byAuthor.forEach((user, json) -> notes.put(NOTE.of(user), new String(Json.bytes(json), UTF_8)));
    return notes;
  }

  private static String ownersText(Replica replica, Room room, Placed message) {
    if (!message.roomEvent().device().equals(replica.device().id())) return "";
    Placed opened = Sealing.of(replica.history()).opener.open(replica.device(), room, message);
    return ((Body.Message) opened.roomEvent().body()).text();
  }

  /**
   * Throws if the event is over. A 401 has a stock client delete its own copy, so whoever has
   * unsent messages gets a 410.
   *
   * @param caller null if unknown. The node's owner must have proved it
   */
  static void throwIfDue(Replica replica, @Nullable UserId caller) {
    Revocation end = replica.history().end();
    if (end == null) return;
    String note =
        caller == null
            ? null
            : notesOnUnsent(replica).getOrDefault(NOTE.of(caller), NOTE.of(caller).read(replica));
    ObjectNode unsent = note == null ? Json.object() : Json.parse(note.getBytes(UTF_8)).copy();
    int count = unsent.path(TEXTS).size();
    String words =
        "The event is over, and its history is deleted."
            + (count == 0 ? "" : " Of your messages, " + count + " never left this node.");
    throw new MatrixError(count == 0 ? 401 : 410, "CHAT.HARBOR_ENDED", words)
        .with("chat.harbor.end", Secrets.text(end.bytes()))
        .with(unsent);
  }
}
