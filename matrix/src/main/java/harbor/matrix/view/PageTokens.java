package harbor.matrix.view;

import harbor.matrix.http.MatrixError;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import java.math.BigInteger;
import java.util.regex.Pattern;

/** Places in a room's order, as text. They mean the same on every node, for ever. */
public final class PageTokens {
  /** After every event. */
  public static final OrderKey END = new OrderKey(Long.MAX_VALUE, EventId.VENUE);

  /** Before every event. */
  public static final OrderKey START = new OrderKey(0, EventId.VENUE);

  private static final int TIME_DIGITS = 16;
  private static final int DIGITS = TIME_DIGITS + 2 * EventId.BYTES;
  private static final Pattern TOKEN = Pattern.compile("[te][0-7][0-9a-f]{" + (DIGITS - 1) + "}");

  private PageTokens() {}

  /** These sort as the keys do. */
  public static String orderKey(OrderKey key) {
    return padded(Long.toHexString(key.time()), TIME_DIGITS) + key.id();
  }

  /** The place just after a key, as a key that no event has. */
  public static OrderKey after(OrderKey key) {
    return parseToken(tokenAfter(key));
  }

  public static OrderKey before(OrderKey key) {
    return parseToken(tokenBefore(key));
  }

  /** The token of a place, which must be no event's key. */
  public static String tokenOf(OrderKey place) {
    return "t" + orderKey(place);
  }

  /** The same place, from which a forward reading that finds nothing more is over. */
  public static String lastTokenOf(OrderKey place) {
    return "e" + orderKey(place);
  }

  public static boolean isLast(String token) {
    return token.startsWith("e");
  }

  public static String tokenBefore(OrderKey key) {
    return tokenBeside(key, -1);
  }

  public static String tokenAfter(OrderKey key) {
    return tokenBeside(key, 1);
  }

  /** No event has the key next to another's, so a token lies between events from either side. */
  private static String tokenBeside(OrderKey key, int step) {
    BigInteger beside = new BigInteger(orderKey(key), 16).add(BigInteger.valueOf(step));
    return "t" + padded(beside.toString(16), DIGITS);
  }

  public static OrderKey parseToken(String token) {
    if (!TOKEN.matcher(token).matches())
      throw MatrixError.invalid("That is not a place in a room.");
    int split = 1 + TIME_DIGITS;
    return new OrderKey(
        Long.parseLong(token.substring(1, split), 16), EventId.parse(token.substring(split)));
  }

  private static String padded(String hex, int digits) {
    StringBuilder text = new StringBuilder(digits);
    for (int i = hex.length(); i < digits; i++) text.append('0');
    return text.append(hex).toString();
  }
}
