package harbor.lab.bench.clients;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Every message of a run, and all that was wrong with their readings. Any thread may call it. */
final class Ledger {
  /** What the sender was told. One that has no answer may be kept or not, but alike everywhere. */
  enum Fate {
    UNANSWERED,
    CONFIRMED,
    REFUSED
  }

  /** Its text begins with its serial. */
  static final class Message {
    final int serial;
    final String room;

    /** Counts the messages of its room. */
    final int place;

    final String text;
    final long dueNanos;
    final Latencies latencies;
    volatile Fate fate = Fate.UNANSWERED;

    /** Its order key, as the first reader had it. */
    final AtomicReference<@Nullable String> order = new AtomicReference<>();

    private Message(
        int serial, String room, int place, String words, long dueNanos, Latencies latencies) {
      this.serial = serial;
      this.room = room;
      this.place = place;
      this.text = serial + " " + words;
      this.dueNanos = dueNanos;
      this.latencies = latencies;
    }

    boolean isOwed() {
      return fate == Fate.CONFIRMED || order.get() != null;
    }
  }

  private final Map<Integer, Message> messages = new ConcurrentHashMap<>();
  private final Map<String, Integer> faults = new ConcurrentSkipListMap<>();

  private final Map<String, Integer> countByRoom = new HashMap<>();

  synchronized Message enter(String room, String words, long dueNanos, Latencies latencies) {
    Message message =
        new Message(
            messages.size(),
            room,
            countByRoom.merge(room, 1, Integer::sum),
            words,
            dueNanos,
            latencies);
    messages.put(message.serial, message);
    return message;
  }

  synchronized int countIn(String room) {
    return countByRoom.getOrDefault(room, 0);
  }

  /** Null unless exactly this was said there. */
  @Nullable Message find(String room, String text) {
    int end = text.indexOf(' ');
    if (end < 1 || !Character.isDigit(text.charAt(0))) return null;
    Message message = messages.get(Integer.parseInt(text, 0, end, 10));
    return message != null && message.room.equals(room) && message.text.equals(text)
        ? message
        : null;
  }

  /** By room, the places of the messages that every member must come to have. */
  Map<String, BitSet> owed() {
    Map<String, BitSet> owed = new HashMap<>();
    for (Message message : messages.values()) {
      if (message.isOwed())
        owed.computeIfAbsent(message.room, room -> new BitSet()).set(message.place);
    }
    return owed;
  }

  void fault(String what, int count) {
    if (count > 0) faults.merge(what, count, Integer::sum);
  }

  Map<String, Integer> faults() {
    Map<String, Integer> all = new TreeMap<>(faults);
    for (Message message : messages.values()) {
      if (message.fate == Fate.REFUSED && message.isOwed())
        all.merge("refused, yet read", 1, Integer::sum);
    }
    return all;
  }
}
