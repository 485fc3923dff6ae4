package harbor.node.moderation;

import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * When a server first had each event, by the venue time. An event's own time is its author's word,
 * and this is the server's. There is one entry for each commit, in pages among the store's notes.
 */
final class ArrivalLog {
  private static final Note<Integer> PAGES_NOTE = new Note<>("arrivals.pages", Codec.INT);
  private static final Note<List<Entry>> PAGE_NOTE =
      new Note<>("arrivals.", new Codec<>(ArrivalLog::readPage, ArrivalLog::writePage));
  private static final int PAGE_ENTRIES = 16;
  private static final int PAGES_CACHED = 256;
  private static final int RADIX = Character.MAX_RADIX;
  private static final long CLOCK_ERROR_MILLIS = 1_000;

  /**
   * @param upTo the {@link ArrivalOrder arrival number} of the commit's last event
   * @param fromHome the home server had sent all of the commit's events
   */
  record Entry(long upTo, long atMillis, boolean catchingUp, boolean fromHome) {}

  private static final Entry ORIGIN = new Entry(ArrivalOrder.START, 0, false, false);

  private final StoredHistory storage;
  private final Store store;
  private final Map<Integer, List<Entry>> cached = new BoundedMap<>(PAGES_CACHED);
  private int pageCount;

  /** The first page of this run, until others have borne out the time by which it was written. */
  private @Nullable Integer firstUnconfirmedPage;

  private long unconfirmedOffset;
  private boolean begun;

  ArrivalLog(StoredHistory storage) {
    this.storage = storage;
    this.store = storage.store;
    reload();
  }

  void reload() {
    cached.clear();
    pageCount = PAGES_NOTE.readOr(store, 0);
    // A salvage numbers the events anew.
    if (!store.events().hasArrival(last().upTo())) pageCount = 0;
  }

  boolean hasBegun() {
    return begun;
  }

  /** The time of its first entry, which must have been written. */
  long beganAt() {
    return page(0).get(0).atMillis();
  }

  /** Covers all that has been placed so far. With talk that waits, it always adds an entry. */
  void write(boolean catchingUp, boolean hasWaitingTalk) {
    correctOnceConfirmed();
    long upTo = store.events().latestArrival();
    if (begun && upTo == last().upTo() && !hasWaitingTalk) return;
    List<Arrival> stored = storage.group().stored;
    boolean fromHome =
        !storage.isHome
            && !stored.isEmpty()
            && stored.stream().allMatch(each -> each.cameBy(Link.Medium.INTERNET));
    if (!begun || pageCount == 0 || page(pageCount - 1).size() == PAGE_ENTRIES) beginPage();
    List<Entry> page = page(pageCount - 1);
    page.add(new Entry(upTo, storage.time.venueMillis(), catchingUp, fromHome));
    save(pageCount - 1, page);
  }

  private void beginPage() {
    if (!begun && !storage.time.agreesWithOthers()) {
      firstUnconfirmedPage = pageCount;
      unconfirmedOffset = offset();
    }
    begun = true;
    cached.put(pageCount, new ArrayList<>());
    PAGES_NOTE.write(store, ++pageCount);
  }

  /** A server that started offline with a wrong clock learns its error only afterwards. */
  private void correctOnceConfirmed() {
    Integer first = firstUnconfirmedPage;
    if (first == null || !storage.time.agreesWithOthers()) return;
    long error = offset() - unconfirmedOffset;
    storage.group().answers.add(() -> firstUnconfirmedPage = null);
    if (Math.abs(error) <= CLOCK_ERROR_MILLIS) return;
    for (int index = first; index < pageCount; index++) {
      List<Entry> page = page(index);
      page.replaceAll(
          old -> new Entry(old.upTo(), old.atMillis() + error, old.catchingUp(), old.fromHome()));
      save(index, page);
    }
  }

  private long offset() {
    return storage.time.venueMillis() - storage.time.elapsedMillis();
  }

  /**
   * For a placed event; null if no entry covers it yet. One from before the log has the log's first
   * time.
   */
  @Nullable Entry of(EventId id) {
    long arrival = store.events().arrivalOf(id);
    int low = 0;
    for (int high = pageCount - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      List<Entry> page = page(middle);
      if (page.get(page.size() - 1).upTo() < arrival) low = middle + 1;
      else high = middle;
    }
    if (pageCount > 0) for (Entry each : page(low)) if (each.upTo() >= arrival) return each;
    return null;
  }

  /** Names the last entry for {@link #at}. */
  String markOfLast() {
    return (pageCount - 1) + "," + (page(pageCount - 1).size() - 1) + "," + last().upTo();
  }

  /** Null if the log has begun anew since. */
  @Nullable Entry at(String mark) {
    String[] fields = mark.split(",", -1);
    int page = Integer.parseInt(fields[0]);
    int index = Integer.parseInt(fields[1]);
    if (page >= pageCount || index >= page(page).size()) return null;
    Entry entry = page(page).get(index);
    return entry.upTo() == Long.parseLong(fields[2]) ? entry : null;
  }

  private Entry last() {
    List<Entry> page = pageCount == 0 ? List.of() : page(pageCount - 1);
    return page.isEmpty() ? ORIGIN : page.get(page.size() - 1);
  }

  private List<Entry> page(int index) {
    List<Entry> page = cached.get(index);
    if (page != null) return page;
    page = PAGE_NOTE.of(index).readOr(store, new ArrayList<>());
    cached.put(index, page);
    return page;
  }

  private void save(int index, List<Entry> page) {
    PAGE_NOTE.of(index).write(store, page);
  }

  private static List<Entry> readPage(String note) {
    List<Entry> page = new ArrayList<>();
    Entry before = ORIGIN;
    for (String entry : note.split(" ", -1)) {
      String[] fields = entry.split(",", -1);
      before =
          new Entry(
              before.upTo() + Long.parseLong(fields[0], RADIX),
              before.atMillis() + Long.parseLong(fields[1], RADIX),
              fields[2].contains("c"),
              fields[2].contains("h"));
      page.add(before);
    }
    return page;
  }

  /** Each entry as its difference from the one before. */
  private static String writePage(List<Entry> page) {
    StringJoiner note = new StringJoiner(" ");
    Entry before = ORIGIN;
    for (Entry each : page) {
      note.add(
          Long.toString(each.upTo() - before.upTo(), RADIX)
              + ","
              + Long.toString(each.atMillis() - before.atMillis(), RADIX)
              + ","
              + (each.catchingUp() ? "c" : "")
              + (each.fromHome() ? "h" : ""));
      before = each;
    }
    return note.toString();
  }
}
