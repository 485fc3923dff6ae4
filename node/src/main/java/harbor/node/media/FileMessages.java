package harbor.node.media;

import harbor.room.event.BlobId;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Which messages name which blobs. A stub no longer says, and no index of the store says which. */
final class FileMessages {
  /** More than a quota can hold. Beyond that, an author's oldest are forgotten. */
  private static final int PER_AUTHOR_MAX = 2 * Quotas.FILES_MAX;

  private final Map<UserId, Map<EventId, BlobId>> byAuthor = new HashMap<>();
  private final Map<BlobId, List<EventId>> byBlob = new HashMap<>();
  private final Consumer<EventId> onRemoved;

  FileMessages(Consumer<EventId> onRemoved) {
    this.onRemoved = onRemoved;
  }

  void add(EventId message, BlobId blob) {
    Map<EventId, BlobId> own =
        byAuthor.computeIfAbsent(message.author(), author -> new LinkedHashMap<>());
    if (own.put(message, blob) != null) return;
    byBlob.computeIfAbsent(blob, same -> new ArrayList<>(1)).add(message);
    if (own.size() > PER_AUTHOR_MAX) remove(own.keySet().iterator().next());
  }

  void remove(EventId message) {
    Map<EventId, BlobId> own = byAuthor.get(message.author());
    BlobId blob = own == null ? null : own.remove(message);
    List<EventId> messages = byBlob.get(blob);
    if (messages != null && messages.remove(message) && messages.isEmpty()) byBlob.remove(blob);
    onRemoved.accept(message);
  }

  @Nullable BlobId blobOf(EventId message) {
    return byAuthor.getOrDefault(message.author(), Map.of()).get(message);
  }

  List<EventId> naming(BlobId blob) {
    return new ArrayList<>(byBlob.getOrDefault(blob, List.of()));
  }
}
