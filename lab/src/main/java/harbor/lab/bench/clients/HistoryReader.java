package harbor.lab.bench.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.lab.bench.clients.ShareRecord.RoomHistory;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/** Reads rooms back to the start of the run at one node, as a guest who is signed in there. */
record HistoryReader(Guest guest) {
  private static final String MESSAGES =
      "/messages?dir=b&filter=" + URLEncoder.encode("{\"types\":[\"m.room.message\"]}", UTF_8);
  private static final int PAGE_MAX = 1_000;
  static final String QUERY = MESSAGES + "&limit=" + PAGE_MAX;
  private static final int PATIENCE_SECONDS = 60;

  /**
   * A busy server gives one user 256 kB a second, so this asks for next to none of the stored talk.
   *
   * @param said how many messages the run has sent to a room
   */
  CompletableFuture<Map<String, RoomHistory>> read(List<String> rooms, ToIntFunction<String> said) {
    Map<String, RoomHistory> all = new TreeMap<>();
    CompletableFuture<?> done = completedFuture(true);
    for (String room : rooms)
      done =
          done.thenCompose(before -> readRoom(room, said.applyAsInt(room)))
              .thenAccept(history -> all.put(room, history));
    return done.thenApply(last -> all);
  }

  private CompletableFuture<RoomHistory> readRoom(String room, int said) {
    return readBack(room, said, "", new ArrayList<>())
        .thenCompose(
            ids ->
                summary(room)
                    .thenApply(
                        summary ->
                            new RoomHistory(
                                ids.size(),
                                UUID.nameUUIDFromBytes(String.join("", ids).getBytes(UTF_8))
                                    .toString(),
                                summary.required("joined").asInt(),
                                summary.required("state_digest").asText())));
  }

  CompletableFuture<Integer> members(String room) {
    return summary(room).thenApply(summary -> summary.required("joined").asInt());
  }

  private CompletableFuture<JsonNode> summary(String room) {
    return get(Guest.HARBOR + "/rooms/" + room + "/summary");
  }

  private CompletableFuture<List<String>> readBack(
      String room, int said, String from, List<String> ids) {
    int limit = said < ids.size() ? PAGE_MAX : Math.min(PAGE_MAX, said - ids.size() + 1);
    return get("/v3/rooms/" + room + MESSAGES + "&limit=" + limit + from)
        .thenCompose(
            page -> {
              for (JsonNode event : page.required("chunk")) {
                if (Premises.isStored(event)) return completedFuture(ids);
                ids.add(event.required("event_id").asText());
              }
              return page.has("end")
                  ? readBack(room, said, "&from=" + page.get("end").asText(), ids)
                  : completedFuture(ids);
            });
  }

  private CompletableFuture<JsonNode> get(String path) {
    return guest
        .roaming
        .call("GET", path, "")
        .orTimeout(PATIENCE_SECONDS, SECONDS)
        .thenApply(
            reply -> {
              if (!reply.isOk()) throw new IllegalStateException(path + ": " + reply.complaint());
              return reply.json();
            });
  }
}
