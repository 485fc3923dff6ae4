package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.Durably;
import harbor.node.Replica;
import harbor.node.partial.DataAllowance;
import java.util.concurrent.CompletableFuture;

/** What a phone has spent of its owner's mobile data for other people, and the cap on that. */
final class MobileDataApi {
  private MobileDataApi() {}

  static void addTo(Api api) {
    api.addExtension("GET", "/mobile_data", MobileDataApi::show);
    api.addExtension("PUT", "/mobile_data", MobileDataApi::setCap);
  }

  private static CompletableFuture<JsonNode> show(Exchange exchange) {
    return exchange.node().ask(replica -> json(allowance(exchange, replica)));
  }

  private static CompletableFuture<JsonNode> setCap(Exchange exchange) {
    int cap = exchange.call().body().number("cap_bytes", -1);
    if (cap < 0) throw MatrixError.invalid("cap_bytes must be given, and be 0 or more.");
    return exchange
        .node()
        .ask(replica -> allowance(exchange, replica))
        .thenCompose(
            allowance ->
                Durably.write(exchange.node(), (replica, done) -> allowance.setCapBytes(cap, done)))
        .thenCompose(durable -> show(exchange));
  }

  private static DataAllowance allowance(Exchange exchange, Replica replica) {
    DataAllowance allowance = replica.dataAllowance();
    if (allowance == null) throw MatrixError.notFound("Only a phone counts its mobile data.");
    if (!exchange.session().user().equals(replica.device().user()))
      throw MatrixError.forbidden("This is someone else's phone.");
    return allowance;
  }

  private static JsonNode json(DataAllowance allowance) {
    return Json.object()
        .put("spent_bytes", allowance.spentBytes())
        .put("cap_bytes", allowance.capBytes())
        .put("resets_ts", allowance.resetsAtMillis());
  }
}
