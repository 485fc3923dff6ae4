package harbor.lab.bench.clients;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one client has been given of one room, checked as it comes. A message from another node may
 * belong before those that the client has, so the order that must hold is this: a timeline is
 * sorted, a sender's messages come in their order, and each has the same place for every reader.
 */
final class Reading {
  private static final int LONG_FROM = 2_000;

  private final Ledger ledger;
  private final String room;
  private final boolean timed;
  private final BitSet held = new BitSet();
  private final BitSet synced = new BitSet();

  /** What it had when it moved. The next host may give each once more, under the same id. */
  private final BitSet fromEarlierHost = new BitSet();

  private final Map<String, String> latestBySender = new HashMap<>();

  /** The messages up to this place were history when a timeline was last limited. */
  private int historyEnd;

  /** Its page was closed until then, so what was due earlier has not kept it waiting. */
  private @Nullable Long absentUntilNanos;

  Reading(Ledger ledger, String room, boolean timed) {
    this.ledger = ledger;
    this.room = room;
    this.timed = timed;
  }

  /** A limited timeline is the end of the history, and may repeat what was given before. */
  synchronized void takeTimeline(JsonNode events, boolean limited) {
    // It may be from a host that is behind, and has yet to give what the last one left out.
    if (limited) latestBySender.clear();
    String last = "";
    for (JsonNode event : events) {
      Ledger.Message message = hold(event);
      if (message == null) continue;
      String order = requireNonNull(message.order.get());
      if (order.compareTo(last) <= 0) ledger.fault("unsorted timeline", 1);
      last = order;
      if (limited) historyEnd = Math.max(historyEnd, message.place);
      boolean isRepeat = fromEarlierHost.get(message.place);
      fromEarlierHost.clear(message.place);
      if (isRepeat && !limited) synced.set(message.place);
      if (limited || isRepeat) continue;
      String before = latestBySender.put(event.path("sender").asText(), order);
      if (synced.get(message.place)) ledger.fault("given twice", 1);
      else if (before != null && order.compareTo(before) < 0) ledger.fault("overtaken", 1);
      synced.set(message.place);
    }
  }

  synchronized boolean isLong() {
    return historyEnd >= LONG_FROM;
  }

  /** It is then no longer owed what a client would get only by scrolling. */
  synchronized void leaveHistoryUnread() {
    held.set(0, historyEnd);
  }

  synchronized void noteAbsenceUntil(long nanos) {
    absentUntilNanos = nanos;
  }

  synchronized void noteMove() {
    fromEarlierHost.or(held);
  }

  /** Returns whether a page of history had a message that was new. */
  synchronized boolean takePage(JsonNode events) {
    int before = held.cardinality();
    events.forEach(this::hold);
    return held.cardinality() > before;
  }

  private Ledger.@Nullable Message hold(JsonNode event) {
    if (!event.path("type").asText().equals("m.room.message")) return null;
    String text = event.path("content").path("body").asText();
    if (Premises.isStored(event)) return null;
    Ledger.Message message = ledger.find(room, text);
    if (message == null) {
      ledger.fault("never said", 1);
      return null;
    }
    String order = event.path("unsigned").path("chat.harbor.order").asText();
    String first = message.order.compareAndExchange(null, order);
    if (first != null && !first.equals(order)) ledger.fault("in two places", 1);
    boolean wasAbsent = absentUntilNanos != null && message.dueNanos - absentUntilNanos < 0;
    if (timed && !wasAbsent && !held.get(message.place))
      message.latencies.addSince(message.dueNanos);
    held.set(message.place);
    return message;
  }

  synchronized boolean holds(Ledger.Message message) {
    return held.get(message.place);
  }

  synchronized int countMissing(Map<String, BitSet> owed) {
    BitSet missing = (BitSet) owed.getOrDefault(room, new BitSet()).clone();
    missing.andNot(held);
    return missing.cardinality();
  }
}
