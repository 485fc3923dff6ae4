package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.feed.FairScheduler;
import harbor.matrix.feed.ReadThrottle;
import harbor.matrix.http.Call;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.ReadCache;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.identity.UserId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Where users' questions go to the node, in turns, since an answer may be a megabyte. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the client through the answer.
final class ReadQueue {
  private static final int AT_ONCE = 8;

  /** Each waits for a turn of the node, of which a busy one has about 50 a second. */
  private static final int BRIEF_AT_ONCE = 64;

  final Node node;
  final ReadCache cache;
  private final ReadThrottle throttle;
  private final FairScheduler pages;
  private final FairScheduler briefs;

  ReadQueue(Node node, ReadCache cache, ReadThrottle throttle, FairScheduler.Timer timer) {
    this.node = node;
    this.cache = cache;
    this.throttle = throttle;
    this.pages = new FairScheduler(AT_ONCE, Clock.SYSTEM, timer);
    this.briefs = new FairScheduler(BRIEF_AT_ONCE, Clock.SYSTEM, timer);
  }

  <T> CompletableFuture<JsonNode> ask(
      UserId user, Call call, Function<Replica, T> question, Function<T, JsonNode> json) {
    return ask(pages, user, call, question, json);
  }

  /** For a small answer from memory, which a whole hall may want at once. No page waits for it. */
  CompletableFuture<JsonNode> askBriefly(
      UserId user, Call call, Function<Replica, JsonNode> question) {
    return ask(briefs, user, call, question, json -> json);
  }

  private <T> CompletableFuture<JsonNode> ask(
      FairScheduler scheduler,
      UserId user,
      Call call,
      Function<Replica, T> question,
      Function<T, JsonNode> json) {
    CompletableFuture<JsonNode> answer = new CompletableFuture<>();
    Function<Replica, T> unlessGone =
        replica -> {
          if (call.hungUp().isDone()) throw MatrixError.invalid("Nobody is listening.");
          return question.apply(replica);
        };
    scheduler.take(
        user,
        () ->
            node.ask(unlessGone)
                .thenApplyAsync(found -> Json.bytes(json.apply(found)), call.loop())
                .whenComplete(
                    (bytes, failure) -> {
                      if (failure == null) answer.complete(Json.written(bytes));
                      else answer.completeExceptionally(failure);
                    })
                .thenApply(bytes -> throttle.afterReading(bytes.length)));
    return answer;
  }
}
