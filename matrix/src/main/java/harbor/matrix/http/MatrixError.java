package harbor.matrix.http;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** A request's failure, as the client is to hear of it. */
public final class MatrixError extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final transient ObjectNode json;

  public MatrixError(int status, String code, String message) {
    // Strangers can cause these at will, so they carry no costly stack trace.
    super(message, null, false, false);
    this.status = status;
    this.json = Json.object().put("errcode", code).put("error", message);
  }

  public static MatrixError badJson(String message) {
    return new MatrixError(400, "M_BAD_JSON", message);
  }

  public static MatrixError invalid(String message) {
    return new MatrixError(400, "M_INVALID_PARAM", message);
  }

  /** Good Matrix, which Harbor has no way to express. */
  public static MatrixError unsupported(String message) {
    return new MatrixError(400, "M_UNRECOGNIZED", message);
  }

  public static MatrixError forbidden(String message) {
    return new MatrixError(403, "M_FORBIDDEN", message);
  }

  public static MatrixError notFound(String message) {
    return new MatrixError(404, "M_NOT_FOUND", message);
  }

  public static MatrixError tooMany(long retryMillis) {
    return new MatrixError(429, "M_LIMIT_EXCEEDED", "Too many requests.").retryAfter(retryMillis);
  }

  public static MatrixError tooLarge(String message) {
    return new MatrixError(413, "M_TOO_LARGE", message);
  }

  public static MatrixError overloaded() {
    return new MatrixError(503, "CHAT.HARBOR_OVERLOADED", "This node is too busy. Try again.");
  }

  public MatrixError with(String key, String value) {
    json.put(key, value);
    return this;
  }

  public MatrixError with(ObjectNode fields) {
    json.setAll(fields);
    return this;
  }

  public MatrixError retryAfter(long millis) {
    json.put("retry_after_ms", millis);
    return this;
  }

  public int status() {
    return status;
  }

  ObjectNode json() {
    return json;
  }
}
