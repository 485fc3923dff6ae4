package harbor.lab.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import java.io.IOException;

/** All that the page shows, read afresh from the nodes. Its other half is web's demo/state.ts. */
final class StateJson {
  private StateJson() {}

  static JsonNode of(Site site, Outages outages, boolean chatty, FurtherHomes homes)
      throws IOException, InterruptedException {
    ObjectNode json = Json.object().put("lobby", Ids.room(site.room(Site.LOBBY)));
    ObjectNode switches = json.putObject("switches").put("chatter", chatty);
    switches.put(Outages.INTERNET, !outages.isDown(Outages.INTERNET));
    switches.put(Outages.FOYER, !outages.isDown(Outages.FOYER));
    homes.switches().forEach(json.put("guest", homes.guestLink()).putObject("homes")::put);

    ArrayNode nodes = json.putArray("nodes");
    for (Member member : site.members()) {
      ObjectNode node = nodes.addObject().put("name", member.name());
      node.put("role", Ids.word(member.role())).put("away", outages.isAway(member.name()));
      node.put("address", member.client().address().toString());
      node.put("token", member.client().password());
      site.cellsOf(member).forEach(node.putArray("cells")::add);
    }
    Comparison comparison = Comparison.of(site);
    json.put("settled", comparison.isSettled(outages.islands()));
    ArrayNode histories = json.putArray("histories");
    comparison
        .groups()
        .forEach(
            (sights, names) -> {
              int messages = sights.stream().mapToInt(sight -> sight.texts().size()).sum();
              names.forEach(histories.addObject().put("messages", messages).putArray("nodes")::add);
            });
    return json;
  }
}
