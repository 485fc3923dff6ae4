package harbor.lab.bench.clients;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.own.ReadMarks;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link AppPage} has read of one room, as in docs/own-state.md. A crowd has no memory for
 * 500 names in each, so it leaves the merging to the host, and keeps that one's text.
 */
final class PageMarks {
  static final int REMEMBERED_MAX = 500;
  private static final int TIME_DIGITS = 16;
  private static final int ID_DIGITS = 40;

  record Upload(String body, List<String> seen, List<String> late) {}

  private final NavigableSet<String> unsentSeen = new TreeSet<>();
  private final NavigableSet<String> unsentLate = new TreeSet<>();
  private JsonNode atHost = MissingNode.getInstance();
  private ArrayNode skipped = Json.array();
  private String upTo = "";
  private String since = "";
  private boolean wereFetched;

  static String later(String one, String other) {
    return one.compareTo(other) > 0 ? one : other;
  }

  /** Names a message by its time in the order, and the end of its author's number. */
  static String nameOf(String order) {
    return timeOf(order) + order.substring(order.length() - 3);
  }

  private static String timeOf(String key) {
    return key.substring(0, Math.min(TIME_DIGITS, key.length()));
  }

  String upTo() {
    return upTo;
  }

  String since() {
    return since;
  }

  String readThrough() {
    return skipped.isEmpty() ? upTo : skipped.get(0).get(0).asText();
  }

  boolean wereFetched() {
    return wereFetched;
  }

  boolean areAtHost() {
    return unsentSeen.isEmpty()
        && unsentLate.isEmpty()
        && atHost.path("upTo").asText().equals(upTo);
  }

  /** The next host may have none of them. Returns whether there are any. */
  boolean forgetHost() {
    unsentSeen.addAll(ReadMarks.printsIn("seen", atHost));
    unsentLate.addAll(ReadMarks.printsIn("late", atHost));
    atHost = MissingNode.getInstance();
    return !upTo.isEmpty();
  }

  /** Returns whether they go further than this page has. */
  boolean takeHosts(JsonNode marks) {
    if (atHost.isMissingNode() && !upTo.isEmpty()) {
      unsentSeen.removeAll(ReadMarks.printsIn("seen", marks));
      unsentLate.removeAll(ReadMarks.printsIn("late", marks));
    }
    atHost = marks;
    wereFetched = true;
    since = later(since, marks.path("since").asText());
    if (marks.path("upTo").asText().compareTo(upTo) <= 0) return false;
    upTo = marks.path("upTo").asText();
    skipped = marks.path("skipped").deepCopy();
    return true;
  }

  void saw(String order) {
    if (upTo.isEmpty()) since = timeOf(order);
    upTo = order;
    unsentSeen.add(nameOf(order));
  }

  /** She jumps over what is unread. */
  void skipTo(String order, String windowFrom) {
    if (upTo.isEmpty()) return;
    skipped.addArray().add(upTo).add(order);
    since = later(since, windowFrom);
  }

  /** Returns whether a message behind her marker is new to her. */
  boolean noteIfLate(String order) {
    String name = nameOf(order);
    return order.compareTo(since) > 0
        && !unsentSeen.contains(name)
        && !ReadMarks.printsIn("seen", atHost).contains(name)
        && unsentLate.add(name);
  }

  void sawTheLate() {
    unsentSeen.addAll(unsentLate);
  }

  /** Asks for the stretch in which a late message can be told by its name. */
  String windowQuery() {
    String time = timeOf(since);
    return "?from=t" + upTo + "&to=t" + time + "0".repeat(TIME_DIGITS + ID_DIGITS - time.length());
  }

  /** How far back to load for late messages, given the names in that stretch. */
  String firstUnseenOf(JsonNode names) {
    if (!names.isArray()) return "";
    Set<String> seen = ReadMarks.printsIn("seen", atHost);
    seen.addAll(unsentSeen);
    if (since.length() > TIME_DIGITS) seen.add(nameOf(since));
    String first = upTo;
    for (JsonNode each : names) {
      String time = timeOf(each.asText());
      boolean isUnseen = (time + "~").compareTo(since) > 0 && !seen.contains(each.asText());
      if (isUnseen && time.compareTo(first) < 0) first = time;
    }
    return first;
  }

  /** Null if the host lacks nothing. */
  @Nullable Upload unsent() {
    if (unsentSeen.isEmpty() && unsentLate.isEmpty()) return null;
    ObjectNode body = Json.object().put("upTo", upTo);
    body.set("skipped", skipped);
    body.put("since", since)
        .put("seen", ReadMarks.textOf(unsentSeen))
        .put("late", ReadMarks.textOf(unsentLate));
    return new Upload(body.toString(), List.copyOf(unsentSeen), List.copyOf(unsentLate));
  }

  void noteStored(Upload upload) {
    upload.seen().forEach(unsentSeen::remove);
    upload.late().forEach(unsentLate::remove);
  }
}
