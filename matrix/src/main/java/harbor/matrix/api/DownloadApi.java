package harbor.matrix.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.Document;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.MediaId;
import harbor.matrix.json.MediaTypes;
import harbor.node.media.Media;
import harbor.room.event.BlobId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Gives files to clients: decrypted by Matrix's API, and as they are to the app. Each is checked
 * once for all who wait for it, and then goes from the disk a slice at a time.
 */
final class DownloadApi {
  private static final int WAIT_MILLIS_MAX = 20_000;
  private static final long PROGRESS_MILLIS = 1_000;

  /** Older clients download with no token. So many files may be sought or checked for them. */
  private static final int ANONYMOUS_FILES_MAX = 16;

  private static final String ANONYMOUS = "";

  /** Whatever a file holds, no browser is to run it or to show it as a page. */
  private static final Map<String, String> HEADERS =
      Map.of(
          "Content-Security-Policy", "sandbox; default-src 'none'",
          "Cross-Origin-Resource-Policy", "cross-origin",
          "Access-Control-Allow-Origin", "*");

  /** Clients ask for thumbnails by themselves, and for a download when it is tapped. */
  private record Endpoint(String path, boolean isTap, boolean isNamed) {}

  private final Media media;
  private final SingleFlight<BlobId, String> blobChecks = new SingleFlight<>(Integer.MAX_VALUE);
  private final SingleFlight<MediaId, String> fileChecks = new SingleFlight<>(Integer.MAX_VALUE);
  private final SingleFlight<MediaId, String> anonymousChecks =
      new SingleFlight<>(4 * ANONYMOUS_FILES_MAX);
  private final SingleFlight<List<Object>, Integer> anonymousSearches =
      new SingleFlight<>(ANONYMOUS_FILES_MAX);

  DownloadApi(Media media) {
    this.media = media;
  }

  void addTo(Api api) {
    for (Endpoint each :
        List.of(
            new Endpoint("/download/harbor/:id", true, false),
            new Endpoint("/download/harbor/:id/:name", true, true),
            new Endpoint("/thumbnail/harbor/:id", false, false))) {
      api.addDownload(
          MediaApi.AUTHENTICATED + each.path(),
          exchange -> download(exchange.call(), each, readerOf(exchange)));
      for (String prefix : MediaApi.OLDER)
        api.addOpenDocument(prefix + each.path(), call -> download(call, each, ANONYMOUS));
    }
    api.addExtension("POST", "/blobs/:blob", this::fetchBlob);
    api.addDownload(Api.EXTENSIONS + "/blobs/:blob", this::downloadBlob);
  }

  private static String readerOf(Exchange exchange) {
    return exchange.session().user().toString();
  }

  private CompletableFuture<JsonNode> fetchBlob(Exchange exchange) {
    BlobId blob = MediaId.parseBlob(exchange.call().path("blob"));
    boolean overBluetooth = exchange.call().body().flag("bluetooth");
    return MediaApi.refusedIfFull(
            media.want(blob, readerOf(exchange), overBluetooth, PROGRESS_MILLIS))
        .thenCompose(received -> progressOf(blob, received));
  }

  private CompletableFuture<JsonNode> progressOf(BlobId blob, int received) {
    ObjectNode json = Json.object().put("received", received);
    return received == blob.size()
        ? CompletableFuture.completedFuture(json)
        : media.comesOverBluetooth(blob).thenApply(is -> is ? json.put("bluetooth", true) : json);
  }

  private CompletableFuture<Document> downloadBlob(Exchange exchange) {
    BlobId blob = MediaId.parseBlob(exchange.call().path("blob"));
    return blobChecks
        .run(blob, () -> typeOf(blob, bytes -> MediaTypes.UNKNOWN, DownloadApi::notHere))
        .thenApply(type -> Document.of(type, slices(blob, blob.size(), same -> same), HEADERS));
  }

  private CompletableFuture<Document> download(Call call, Endpoint endpoint, String reader) {
    MediaId id = MediaId.parse(call.path("id"));
    BlobId blob = id.blob();
    boolean isAnonymous = reader.equals(ANONYMOUS);
    int waitMillis = call.count("timeout_ms", WAIT_MILLIS_MAX, WAIT_MILLIS_MAX);
    Map<String, String> headers = new HashMap<>(HEADERS);
    if (endpoint.isNamed()) headers.put("Content-Disposition", attachmentNamed(call.path("name")));
    return media
        .standingOf(blob, waitMillis)
        .thenAcceptAsync(standing -> requireInUse(standing, isAnonymous), call.loop())
        .thenCompose(inUse -> fetch(blob, reader, endpoint.isTap(), waitMillis))
        .thenCompose(
            received -> {
              if (received < blob.size()) throw notHereYet();
              return (isAnonymous ? anonymousChecks : fileChecks)
                  .run(
                      id,
                      () ->
                          typeOf(
                              blob,
                              bytes -> MediaTypes.sniff(id.decrypt(bytes)),
                              DownloadApi::notHereYet));
            })
        .thenApply(
            type ->
                Document.of(
                    type, slices(blob, blob.size() - BlobId.TAG_BYTES, id.decrypter()), headers));
  }

  private static void requireInUse(Media.Standing standing, boolean isAnonymous) {
    if (standing == Media.Standing.REMOVED) throw MatrixError.notFound("That file is deleted.");
    if (standing == Media.Standing.IN_DOUBT || (standing == Media.Standing.UNKNOWN && isAnonymous))
      throw notHereYet();
  }

  private CompletableFuture<Integer> fetch(
      BlobId blob, String reader, boolean isTap, long waitMillis) {
    CompletableFuture<Integer> received =
        reader.equals(ANONYMOUS) && !media.store.has(blob)
            ? anonymousSearches.run(
                List.of(blob, isTap), () -> media.want(blob, reader, isTap, WAIT_MILLIS_MAX))
            : media.want(blob, reader, isTap, waitMillis);
    return MediaApi.refusedIfFull(received);
  }

  private static MatrixError notHereYet() {
    return new MatrixError(504, "M_NOT_YET_UPLOADED", "That file has not come here yet.");
  }

  private static MatrixError notHere() {
    return MatrixError.notFound("That file is not here.");
  }

  private CompletableFuture<String> typeOf(
      BlobId blob, Function<byte[], String> type, Supplier<MatrixError> ifLacking) {
    return media.inspect(blob, type).thenApply(found -> found.orElseThrow(ifLacking));
  }

  private Document.Slices slices(BlobId blob, int length, UnaryOperator<byte[]> decoder) {
    return new Document.Slices(
        length, (from, count) -> media.read(blob, from, count).thenApply(decoder));
  }

  /** As in RFC 6266. */
  private static String attachmentNamed(String name) {
    if (name.matches("[-\\w. ]+")) return "attachment; filename=\"" + name + "\"";
    StringBuilder header = new StringBuilder("attachment; filename*=utf-8''");
    for (byte each : name.getBytes(UTF_8)) {
      boolean isPlain = each > 0 && (Character.isLetterOrDigit(each) || each == '.');
      header.append(isPlain ? String.valueOf((char) each) : String.format("%%%02X", each));
    }
    return header.toString();
  }
}
