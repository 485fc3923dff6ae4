package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.StageJson;
import harbor.matrix.poll.Tags;
import harbor.matrix.stage.Chairs;
import harbor.matrix.stage.Stage;
import harbor.matrix.stage.Stages;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A talk's questions and polls, counted by the node so that no client need load every vote. */
final class StageApi {
  private StageApi() {}

  static void addTo(Api api, Stages stages) {
    api.addExtension("GET", "/rooms/:room/stage", exchange -> read(exchange, stages));
  }

  private static CompletableFuture<JsonNode> read(Exchange exchange, Stages stages) {
    String talk = Objects.toString(exchange.call().query("talk"), "");
    if (!talk.isEmpty() && !talk.matches(Tags.TALK_ID))
      throw MatrixError.invalid("A talk's id is 12 hex digits.");
    return Stages.untilRead(() -> readOnce(talk, exchange, stages));
  }

  private static CompletableFuture<@Nullable JsonNode> readOnce(
      String talk, Exchange exchange, Stages stages) {
    AtomicBoolean isWhole = new AtomicBoolean();
    return exchange
        .reads()
        .askBriefly(
            exchange.session().user(),
            exchange.call(),
            replica -> {
              JsonNode stage = stageOf(talk, exchange, replica, stages);
              isWhole.set(stage != null);
              return stage == null ? Json.object() : stage;
            })
        .<@Nullable JsonNode>thenApply(written -> isWhole.get() ? written : null);
  }

  private static @Nullable ObjectNode stageOf(
      String talk, Exchange exchange, Replica replica, Stages stages) {
    RoomView view = exchange.readable(replica);
    if (!view.mayReadAll()) throw MatrixError.forbidden("You are not in this room.");
    if (view.room().isSealed())
      throw MatrixError.unsupported("A node cannot read the questions of an encrypted room.");
    Chairs chairs = new Chairs(replica.history(), view.room(), talk);
    Stage stage = stages.of(chairs);
    if (stage == null) return null;
    return new StageJson(stage, chairs, exchange.reads().cache.names())
        .forUser(exchange.session().user())
        .put("catching_up", view.mayBeIncomplete());
  }
}
