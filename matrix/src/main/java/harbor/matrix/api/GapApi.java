package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.feed.FairScheduler;
import harbor.matrix.http.Call;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.GapJson;
import harbor.matrix.view.Page;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lets what a user looks at decide which of the missing talk is fetched first. */
final class GapApi {
  private static final long LOOK_MILLIS = 250;

  /** Less than any client waits for an answer. */
  private static final long WAIT_MILLIS_MAX = 20_000;

  /** What a reading does when it comes to a room's gap. */
  enum AtGap {
    WAIT,
    STOP,
    CROSS;

    static AtGap of(Call call) {
      String word = call.query(GapJson.FIELD);
      if (word == null) return WAIT;
      if (word.equals("stop")) return STOP;
      if (word.equals("cross")) return CROSS;
      throw MatrixError.invalid(GapJson.FIELD + " must be stop or cross.");
    }
  }

  private final FairScheduler.Timer timer;

  GapApi(FairScheduler.Timer timer) {
    this.timer = timer;
  }

  void addTo(Api api) {
    api.addExtension("POST", "/rooms/:room/viewing", GapApi::viewing);
  }

  private static CompletableFuture<JsonNode> viewing(Exchange exchange) {
    boolean isAtGap = exchange.call().body().flag("at_gap");
    return exchange.read(
        replica -> {
          RoomView view = exchange.readable(replica);
          replica.backfill().shown(view.room().id());
          if (isAtGap) replica.backfill().reachedGap(view.room().id());
          return GapJson.of(view.gap());
        },
        gap -> Json.object().set(GapJson.FIELD, gap));
  }

  /** In a question of {@link #readOnceFetched}: puts it off while the reading starts in a gap. */
  static void requireTalk(Page.Query query, RoomView view, Replica replica) {
    if (!view.startsInGap(query.from(), query.backwards())) return;
    replica.backfill().reachedGap(view.room().id());
    throw new NotFetched();
  }

  private static final class NotFetched extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * As {@link Exchange#read}. A stock client would take an empty page for the room's start, so it
   * waits for missing talk, and is told to try again if that does not come.
   */
  <T> CompletableFuture<JsonNode> readOnceFetched(
      Exchange exchange, Function<Replica, T> question, Function<T, JsonNode> json) {
    return repeat(() -> exchange.read(question, json), WAIT_MILLIS_MAX);
  }

  private CompletableFuture<JsonNode> repeat(
      Supplier<CompletableFuture<JsonNode>> read, long millisLeft) {
    CompletableFuture<JsonNode> attempt = read.get();
    return attempt
        .handle((json, failure) -> failure != null && failure.getCause() instanceof NotFetched)
        .thenCompose(
            isMissing -> {
              if (!isMissing) return attempt;
              if (millisLeft <= 0) throw Refusals.catchingUp();
              CompletableFuture<Boolean> later = new CompletableFuture<>();
              timer.after(LOOK_MILLIS, () -> later.complete(true));
              return later.thenCompose(due -> repeat(read, millisLeft - LOOK_MILLIS));
            });
  }
}
