package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.PushRules;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.MatrixError;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reading and changing which events notify the user. */
final class PushRulesApi {
  private static final String RULE = "/pushrules/global/:kind/:rule";

  private final AccountApi account;

  PushRulesApi(AccountApi account) {
    this.account = account;
  }

  void addTo(Api api) {
    api.add("GET", "/pushrules", exchange -> read(exchange, rules -> rules.item().content()));
    api.add(
        "GET",
        "/pushrules/global",
        exchange -> read(exchange, rules -> rules.item().content().path("global")));
    api.add("GET", RULE, exchange -> read(exchange, rules -> ruleIn(exchange, rules)));
    api.add("PUT", RULE, this::put);
    api.add(
        "DELETE",
        RULE,
        exchange ->
            change(
                exchange,
                rules -> rules.remove(exchange.call().path("kind"), exchange.call().path("rule"))));
    for (String field : List.of("enabled", "actions")) {
      api.add(
          "GET",
          RULE + "/" + field,
          exchange -> read(exchange, rules -> ruleIn(exchange, rules).retain(field)));
    }
    api.add("PUT", RULE + "/enabled", this::enable);
    api.add("PUT", RULE + "/actions", this::setActions);
  }

  private CompletableFuture<JsonNode> put(Exchange exchange) {
    Call call = exchange.call();
    Fields body = call.body();
    return change(
        exchange,
        rules ->
            rules.put(
                call.path("kind"),
                call.path("rule"),
                body,
                call.query("before"),
                call.query("after")));
  }

  private CompletableFuture<JsonNode> enable(Exchange exchange) {
    Fields body = exchange.call().body();
    if (!body.has("enabled")) throw MatrixError.badJson("enabled must be true or false.");
    return change(exchange, rules -> ruleIn(exchange, rules).put("enabled", body.flag("enabled")));
  }

  private CompletableFuture<JsonNode> setActions(Exchange exchange) {
    JsonNode actions = PushRules.actionsIn(exchange.call().body());
    return change(exchange, rules -> ruleIn(exchange, rules).set("actions", actions));
  }

  private static ObjectNode ruleIn(Exchange exchange, PushRules rules) {
    return rules.rule(exchange.call().path("kind"), exchange.call().path("rule"));
  }

  private static CompletableFuture<JsonNode> read(
      Exchange exchange, Function<PushRules, JsonNode> json) {
    return AccountApi.read(
        exchange, items -> json.apply(new PushRules(items, exchange.session().user())));
  }

  private CompletableFuture<JsonNode> change(Exchange exchange, Consumer<PushRules> change) {
    return account.update(
        exchange,
        items -> {
          PushRules rules = new PushRules(items, exchange.session().user());
          change.accept(rules);
          return List.of(rules.item());
        });
  }
}
