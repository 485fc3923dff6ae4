package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.Document;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.MediaId;
import harbor.matrix.view.Ids;
import harbor.node.media.BlobStore;
import harbor.node.media.Media;
import harbor.room.event.Attachment;
import harbor.room.event.BlobId;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Matrix's media API, and the same files still encrypted, for the app. See docs/client-api.md. */
final class MediaApi {
  /**
   * In a message's content: its sender uploads the file afterwards, so that the preview is quick.
   */
  private static final String UPLOAD_FOLLOWS = "chat.harbor.upload_follows";

  private static final String AUTHENTICATED = "/_matrix/client/v1/media";
  private static final int WAIT_MILLIS_MAX = 20_000;
  private static final long PROGRESS_MILLIS = 1_000;

  /** Whatever a file holds, no browser is to run it or to show it as a page. */
  private static final Map<String, String> HEADERS =
      Map.of(
          "Content-Disposition", "attachment",
          "Content-Security-Policy", "sandbox; default-src 'none'",
          "Cache-Control", "no-store",
          "Cross-Origin-Resource-Policy", "cross-origin",
          "Access-Control-Allow-Origin", "*");

  private final Media media;

  /**
   * Older clients download with no token. So many of their requests may be searched for at once.
   */
  private final Semaphore anonymousSearches = new Semaphore(16);

  MediaApi(Media media) {
    this.media = media;
  }

  void addTo(Api api) {
    Api.Endpoint config =
        exchange -> completedFuture(Json.object().put("m.upload.size", BlobId.FILE_BYTES_MAX));
    List<String> older = List.of("/_matrix/media/r0", "/_matrix/media/v3");
    api.addAt("GET", AUTHENTICATED + "/config", config);
    for (String prefix : older) {
      api.addAt("GET", prefix + "/config", config);
      api.addUpload("POST", prefix + "/upload", this::upload);
    }
    for (String path :
        List.of("/download/harbor/:id", "/download/harbor/:id/:name", "/thumbnail/harbor/:id")) {
      // Clients ask for thumbnails by themselves, and for a download when it is tapped.
      boolean isTap = path.startsWith("/download");
      api.addDocument(AUTHENTICATED + path, call -> download(call, isTap));
      for (String prefix : older)
        api.addOpenDocument(prefix + path, call -> downloadAnonymously(call, isTap));
    }
    api.addExtension("POST", "/files/quota", this::checkQuota);
    api.addUpload("PUT", Api.EXTENSIONS + "/files/:event", this::uploadBlob);
    api.addExtension("GET", "/files/:event", exchange -> completedFuture(deliveryOf(exchange)));
    api.addExtension("POST", "/blobs/:blob", this::fetchBlob);
    api.addDocument(Api.EXTENSIONS + "/blobs/:blob", this::downloadBlob);
  }

  /** Refuses a message whose file could not be kept. */
  static void requireRoomFor(Attachment file, @Nullable Media media, Exchange exchange) {
    if (media == null) throw MatrixError.unsupported("This node keeps no files.");
    if (exchange.call().body().flag(UPLOAD_FOLLOWS)) return;
    if (!media.store.has(file.blob()))
      throw MatrixError.invalid("That file is not on this node. Upload it again.");
    requireQuota(media, exchange, file.blob().size());
  }

  private static void requireQuota(Media media, Exchange exchange, int size) {
    try {
      media.store.requireQuota(exchange.session().user(), size);
    } catch (BlobStore.Full full) {
      throw refusal(full);
    }
  }

  private static RuntimeException refusal(Throwable failure) {
    return failure instanceof BlobStore.Full full
        ? new MatrixError(403, "M_RESOURCE_LIMIT_EXCEEDED", String.valueOf(full.getMessage()))
        : new CompletionException(failure);
  }

  private static BlobId refuse(Throwable failure) {
    throw refusal(failure);
  }

  private CompletableFuture<JsonNode> checkQuota(Exchange exchange) {
    requireQuota(media, exchange, exchange.call().body().number("size", 0));
    return completedFuture(Json.object());
  }

  private CompletableFuture<JsonNode> upload(Exchange exchange) {
    byte[] file = exchange.call().content();
    if (file.length > BlobId.FILE_BYTES_MAX) throw MatrixError.tooLarge("A file has 8 MB at most.");
    requireQuota(media, exchange, file.length + BlobId.TAG_BYTES);
    String key = MediaId.drawKey();
    return media
        .add(MediaId.encrypt(key, file), null)
        .exceptionally(MediaApi::refuse)
        .thenApply(blob -> Json.object().put("content_uri", new MediaId(blob, key).uri()));
  }

  private CompletableFuture<JsonNode> uploadBlob(Exchange exchange) {
    EventId id = Ids.parseEvent(exchange.call().path("event"));
    byte[] bytes = exchange.call().content();
    BlobId blob = bytes.length < BlobId.TAG_BYTES ? null : BlobId.of(bytes);
    return exchange
        .node()
        .ask(
            replica -> {
              Placed message = replica.history().placed(id);
              if (message == null || !id.author().equals(exchange.session().user()))
                throw Refusals.unknownEvent();
              if (blob == null || !blob.equals(BlobId.in(message.event())))
                throw MatrixError.invalid("That is not this message's file.");
              return id;
            })
        .thenCompose(message -> media.add(bytes, message).exceptionally(MediaApi::refuse))
        .thenApply(stored -> deliveryOf(exchange));
  }

  private JsonNode deliveryOf(Exchange exchange) {
    EventId id = Ids.parseEvent(exchange.call().path("event"));
    BlobStore.Pin pin = media.store.pinOf(id);
    return pin == null || !id.author().equals(exchange.session().user())
        ? Json.object()
        : Json.object().put("delivery", Ids.word(pin.delivery()));
  }

  private CompletableFuture<JsonNode> fetchBlob(Exchange exchange) {
    BlobId blob = MediaId.parseBlob(exchange.call().path("blob"));
    boolean overBluetooth = exchange.call().body().flag("bluetooth");
    return media
        .want(blob, overBluetooth, PROGRESS_MILLIS)
        .thenApply(received -> Json.object().put("received", received));
  }

  private CompletableFuture<Document> downloadBlob(Call call) {
    return read(MediaId.parseBlob(call.path("blob"))).thenApply(MediaApi::document);
  }

  private CompletableFuture<Document> downloadAnonymously(Call call, boolean isTap) {
    if (media.store.has(MediaId.parse(call.path("id")).blob())) return download(call, isTap);
    if (!anonymousSearches.tryAcquire()) throw MatrixError.tooMany(WAIT_MILLIS_MAX);
    return await(call, isTap, WAIT_MILLIS_MAX)
        .whenComplete((file, failure) -> anonymousSearches.release());
  }

  private CompletableFuture<Document> download(Call call, boolean isTap) {
    return await(call, isTap, call.count("timeout_ms", WAIT_MILLIS_MAX, WAIT_MILLIS_MAX));
  }

  private CompletableFuture<Document> await(Call call, boolean isTap, long waitMillis) {
    MediaId id = MediaId.parse(call.path("id"));
    return media
        .want(id.blob(), isTap, waitMillis)
        .thenCompose(
            received -> {
              if (received == id.blob().size()) return read(id.blob());
              throw new MatrixError(504, "M_NOT_YET_UPLOADED", "That file has not come here yet.");
            })
        .thenApplyAsync(bytes -> document(id.decrypt(bytes)), call.loop());
  }

  private CompletableFuture<byte[]> read(BlobId blob) {
    return media
        .read(blob)
        .thenApply(
            bytes -> bytes.orElseThrow(() -> MatrixError.notFound("That file is not here.")));
  }

  private static Document document(byte[] bytes) {
    return new Document("application/octet-stream", bytes, false, HEADERS);
  }
}
