package harbor.matrix.session;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.own.ReadMarks;
import harbor.matrix.session.AccountData.Item;
import harbor.node.store.Note;
import harbor.room.identity.UserId;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The notes of someone who has no record yet, for a store that is filled before its node runs. */
public final class NewRecord {
  private NewRecord() {}

  /**
   * @param marks by room, as {@link ReadMarks#merged} gives them
   */
  public static void ofReadMarks(
      UserId user,
      Map<String, JsonNode> marks,
      long millis,
      BiConsumer<Note<String>, @Nullable String> write) {
    MarkRows rows = new MarkRows(key -> null, user);
    marks.forEach(
        (room, content) -> {
          rows.of(room).put(new Item(room, ReadMarks.TYPE, content), millis);
          rows.noteChange(room);
        });
    rows.forEachWrite(write);
  }
}
