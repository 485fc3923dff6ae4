package harbor.matrix.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the handler for a method and a path. Filled in before the server starts. */
public final class Routes {
  /** Fails, at once or later, with a {@link MatrixError}. */
  public interface Handler {
    CompletableFuture<JsonNode> handle(Call call);
  }

  /** Fails as a {@link Handler} does. */
  public interface DocumentHandler {
    CompletableFuture<Document> handle(Call call);
  }

  /** Fails as a {@link Handler} does, or else gives what is to write the response's body. */
  public interface StreamHandler {
    CompletableFuture<ResponseStream.Source> handle(Call call);
  }

  /** An answer that is still to be put into bytes, on the connection's thread. */
  interface Answer {
    FullHttpResponse respond(HttpHeaders asked);
  }

  interface Answerer {
    CompletableFuture<Answer> answer(Call call);
  }

  record Match(Answerer handler, Map<String, String> variables) {}

  private record Route(String method, List<String> pattern, Answerer handler) {
    @Nullable Map<String, String> variablesIn(List<String> path) {
      if (path.size() != pattern.size()) return null;
      for (int i = path.size() - 1; i >= 0; i--)
        if (!pattern.get(i).startsWith(":") && !pattern.get(i).equals(path.get(i))) return null;
      Map<String, String> variables = new HashMap<>();
      for (int i = 0; i < path.size(); i++)
        if (pattern.get(i).startsWith(":")) variables.put(pattern.get(i).substring(1), path.get(i));
      return variables;
    }
  }

  private final List<Route> routes = new ArrayList<>();
  private BooleanSupplier mayAnswer = () -> true;
  private @Nullable Supplier<MatrixError> refusal;
  private Consumer<String> gate = path -> {};
  private @Nullable String serviceWorker;
  private Supplier<JsonNode> host = Json::object;

  /** Once this is false, a connection is closed instead of being answered, even in a long poll. */
  public void answerOnlyWhile(BooleanSupplier mayAnswer) {
    this.mayAnswer = mayAnswer;
  }

  boolean mayAnswer() {
    return mayAnswer.getAsBoolean();
  }

  /** Sees the path of every request first, and may throw a {@link MatrixError}. */
  public void guardWith(Consumer<String> gate) {
    this.gate = gate;
  }

  /** For what matches no route, instead of saying that it is not supported. */
  public void refuseOthersWith(Supplier<MatrixError> refusal) {
    this.refusal = refusal;
  }

  /**
   * What a browser gets when it renews a service worker, from whatever address. It would keep a
   * worker for good that a thief had installed from an address which no longer answers.
   */
  public void renewServiceWorkersFrom(String path) {
    serviceWorker = path;
  }

  String serviceWorkerOr(String path) {
    return serviceWorker != null ? serviceWorker : path;
  }

  /** In the pattern, a part such as {@code :room} matches anything. */
  public void add(String method, String pattern, Handler handler) {
    int compressedFrom =
        pattern.endsWith("/sync")
            ? Responses.SYNC_COMPRESSED_FROM_BYTES
            : Responses.COMPRESSED_FROM_BYTES;
    Answerer answerer =
        call ->
            handler
                .handle(call)
                .thenApply(json -> asked -> Responses.of(json, asked, compressedFrom));
    routes.add(new Route(method, parts(pattern), answerer));
  }

  public void addDocument(String pattern, DocumentHandler handler) {
    Answerer answerer =
        call -> handler.handle(call).thenApply(document -> asked -> Responses.of(document, asked));
    routes.add(new Route("GET", parts(pattern), answerer));
  }

  public void addStream(String pattern, StreamHandler handler) {
    Answerer answerer =
        call ->
            handler
                .handle(call)
                .thenApply(
                    source -> asked -> new StreamedResponse(source, Responses.takesGzip(asked)));
    routes.add(new Route("GET", parts(pattern), answerer));
  }

  /** What a host says of itself on every stream. It must not wait for the node, which may hang. */
  public void describeHostWith(Supplier<JsonNode> description) {
    host = description;
  }

  public JsonNode describeHost() {
    return host.get();
  }

  /** For a file of megabytes, which is never changed afterwards. */
  public void addDownload(String path, String contentType, byte[] file) {
    Answer answer = asked -> new Download(contentType, file);
    routes.add(new Route("GET", parts(path), call -> CompletableFuture.completedFuture(answer)));
  }

  Match match(String method, String rawPath) {
    List<String> path = parts(rawPath);
    gate.accept(String.join("/", path));
    boolean pathKnown = false;
    for (Route route : routes) {
      Map<String, String> variables = route.variablesIn(path);
      if (variables == null) continue;
      if (route.method().equals(method)) return new Match(route.handler(), variables);
      pathKnown = true;
    }
    if (refusal != null) throw refusal.get();
    throw new MatrixError(pathKnown ? 405 : 404, "M_UNRECOGNIZED", "Harbor does not support this.");
  }

  private static List<String> parts(String rawPath) {
    List<String> parts = new ArrayList<>();
    for (String part : rawPath.split("/", 0)) parts.add(decode(part));
    return parts;
  }

  /** Strictly, or two transaction ids that differ only in bytes that are not UTF-8 would be one. */
  private static String decode(String part) {
    byte[] bytes = new QueryStringDecoder(part, ISO_8859_1).path().getBytes(ISO_8859_1);
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw MatrixError.invalid("The path is not UTF-8.");
    }
  }
}
