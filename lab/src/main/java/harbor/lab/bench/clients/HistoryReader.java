package harbor.lab.bench.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.lab.bench.clients.ShareRecord.RoomHistory;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Reads rooms back to the start of the run at one node, as a guest who is signed in there. */
record HistoryReader(Guest guest) {
  private static final String MESSAGES =
      "/messages?dir=b&filter=" + URLEncoder.encode("{\"types\":[\"m.room.message\"]}", UTF_8);
  static final String QUERY = MESSAGES + "&limit=1000";

  /** Most rooms have had few messages since the start, and many before it. */
  private static final String FIRST_QUERY = MESSAGES + "&limit=20";

  CompletableFuture<Map<String, RoomHistory>> read(List<String> rooms) {
    Map<String, RoomHistory> all = new TreeMap<>();
    CompletableFuture<?> done = completedFuture(true);
    for (String room : rooms)
      done =
          done.thenCompose(before -> readRoom(room)).thenAccept(history -> all.put(room, history));
    return done.thenApply(last -> all);
  }

  private CompletableFuture<RoomHistory> readRoom(String room) {
    return readBack(room, "", new ArrayList<>())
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

  private CompletableFuture<List<String>> readBack(String room, String from, List<String> ids) {
    return get("/v3/rooms/" + room + (from.isEmpty() ? FIRST_QUERY : QUERY + from))
        .thenCompose(
            page -> {
              for (JsonNode event : page.required("chunk")) {
                if (Premises.isStored(event)) return completedFuture(ids);
                ids.add(event.required("event_id").asText());
              }
              return page.has("end")
                  ? readBack(room, "&from=" + page.get("end").asText(), ids)
                  : completedFuture(ids);
            });
  }

  private CompletableFuture<JsonNode> get(String path) {
    return guest
        .roaming
        .call("GET", path, "")
        .thenApply(
            reply -> {
              if (!reply.isOk()) throw new IllegalStateException(path + ": " + reply.complaint());
              return reply.json();
            });
  }
}
