package harbor.lab.bench.clients;

import static harbor.lab.bench.clients.Guest.HARBOR;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.lab.bench.clients.AppPage.Request;
import java.net.URLEncoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How much of one room an {@link AppPage} has loaded, and what it asks for next. */
final class PageRoom {
  private static final int UNREAD_SHOWN_MAX = 99;
  private static final int PAGE = 250;
  private static final int LOADED_MAX = 4_000;
  private static final int MESSAGES_ON_A_SCREEN = 16;
  private static final String LAZY = URLEncoder.encode("{\"lazy_load_members\":true}", UTF_8);

  record Need(Request request, Consumer<JsonNode> taker) {}

  final String id;
  final PageMarks marks = new PageMarks();
  private final String user;
  private final Set<String> mentions = new HashSet<>(0);

  /** The last messages after her marker. */
  private final Deque<String> screen = new ArrayDeque<>(0);

  /** Whether there may be others between her marker and those. */
  private boolean hasMoreThanAScreen;

  private boolean hasFoundLate;
  private boolean seeksFirstUnread;
  private int members;
  private Loaded loaded = new Loaded("");

  /** The host has been asked for the mentions up to here. */
  private String soughtUpTo = "";

  /** What it has since the last limited timeline. An answer to an earlier one changes nothing. */
  private static final class Loaded {
    String from;
    int events;
    int messages;
    int unread;

    /** The place of the message before those whose names read marks keep. */
    String windowFrom = "";

    /** The first message that may have come late. Null until the host has been asked for names. */
    @Nullable String lateFrom;

    /** Where the search for mentions goes on. Null before it, and empty after it. */
    @Nullable String seekFrom;

    Loaded(String from) {
      this.from = from;
    }

    boolean covers(String order) {
      return from.compareTo(order) <= 0;
    }
  }

  PageRoom(String id, String user) {
    this.id = id;
    this.user = user;
  }

  /** As JavaScript's {@code encodeURIComponent} writes it. */
  static String inPath(String id) {
    return URLEncoder.encode(id, UTF_8).replace("%21", "!");
  }

  int members() {
    return members;
  }

  int mentions() {
    return mentions.size();
  }

  /** Takes its part of a sync, and returns whether that was limited. */
  boolean take(JsonNode part) {
    members = part.path("summary").path("m.joined_member_count").asInt(members);
    JsonNode timeline = part.path("timeline");
    boolean isLimited = timeline.path("limited").asBoolean();
    if (isLimited) {
      loaded = new Loaded(keyAt(timeline.path("prev_batch")));
      screen.clear();
      hasMoreThanAScreen = !marks.upTo().isEmpty() && !loaded.covers(marks.upTo());
    }

    JsonNode events = timeline.path("events");
    if (isLimited) for (int i = events.size() - 1; i >= 0; i--) count(events.get(i), loaded);
    for (JsonNode event : events) {
      if (!isMessage(event)) continue;
      String order = orderOf(event);
      if (order.compareTo(marks.upTo()) > 0) screen.add(order);
      else if (!isLimited && !isOwn(event)) hasFoundLate |= marks.noteIfLate(order);
      if (screen.size() <= MESSAGES_ON_A_SCREEN) continue;
      screen.remove();
      hasMoreThanAScreen = true;
    }
    return isLimited;
  }

  /** From the newest to the oldest. */
  private void count(JsonNode event, Loaded into) {
    into.events++;
    if (!isMessage(event)) return;
    String order = orderOf(event);
    if (into.messages++ <= PageMarks.REMEMBERED_MAX) into.windowFrom = order;
    if (isOwn(event) || order.compareTo(marks.readThrough()) <= 0) return;
    into.unread++;
    noteIfMention(event);
  }

  private void noteIfMention(JsonNode event) {
    for (JsonNode listed : event.path("content").path("m.mentions").path("user_ids"))
      if (listed.asText().equals(user)) mentions.add(event.path("event_id").asText());
  }

  /** A room that is opened loads one more page, in case that has the first unread message. */
  void noteOpened() {
    seeksFirstUnread = !loaded.covers(marks.upTo());
  }

  /** Returns whether her marks have changed. */
  boolean mark(boolean isShown) {
    boolean hasChanged = hasFoundLate;
    hasFoundLate = false;
    if (!isShown) return hasChanged;
    if (hasChanged) marks.sawTheLate();
    screen.removeIf(order -> order.compareTo(marks.upTo()) <= 0);
    if (screen.isEmpty()) return hasChanged;

    if (hasMoreThanAScreen) marks.skipTo(screen.element(), loaded.windowFrom);
    screen.forEach(marks::saw);
    screen.clear();
    hasMoreThanAScreen = false;
    return true;
  }

  /** Who has read nothing of a room has joined it within what a sync brings. */
  @Nullable Need neededHistory(AppPage.Browser browser) {
    Loaded now = loaded;
    if (!marks.wereFetched() || now.covers("") || now.events >= LOADED_MAX) return null;
    if (now.lateFrom == null && lacksBehindMarker(marks.since()))
      return new Need(
          Request.get("names", HARBOR + path("names") + marks.windowQuery()),
          answer -> now.lateFrom = marks.firstUnseenOf(answer.path("names")));

    boolean lacksLate =
        now.lateFrom != null && lacksBehindMarker(PageMarks.later(now.lateFrom, marks.since()));
    boolean lacksUnread = !now.covers(marks.readThrough()) && now.unread <= UNREAD_SHOWN_MAX;
    if (!lacksLate && !lacksUnread && !seeksFirstUnread) return null;
    String query = "?dir=b&limit=%d&from=t%s&filter=%s&chat.harbor.gap=stop";
    return new Need(
        Request.get("history", "/v3" + path("messages") + query.formatted(PAGE, now.from, LAZY)),
        page -> {
          seeksFirstUnread = false;
          page.path("chunk").forEach(event -> count(event, now));
          now.from = keyAt(page.path("end"));
          browser.loaded(id, page.path("chunk"));
        });
  }

  private boolean lacksBehindMarker(String order) {
    return order.compareTo(marks.upTo()) < 0 && !loaded.covers(order);
  }

  @Nullable Need neededMentions() {
    Loaded now = loaded;
    String after = PageMarks.later(soughtUpTo, marks.readThrough());
    if (!marks.wereFetched() || now.covers(after) || "".equals(now.seekFrom)) return null;
    String from = now.seekFrom == null ? now.from : now.seekFrom;
    return new Need(
        Request.get("mentions", HARBOR + path("mentions") + "?from=t" + from + "&to=t" + after),
        page -> {
          page.path("chunk").forEach(this::noteIfMention);
          now.seekFrom = keyAt(page.path("end"));
          if (!page.has("end")) soughtUpTo = now.from;
        });
  }

  private String path(String end) {
    return "/rooms/" + inPath(id) + "/" + end;
  }

  private boolean isOwn(JsonNode event) {
    return event.path("sender").asText().equals(user);
  }

  private static boolean isMessage(JsonNode event) {
    return event.path("type").asText().equals("m.room.message");
  }

  private static String orderOf(JsonNode event) {
    return event.path("unsigned").path("chat.harbor.order").asText();
  }

  /** Empty for the room's start. */
  private static String keyAt(JsonNode place) {
    return place.isTextual() ? place.asText().substring(1) : "";
  }
}
