package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.account.IgnoreList;
import harbor.matrix.account.PushEvaluator;
import harbor.matrix.account.PushEvaluator.Outcome;
import harbor.matrix.account.Receipts;
import harbor.matrix.account.Receipts.Receipt;
import harbor.matrix.json.EventJson;
import harbor.matrix.json.LevelsJson;
import harbor.matrix.session.AccountData;
import harbor.matrix.session.PushRules;
import harbor.matrix.session.Reader;
import harbor.matrix.view.Ids;
import harbor.matrix.view.ReadCache;
import harbor.matrix.view.Relations;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/**
 * Counts each user's unread notifications. A count goes up with the feed, and is made anew from the
 * history only after something that could lower it. On the node's thread.
 */
final class UnreadCounter {
  /** A new count reads no further back, so that no reader holds the node up for long. */
  private static final int EVENTS_MAX = 512;

  private static final int BYTES_MAX = 128 << 10;
  private static final int STEP = 32;
  private static final long JSON_KEPT =
      Math.max(2 * EVENTS_MAX, Runtime.getRuntime().maxMemory() >> 18);

  /** To read an event takes about as long as to try one rule on this many bytes. */
  private static final int READ_WORK = 4_096;

  record Counts(int notifications, int highlights) {
    static final Counts NONE = new Counts(0, 0);

    Counts plus(Counts more) {
      return new Counts(notifications + more.notifications, highlights + more.highlights);
    }
  }

  /**
   * An event is read if it is ordered no later than the key, and arrived no later than the number.
   */
  private record ReadUpTo(OrderKey key, long arrival) {
    ReadUpTo or(ReadUpTo other) {
      return new ReadUpTo(
          key.compareTo(other.key) > 0 ? key : other.key, Math.max(arrival, other.arrival));
    }
  }

  /** One user's counts at some moment, and what it takes to count on. Immutable. */
  record Snapshot(PushEvaluator rules, String name, Map<EventId, Map<String, Counts>> byRoom) {
    /** After others' new events, outside any thread. */
    Snapshot with(EventId room, List<PushEvaluator.Facts> events) {
      Map<String, Counts> counts = new HashMap<>(requireNonNull(byRoom.get(room)));
      for (PushEvaluator.Facts each : events)
        addTo(counts, Receipts.MAIN, rules.evaluate(each.forReader(name)));
      Map<EventId, Map<String, Counts>> all = new HashMap<>(byRoom);
      all.put(room, counts);
      return new Snapshot(rules, name, all);
    }

    Map<String, Counts> of(EventId room, boolean byThread) {
      return asAsked(requireNonNull(byRoom.get(room)), byThread);
    }
  }

  private record Account(PushEvaluator rules, Map<EventId, Tally> tallies) {}

  private final Replica replica;
  private final ReadCache cache;
  private final Feed feed;
  private final Map<UserId, Account> accounts = new HashMap<>();

  /** The same events are judged for every reader, so each is put into JSON once. */
  private final Map<EventId, JsonNode> eventJson = new HashMap<>();

  private final Map<UserId, NavigableMap<Long, String>> names = new HashMap<>();
  private long workDone;

  UnreadCounter(Replica replica, ReadCache cache, Feed feed) {
    this.replica = replica;
    this.cache = cache;
    this.feed = feed;
  }

  /**
   * A measure of the work done so far: the events read, and their bytes times the rules tried on
   * them.
   */
  long workDone() {
    return workDone;
  }

  /** To be called with the user's account data that has changed. */
  void note(UserId user, List<AccountData.Item> items) {
    Account account = accounts.get(user);
    if (account == null) return;
    for (AccountData.Item item : items) {
      if (item.type().equals(PushRules.TYPE) || item.type().equals(IgnoreList.TYPE))
        accounts.remove(user);
      if (item.type().equals(Receipts.TYPE)) account.tallies().remove(Ids.parseRoom(item.room()));
    }
  }

  void forgetName(UserId user) {
    names.remove(user);
  }

  /** By thread: {@link Receipts#MAIN}, or the id of a root. The user must be in the room. */
  Map<String, Counts> count(Reader reader, EventId room, boolean byThread) {
    UserId user = reader.user();
    Account account = accountOf(user);
    RoomView view = cache.view(replica, requireNonNull(replica.room(room)), reader);
    Tally tally = account.tallies().get(room);
    if (tally == null || !tally.holdsFor(reader, view) || !tally.follow(view)) {
      tally = new Tally(reader, account.rules(), view);
      account.tallies().put(room, tally);
    }
    return asAsked(tally.counts, byThread);
  }

  /** Of those rooms that have been counted since their last news. */
  Snapshot snapshot(UserId user, List<EventId> rooms) {
    Account account = accountOf(user);
    Map<EventId, Map<String, Counts>> byRoom = new HashMap<>();
    for (EventId room : rooms) {
      Tally tally = account.tallies().get(room);
      if (tally != null
          && feed.reaches(tally.position)
          && feed.about(room, tally.position).isEmpty()) byRoom.put(room, Map.copyOf(tally.counts));
    }
    return new Snapshot(account.rules(), nameAt(Long.MAX_VALUE, user), byRoom);
  }

  /** Takes back a snapshot that has been counted on, up to a position in the feed. */
  void adopt(UserId user, Snapshot snapshot, long position) {
    Map<EventId, Tally> tallies = accountOf(user).tallies();
    snapshot
        .byRoom()
        .forEach(
            (room, counts) -> {
              Tally tally = tallies.get(room);
              if (tally == null || tally.position >= position) return;
              tally.counts.putAll(counts);
              tally.position = position;
            });
  }

  private Account accountOf(UserId user) {
    return accounts.computeIfAbsent(
        user,
        same ->
            new Account(
                new PushEvaluator(AccountData.of(replica, user).pushRules()), new HashMap<>()));
  }

  /** A text mentions her by the name that she had when it was written. */
  private String nameAt(long time, UserId user) {
    return names.computeIfAbsent(user, replica.history()::displayNames).floorEntry(time).getValue();
  }

  private static Map<String, Counts> asAsked(Map<String, Counts> counts, boolean byThread) {
    return byThread
        ? new HashMap<>(counts)
        : Map.of(Receipts.MAIN, counts.values().stream().reduce(Counts.NONE, Counts::plus));
  }

  PushEvaluator.Facts factsOf(Entry entry, RoomView view, String name) {
    Room room = view.room();
    UserId sender = entry.placed().roomEvent().sender();
    boolean mayNotifyRoom =
        sender.equals(room.creation().roomEvent().sender())
            || view.hasEveryRight(sender)
            || room.levels().of(sender) >= LevelsJson.ROOM_MENTION_LEVEL;
    if (eventJson.size() > JSON_KEPT) eventJson.clear();
    JsonNode json =
        room.isSealed()
            ? EventJson.bare(view.line(entry))
            : eventJson.computeIfAbsent(
                entry.placed().id(), id -> EventJson.bare(view.line(entry)));

    return new PushEvaluator.Facts(json, room.joinedCount(), name, mayNotifyRoom);
  }

  /** One user's counts in one room, up to a moment in the feed. */
  private final class Tally {
    private final Reader reader;
    private final UserId user;
    private final PushEvaluator rules;
    private final Map<String, Counts> counts = new HashMap<>();
    private final Map<String, ReadUpTo> readInThread = new HashMap<>();
    private final EventId room;
    private final OrderKey joined;
    private ReadUpTo readEverywhere;

    /** What has arrived after each number that was asked for. Only while counting anew. */
    private final Map<Long, Set<EventId>> arrivedAfter = new HashMap<>();

    /** A receipt from another host can come before its event, and holds once that is here. */
    private final Set<String> awaited = new HashSet<>();

    private long position = feed.end();

    Tally(Reader reader, PushEvaluator rules, RoomView view) {
      this.reader = reader;
      this.user = reader.user();
      this.rules = rules;
      room = view.room().id();
      joined = view.startOfStay();
      readEverywhere = new ReadUpTo(joined, ArrivalOrder.START);
      JsonNode receipts =
          AccountData.of(replica, user).content(Ids.room(view.room().id()), Receipts.TYPE);
      for (Receipt receipt : Receipts.in(receipts)) {
        OrderKey key = receipt.key(replica.history());
        if (key == null) {
          awaited.add(receipt.event());
          continue;
        }
        long arrival = Math.max(receipt.arrival(), replica.arrivals().arrivalOf(key.id()));
        ReadUpTo read = new ReadUpTo(key, arrival);
        if (receipt.thread() == null) readEverywhere = readEverywhere.or(read);
        else readInThread.merge(receipt.thread(), read, ReadUpTo::or);
      }
      recountMain(view);
      recountLate(view);
      recountThreads(view);
      arrivedAfter.clear();
    }

    /**
     * Outside threads: what is ordered before the place that was read, but came after the reading.
     */
    private void recountLate(RoomView view) {
      ReadUpTo read = readUpTo(Receipts.MAIN);
      if (read.key().equals(joined)) return;
      int bytes = 0;
      for (EventId id : arrivedAfter(read.arrival())) {
        Entry entry = view.entry(id);
        Placed placed = entry.placed();
        bytes += placed.event().bytes().length;
        if (bytes > BYTES_MAX) return;
        boolean late = placed.key().compareTo(read.key()) <= 0;
        if (late && placed.threadRoot() == null && !isOwn(placed)) add(entry, view);
      }
    }

    private void recountThreads(RoomView view) {
      Relations relations = view.relations();
      List<OrderKey> unread = new ArrayList<>();
      for (EventId root : relations.roots()) {
        String thread = Ids.event(root);
        for (OrderKey reply : relations.replies(root))
          if (!isRead(reply, thread)) unread.add(reply);
      }
      unread.sort(Comparator.reverseOrder());
      int bytes = 0;
      for (OrderKey reply : unread.subList(0, Math.min(unread.size(), EVENTS_MAX))) {
        Entry entry = view.entry(reply.id());
        bytes += entry.placed().event().bytes().length;
        if (bytes > BYTES_MAX) return;
        if (!isRead(reply, threadOf(entry.placed()))) add(entry, view);
      }
    }

    private void recountMain(RoomView view) {
      OrderKey at = null;
      int bytes = 0;
      for (int scanned = 0; scanned < EVENTS_MAX; scanned += STEP) {
        List<Entry> page = view.page(true, at, STEP);
        for (Entry entry : page) {
          at = entry.placed().key();
          bytes += entry.placed().event().bytes().length;
          if (bytes > BYTES_MAX || at.compareTo(readUpTo(Receipts.MAIN).key()) <= 0) return;
          if (entry.placed().threadRoot() == null) add(entry, view);
        }
        if (page.size() < STEP) return;
      }
    }

    /** Push rules match texts, so a count would tell one sign-in what only another can read. */
    boolean holdsFor(Reader other, RoomView view) {
      return !view.room().isSealed() || reader.equals(other);
    }

    /** Adds what is new in the feed. Returns false if the counts must be made anew instead. */
    boolean follow(RoomView view) {
      if (!feed.reaches(position)) return false;
      int bytes = 0;
      for (FeedItem item : feed.about(room, position)) {
        if (!(item instanceof FeedItem.Touched news)) return false;
        Entry entry = view.entry(news.id());
        Placed placed = entry.placed();
        bytes += placed.event().bytes().length;
        if (news.before() != null
            || placed.kind() == Kind.REDACTION
            || (isOwn(placed) && placed.kind() != Kind.REACTION)
            || awaited.contains(Ids.event(placed.id()))
            || bytes > BYTES_MAX) return false;
        add(entry, view);
      }
      position = feed.end();
      return true;
    }

    /** Takes in an event that no receipt covers. */
    private void add(Entry entry, RoomView view) {
      Placed placed = entry.placed();
      workDone += READ_WORK;
      if (placed.kind() == Kind.REACTION && rules.silencesReactions()) return;
      String thread = threadOf(placed);
      if (!entry.verdict().isAccepted() || placed.key().compareTo(joined) <= 0) return;
      if (isOwn(placed)) {
        // Whoever speaks has read what came before.
        if (placed.kind() != Kind.MESSAGE) return;
        ReadUpTo read = new ReadUpTo(placed.key(), replica.arrivals().arrivalOf(placed.id()));
        readInThread.merge(thread, read, ReadUpTo::or);
      } else if (entry.redaction() == null
          && view.shows(placed)
          && !replica.history().isRestored(placed)) {
        workDone += (long) rules.size() * placed.event().bytes().length;
        addTo(counts, thread, rules.evaluate(factsOf(entry, view, nameAt(placed.time(), user))));
      }
    }

    private boolean isRead(OrderKey key, String thread) {
      if (key.compareTo(joined) <= 0) return true;
      ReadUpTo read = readUpTo(thread);
      return key.compareTo(read.key()) <= 0 && !arrivedAfter(read.arrival()).contains(key.id());
    }

    private ReadUpTo readUpTo(String thread) {
      return readEverywhere.or(readInThread.getOrDefault(thread, readEverywhere));
    }

    private Set<EventId> arrivedAfter(long arrival) {
      return arrivedAfter.computeIfAbsent(
          arrival,
          same -> new LinkedHashSet<>(replica.arrivals().arrivedAfter(room, arrival, EVENTS_MAX)));
    }

    private boolean isOwn(Placed placed) {
      return placed.roomEvent().sender().equals(user);
    }
  }

  private static void addTo(Map<String, Counts> counts, String thread, Outcome outcome) {
    if (outcome != Outcome.SILENT)
      counts.merge(thread, new Counts(1, outcome == Outcome.HIGHLIGHT ? 1 : 0), Counts::plus);
  }

  private static String threadOf(Placed placed) {
    EventId root = placed.threadRoot();
    return root == null ? Receipts.MAIN : Ids.event(root);
  }
}
