package harbor.matrix.session;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.AccountData.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A room's tags. Each is stored as an entry of its own, so that a write of one undoes no other. */
public final class Tags {
  public static final String TYPE = "m.tag";

  private static final String SCOPE = "tags ";

  private Tags() {}

  public static String scopeOf(String room) {
    return SCOPE + room;
  }

  /** Null if it is no scope of tags. */
  public static @Nullable String roomOf(String scope) {
    return scope.startsWith(SCOPE) ? scope.substring(SCOPE.length()) : null;
  }

  /**
   * @param earlier the whole item, if an earlier release has stored one
   */
  public static ObjectNode contentOf(JsonNode earlier, JsonNode entries) {
    ObjectNode tags =
        earlier.path("tags") instanceof ObjectNode some ? some.deepCopy() : Json.object();
    for (Map.Entry<String, JsonNode> each : entries.properties()) {
      if (each.getValue().has("tag")) tags.set(each.getKey(), each.getValue().path("tag"));
      else tags.remove(each.getKey());
    }
    return Json.object().set("tags", tags);
  }

  public static Item set(String room, String name, Fields body) {
    ObjectNode tag = body.copy();
    if (tag.has("order") && !tag.path("order").isNumber())
      throw MatrixError.badJson("order must be a number.");
    return new Item(scopeOf(room), name, Json.object().set("tag", tag));
  }

  public static Item deletion(String room, String name) {
    return new Item(scopeOf(room), name, Json.object());
  }

  /** The entries after which the room has just these tags. */
  public static List<Item> replacing(String room, JsonNode content, Fields tags) {
    List<Item> entries = new ArrayList<>();
    ObjectNode wanted = tags.copy();
    for (Map.Entry<String, JsonNode> each : content.path("tags").properties())
      if (!wanted.has(each.getKey())) entries.add(deletion(room, each.getKey()));
    for (String name : tags.names()) entries.add(set(room, name, tags.object(name)));
    return entries;
  }
}
