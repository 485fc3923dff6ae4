package harbor.matrix.http;

import static java.util.Objects.requireNonNull;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * One request, matched to its route.
 *
 * @param variables the parts of the path that the route names
 * @param loop the connection's thread, where JSON is to be built
 * @param hungUp completes if the client goes away before it is answered
 */
public record Call(
    InetAddress peer,
    @Nullable String authorization,
    String userAgent,
    Map<String, String> variables,
    Map<String, List<String>> query,
    byte[] content,
    ScheduledExecutorService loop,
    CompletableFuture<@Nullable Void> hungUp) {
  private static final String BEARER = "Bearer ";

  public String path(String variable) {
    return variables.getOrDefault(variable, "");
  }

  /** An empty value counts as absent. */
  public @Nullable String query(String name) {
    List<String> values = query.get(name);
    return values == null || values.get(0).isEmpty() ? null : values.get(0);
  }

  /** One of some words from the query; the first if it is absent. */
  public String choice(String name, String... words) {
    String value = query(name);
    if (value == null) return words[0];
    if (!List.of(words).contains(value))
      throw MatrixError.invalid(name + " must be one of " + List.of(words) + ".");
    return value;
  }

  /** A whole number from the query, lowered to {@code max}. */
  public int count(String name, int otherwise, int max) {
    String value = query(name);
    if (value == null) return otherwise;
    if (!value.matches("[0-9]{1,18}")) throw MatrixError.invalid(name + " must be a number.");
    return (int) Math.min(Long.parseLong(value), max);
  }

  /** Real clients leave out a body that would be empty. */
  public Fields body() {
    return content.length == 0 ? Fields.none() : Json.parse(content);
  }

  public @Nullable String accessToken() {
    boolean bearer =
        authorization != null && authorization.regionMatches(true, 0, BEARER, 0, BEARER.length());
    return bearer
        ? requireNonNull(authorization).substring(BEARER.length())
        : query("access_token");
  }

  /** Holds nothing that the client sent, since that has the token in it. */
  @Override
  public String toString() {
    return "call from " + peer;
  }
}
