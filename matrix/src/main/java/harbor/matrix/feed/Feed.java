package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The latest news, numbered. A sync token is a position here, with a random name for this run of
 * the node, so that a token from before a restart is never taken for one of ours. The rest of a
 * {@link SyncToken} may follow it.
 */
final class Feed {
  private static final Pattern TOKEN =
      Pattern.compile("s([0-9a-f]{1,16})_([0-9]{1,18})([-.][-.0-9a-z]*)?");

  private record Numbered(long position, FeedItem news) {}

  private final String boot = Long.toHexString(new SecureRandom().nextLong());
  private final int capacity;
  private final Deque<Numbered> kept = new ArrayDeque<>();
  private final Map<Object, Deque<Numbered>> byTopic = new HashMap<>();
  private long wholeFrom;
  private long end;

  Feed(int capacity) {
    this.capacity = capacity;
  }

  void add(FeedItem news) {
    Numbered latest = new Numbered(mark(), news);
    kept.addLast(latest);
    byTopic.computeIfAbsent(news.topic(), topic -> new ArrayDeque<>(2)).addLast(latest);
    if (kept.size() <= capacity) return;
    Numbered dropped = kept.removeFirst();
    wholeFrom = dropped.position() + 1;
    Deque<Numbered> ofTopic = requireNonNull(byTopic.get(dropped.news().topic()));
    ofTopic.removeFirst();
    if (ofTopic.isEmpty()) byTopic.remove(dropped.news().topic());
  }

  /** Gives a position to a change that is kept outside the feed, and so pushes no news out. */
  long mark() {
    return end++;
  }

  static boolean isToken(String text) {
    return TOKEN.matcher(text).matches();
  }

  /** Stands for all the news so far. */
  String token() {
    return tokenAt(end);
  }

  String tokenAt(long position) {
    return "s" + boot + "_" + position;
  }

  long end() {
    return end;
  }

  /** Whether all the news since the position is still here. */
  boolean reaches(long position) {
    return wholeFrom <= position && position <= end;
  }

  /** Null unless all the news since the token is still here. */
  @Nullable Long positionOf(@Nullable String token) {
    Matcher parts = TOKEN.matcher(token == null ? "" : token);
    if (!parts.matches() || !parts.group(1).equals(boot)) return null;
    long position = Long.parseLong(parts.group(2));
    return reaches(position) ? position : null;
  }

  List<FeedItem> from(long position) {
    return from(position, kept);
  }

  /** Costs only as much as there is news of that {@linkplain FeedItem#topic topic}. */
  List<FeedItem> about(Object topic, long position) {
    Deque<Numbered> ofTopic = byTopic.get(topic);
    return ofTopic == null ? List.of() : from(position, ofTopic);
  }

  private static List<FeedItem> from(long position, Deque<Numbered> items) {
    List<FeedItem> news = new ArrayList<>();
    for (Iterator<Numbered> latest = items.descendingIterator(); latest.hasNext(); ) {
      Numbered each = latest.next();
      if (each.position() < position) break;
      news.add(each.news());
    }
    Collections.reverse(news);
    return news;
  }
}
