package harbor.cli.export;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import harbor.room.Room;
import harbor.room.event.Body.Setting;
import java.util.List;

/** One object a line, with the client API's ids. The first is about the room. */
final class JsonLines implements Format {
  @Override
  public String heading(Room room, List<String> warnings) {
    ObjectNode json = Json.object().put("type", "room").put("id", Ids.room(room.id()));
    json.put("name", room.shownSetting(Setting.NAME))
        .put("topic", room.shownSetting(Setting.TOPIC));
    warnings.forEach(json.putArray("warnings")::add);
    return json.toString();
  }

  @Override
  public String line(Item item) {
    ObjectNode json = Json.object().put("type", Ids.word(item.kind()));
    json.put("id", Ids.event(item.id())).put("time", item.time().toString());
    json.put("sender", Ids.user(item.sender())).put("name", item.name()).put("text", item.text());
    if (item.replyTo() != null) json.put("reply_to", Ids.event(item.replyTo()));
    if (item.edited()) json.put("edited", true);
    if (item.unwitnessed()) json.put("unwitnessed", true);
    if (item.removed() != null) json.put("removed", item.removed());
    if (item.closed() != null) json.put("closed", true).put("drift", Ids.word(item.closed()));
    if (!item.reactions().isEmpty()) item.reactions().forEach(json.putObject("reactions")::put);
    return json.toString();
  }
}
