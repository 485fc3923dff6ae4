package harbor.matrix.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import harbor.node.Status;

/** What the node says of itself. */
public final class StatusJson {
  private StatusJson() {}

  public static ObjectNode of(Status status) {
    return Json.object()
        .put("role", Ids.word(status.role()))
        .put("neighbours", status.neighbours())
        .put("gateway_near", status.gatewayNear())
        .put("online", status.online())
        .put("neighbour_online", status.neighbourOnline())
        .put("catching_up", status.catchingUp())
        .put("events_missing", status.eventsMissing())
        .put("storage_full", status.storageFull())
        .put("needs_upgrade", status.needsUpgrade())
        .put("events_held", status.eventsHeld());
  }
}
