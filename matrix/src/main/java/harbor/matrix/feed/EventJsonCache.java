package harbor.matrix.feed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import harbor.matrix.http.Json;
import harbor.matrix.json.EventJson;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.StateKey;
import harbor.matrix.view.Terms;
import harbor.room.Entry;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Puts each event into JSON once for all its readers. Any thread may call it. */
final class EventJsonCache {
  private static final long BYTES_KEPT = Math.max(4 << 20, Runtime.getRuntime().maxMemory() / 128);

  /**
   * All that a line's JSON depends on, unless it is the reader's own or a thread's root. So no copy
   * goes stale.
   */
  private record Key(
      EventId id,
      Verdict verdict,
      List<Boolean> stubs,
      boolean isRestored,
      @Nullable EventId edit,
      long editMillis,
      @Nullable EventId foldedEdit,
      @Nullable EventId redaction,
      boolean hidesRedactionReason,
      @Nullable StateKey slot,
      ClientEvent.@Nullable Subject subject,
      ClientEvent.@Nullable Levels levels,
      @Nullable Terms terms,
      @Nullable Verdict answered,
      @Nullable Key previous) {}

  private final Map<Key, JsonNode> copies = new ConcurrentHashMap<>();
  private final AtomicInteger keptBytes = new AtomicInteger();

  /**
   * As {@link EventJson#of(List, Session)}, but only the reader's own events can be looked into.
   */
  ArrayNode print(List<ClientEvent> lines, Session reader) {
    ArrayNode events = Json.array();
    for (ClientEvent line : lines) {
      events.add(isAlikeForAll(line, reader) ? copyOf(line, reader) : EventJson.of(line, reader));
    }
    return events;
  }

  private static boolean isAlikeForAll(ClientEvent line, Session reader) {
    return line.own() == null
        && line.thread() == null
        && !line.isSealed()
        && !(reader.drawsPolls() && line.poll() != null);
  }

  private JsonNode copyOf(ClientEvent line, Session reader) {
    if (keptBytes.get() > BYTES_KEPT) {
      keptBytes.set(0);
      copies.clear();
    }
    return copies.computeIfAbsent(
        keyOf(line),
        key -> {
          byte[] bytes = Json.bytes(EventJson.of(line, reader));
          keptBytes.addAndGet(bytes.length);
          return Json.written(bytes);
        });
  }

  /** A text can be erased, and come back, with no change of any verdict. */
  private static boolean isStub(@Nullable Placed placed) {
    return placed != null && placed.event().isStub();
  }

  private static Key keyOf(ClientEvent line) {
    Entry entry = line.entry();
    return new Key(
        line.id(),
        entry.verdict(),
        List.of(
            isStub(entry.placed()),
            isStub(entry.edit()),
            isStub(entry.foldedEdit()),
            isStub(entry.redaction())),
        line.isRestored(),
        entry.edit() == null ? null : entry.edit().id(),
        line.editMillis(),
        entry.foldedEdit() == null ? null : entry.foldedEdit().id(),
        entry.redaction() == null ? null : entry.redaction().id(),
        line.hidesRedactionReason(),
        line.slot(),
        line.subject(),
        line.levels(),
        line.terms(),
        line.answered(),
        line.previous() == null ? null : keyOf(line.previous()));
  }
}
