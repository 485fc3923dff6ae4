package harbor.matrix.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Removal;
import harbor.room.identity.UserId;
import java.util.List;

/** Who is banned from the venue or erased, by the id of each act. */
public final class RemovalJson {
  public static final String FIELD = "chat.harbor.removals";

  private RemovalJson() {}

  public static ObjectNode of(List<Removal> removals) {
    ObjectNode json = Json.object();
    for (Removal each : removals) {
      ObjectNode act = json.putObject(Ids.event(each.act())).put("why", Ids.word(each.why()));
      ArrayNode users = act.putArray("users");
      for (UserId user : each.users()) users.add(Ids.user(user));
    }
    return json;
  }
}
