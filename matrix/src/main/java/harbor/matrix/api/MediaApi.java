package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.MediaId;
import harbor.matrix.view.Ids;
import harbor.node.media.BlobStore;
import harbor.node.media.BlobStore.Reservation;
import harbor.node.media.Media;
import harbor.node.store.Delivery;
import harbor.room.event.BlobId;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes files from clients: by Matrix's media API, or encrypted from the app. */
final class MediaApi {
  /**
   * In a message's content: its sender uploads the file afterwards, so that the preview is quick.
   */
  private static final String UPLOAD_FOLLOWS = "chat.harbor.upload_follows";

  static final String AUTHENTICATED = "/_matrix/client/v1/media";
  static final List<String> OLDER = List.of("/_matrix/media/r0", "/_matrix/media/v3");

  private final Media media;

  MediaApi(Media media) {
    this.media = media;
  }

  void addTo(Api api) {
    Api.Endpoint config =
        exchange -> completedFuture(Json.object().put("m.upload.size", BlobId.FILE_BYTES_MAX));
    api.addAt("GET", AUTHENTICATED + "/config", config);
    for (String prefix : OLDER) {
      api.addAt("GET", prefix + "/config", config);
      api.addUpload("POST", prefix + "/upload", this::upload);
    }
    api.addExtension("POST", "/files/quota", this::checkQuota);
    api.addUpload("PUT", Api.EXTENSIONS + "/files/:event", this::uploadBlob);
    api.addExtension("GET", "/files/:event", exchange -> completedFuture(deliveryOf(exchange)));
    new DownloadApi(media).addTo(api);
  }

  /**
   * Sends a message only with room reserved for its file, and confirms it once that is pinned.
   *
   * @param submit gives the earlier event if the transaction is a repeat
   */
  static CompletableFuture<RoomEvent> sendWith(
      BlobId blob,
      @Nullable Media media,
      Exchange exchange,
      String transaction,
      Supplier<CompletableFuture<RoomEvent>> submit) {
    if (media == null) throw MatrixError.unsupported("This node keeps no files.");
    boolean uploadFollows = exchange.call().body().flag(UPLOAD_FOLLOWS);
    Reservation room = new Reservation(exchange.session().user(), blob, transaction);
    MatrixError refusal;
    try {
      if (media.store.reserve(room))
        return completedFuture(submit)
            .thenCompose(Supplier::get)
            .thenCompose(media::sent)
            .whenComplete((event, failure) -> media.store.release(room));
      if (uploadFollows) return submit.get();
      refusal = MatrixError.invalid("That file is not on this node. Upload it again.");
    } catch (BlobStore.Full full) {
      refusal = refusalOf(full);
    }
    return unlessRepeat(refusal, exchange, transaction).thenCompose(repeat -> submit.get());
  }

  private static CompletableFuture<String> unlessRepeat(
      MatrixError refusal, Exchange exchange, String transaction) {
    return exchange
        .node()
        .ask(
            replica -> {
              if (!replica.hasConfirmed(transaction)) throw refusal;
              return transaction;
            });
  }

  private static MatrixError refusalOf(BlobStore.Full full) {
    return new MatrixError(403, "M_RESOURCE_LIMIT_EXCEEDED", String.valueOf(full.getMessage()));
  }

  static <T> CompletableFuture<T> refusedIfFull(CompletableFuture<T> work) {
    return work.exceptionally(
        failure -> {
          throw failure instanceof BlobStore.Full full
              ? refusalOf(full)
              : new CompletionException(failure);
        });
  }

  private CompletableFuture<JsonNode> checkQuota(Exchange exchange) {
    try {
      media.store.requireRoom(exchange.session().user(), exchange.call().body().number("size", 0));
    } catch (BlobStore.Full full) {
      throw refusalOf(full);
    }
    return completedFuture(Json.object());
  }

  private CompletableFuture<JsonNode> upload(Exchange exchange) {
    byte[] file = exchange.call().content();
    if (file.length > BlobId.FILE_BYTES_MAX) throw MatrixError.tooLarge("A file has 8 MB at most.");
    String key = MediaId.drawKey();
    return refusedIfFull(media.upload(MediaId.encrypt(key, file), exchange.session().user()))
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
        .thenCompose(message -> refusedIfFull(media.add(bytes, message)))
        .thenApply(stored -> deliveryOf(exchange));
  }

  private JsonNode deliveryOf(Exchange exchange) {
    EventId id = Ids.parseEvent(exchange.call().path("event"));
    Delivery delivery = media.deliveryOf(id);
    return delivery == null || !id.author().equals(exchange.session().user())
        ? Json.object()
        : Json.object().put("delivery", Ids.word(delivery));
  }
}
