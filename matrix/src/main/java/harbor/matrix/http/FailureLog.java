package harbor.matrix.http;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Says why a request got no proper answer. A stranger may be able to cause that at will, so each
 * reason is given once a minute at most. Any thread may call it.
 */
final class FailureLog {
  private static final long GAP_MILLIS = 60_000;
  private static final int FRAMES_MAX = 20;

  private final Consumer<String> log;
  private final LongSupplier steadyMillis;
  private final Map<String, Long> saidAtMillis = new HashMap<>();

  FailureLog(Consumer<String> log, LongSupplier steadyMillis) {
    this.log = log;
    this.steadyMillis = steadyMillis;
  }

  /** The reason must be a constant. */
  void note(String reason) {
    if (isDue(reason)) log.accept(reason);
  }

  /** The failure's message is left out, since it may quote a token or what a user wrote. */
  void note(String reason, Throwable failure) {
    String line = reason + ": " + failure.getClass().getName();
    if (!isDue(line)) return;
    StringBuilder text = new StringBuilder(line);
    Arrays.stream(failure.getStackTrace())
        .limit(FRAMES_MAX)
        .forEach(frame -> text.append("\n\tat ").append(frame));
    log.accept(text.toString());
  }

  private synchronized boolean isDue(String line) {
    long nowMillis = steadyMillis.getAsLong();
    Long lastMillis = saidAtMillis.get(line);
    if (lastMillis != null && nowMillis - lastMillis < GAP_MILLIS) return false;
    saidAtMillis.put(line, nowMillis);
    return true;
  }
}
