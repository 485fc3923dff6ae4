package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.PushEvaluator;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.AccountData.Item;
import harbor.matrix.session.PushRules;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reading and changing which events notify the user. */
final class PushRulesApi {
  private static final String RULE = "/pushrules/global/:kind/:rule";

  /** Each may be tried on every unread event, on the node's thread. */
  private static final int RULES_MAX = 128;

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
    api.add("DELETE", RULE, this::remove);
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
    return account.update(
        exchange,
        (replica, own) -> {
          PushRules rules = own.pushRules();
          List<Item> entries =
              rules.put(
                  call.path("kind"),
                  call.path("rule"),
                  body,
                  call.query("before"),
                  call.query("after"),
                  replica.venueMillis());
          if (new PushEvaluator(rules).size() > RULES_MAX)
            throw MatrixError.tooLarge("There are too many push rules.");
          return entries;
        });
  }

  private CompletableFuture<JsonNode> remove(Exchange exchange) {
    Call call = exchange.call();
    return change(exchange, rules -> rules.remove(call.path("kind"), call.path("rule")));
  }

  private CompletableFuture<JsonNode> enable(Exchange exchange) {
    Fields body = exchange.call().body();
    if (!body.has("enabled")) throw MatrixError.badJson("enabled must be true or false.");
    return set(exchange, "enabled", BooleanNode.valueOf(body.flag("enabled")));
  }

  private CompletableFuture<JsonNode> setActions(Exchange exchange) {
    return set(exchange, "actions", PushRules.actionsIn(exchange.call().body()));
  }

  private CompletableFuture<JsonNode> set(Exchange exchange, String field, JsonNode value) {
    Call call = exchange.call();
    return change(exchange, rules -> rules.set(call.path("kind"), call.path("rule"), field, value));
  }

  private static ObjectNode ruleIn(Exchange exchange, PushRules rules) {
    return rules.rule(exchange.call().path("kind"), exchange.call().path("rule"));
  }

  private static CompletableFuture<JsonNode> read(
      Exchange exchange, Function<PushRules, JsonNode> json) {
    return AccountApi.read(exchange, own -> json.apply(own.pushRules()));
  }

  private CompletableFuture<JsonNode> change(Exchange exchange, Function<PushRules, Item> change) {
    return account.update(exchange, (replica, own) -> List.of(change.apply(own.pushRules())));
  }
}
