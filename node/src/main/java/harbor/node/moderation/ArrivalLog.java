package harbor.node.moderation;

import static java.util.Objects.requireNonNull;

import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.node.time.Clock;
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
  private static final Note<Doubt> DOUBT_NOTE = new Note<>("arrivals.doubt", Doubt.CODEC);
  private static final int PAGE_ENTRIES = 16;
  private static final int PAGES_CACHED = 256;
  private static final int RADIX = Character.MAX_RADIX;
  private static final long CLOCK_ERROR_MILLIS = 1_000;

  /**
   * @param upTo the {@link ArrivalOrder arrival number} of the commit's last event
   * @param fromHome the home server had sent all of the commit's events
   */
  record Entry(long upTo, long atMillis, boolean catchingUp, boolean fromHome) {}

  /**
   * The pages that were written by a time which nobody has borne out.
   *
   * @param bootFrom the first of them that the steady clock ties to the present
   * @param epoch that clock's
   * @param offset the venue time by which those pages are dated, less that clock
   * @param error how far those pages have been moved so far
   * @param wentBack a start has found the clock behind the log, so it does not keep time while off
   */
  private record Doubt(
      int from, int bootFrom, long epoch, long offset, long error, boolean wentBack) {
    static final Codec<Doubt> CODEC =
        Codec.fields(
            " ",
            fields ->
                new Doubt(
                    Integer.parseInt(fields[0]),
                    Integer.parseInt(fields[1]),
                    Long.parseLong(fields[2]),
                    Long.parseLong(fields[3]),
                    Long.parseLong(fields[4]),
                    Boolean.parseBoolean(fields[5])),
            it -> List.of(it.from, it.bootFrom, it.epoch, it.offset, it.error, it.wentBack));
  }

  private static final Entry ORIGIN = new Entry(ArrivalOrder.START, 0, false, false);

  private final StoredHistory storage;
  private final Store store;
  private final Clock clock;
  private final Map<Integer, List<Entry>> cached = new BoundedMap<>(PAGES_CACHED);
  private int pageCount;
  private @Nullable Doubt doubt;
  private boolean begun;

  ArrivalLog(StoredHistory storage, Clock clock) {
    this.clock = clock;
    this.storage = storage;
    this.store = storage.store;
    reload();
  }

  void reload() {
    cached.clear();
    pageCount = PAGES_NOTE.readOr(store, 0);
    // A salvage numbers the events anew.
    if (!store.events().hasArrival(last().upTo())) pageCount = 0;
    doubt = pageCount == 0 ? null : DOUBT_NOTE.read(store);
  }

  /** Whether its latest times may yet be corrected. */
  boolean isInDoubt() {
    return doubt != null;
  }

  /** Whether they are also known to come from a clock that loses time. */
  boolean mayBeSlow() {
    return doubt != null && doubt.wentBack;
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
    long upTo = store.events().latestArrival();
    if (begun && upTo == last().upTo() && !hasWaitingTalk) return;
    List<Arrival> stored = storage.group().stored;
    boolean fromHome =
        !storage.isHome
            && !stored.isEmpty()
            && stored.stream().allMatch(each -> each.cameBy(Link.Medium.INTERNET));
    if (doubt == null && !storage.time.agreesWithOthers()) beginDoubt(pageCount);
    else if (pageCount == 0) note(null);
    boolean beginsBoot = doubt != null && doubt.bootFrom == pageCount;
    if (!begun || beginsBoot || pageCount == 0 || page(pageCount - 1).size() == PAGE_ENTRIES)
      beginPage();
    List<Entry> page = page(pageCount - 1);
    page.add(new Entry(upTo, storage.time.venueMillis(), catchingUp, fromHome));
    save(pageCount - 1, page);
  }

  private void beginPage() {
    begun = true;
    cached.put(pageCount, new ArrayList<>());
    PAGES_NOTE.write(store, ++pageCount);
  }

  /**
   * A server that starts offline with a wrong clock learns its error only afterwards. Until then
   * its entries move with each correction of that clock. Call it in every turn, before the rest.
   */
  void followClock() {
    if (doubt == null) return;
    long step = offset() - doubt.offset;
    if (!begun || Math.abs(step) > CLOCK_ERROR_MILLIS) {
      long epoch = clock.steadyEpoch();
      if (epoch == doubt.epoch && (begun || epoch != Clock.UNKNOWN_EPOCH)) takeStep(doubt, step);
      else beginDoubt(doubt.from);
    }
    if (!storage.time.agreesWithOthers()) return;
    correctEarlierBoots(requireNonNull(doubt));
    note(null);
  }

  private void beginDoubt(int from) {
    boolean wentBack = storage.time.venueMillis() < last().atMillis() - CLOCK_ERROR_MILLIS;
    note(new Doubt(from, pageCount, clock.steadyEpoch(), offset(), 0, wentBack || mayBeSlow()));
  }

  private void takeStep(Doubt it, long step) {
    if (Math.abs(step) <= CLOCK_ERROR_MILLIS) return;
    move(it.bootFrom, pageCount, step);
    note(new Doubt(it.from, it.bootFrom, it.epoch, it.offset + step, it.error + step, it.wentBack));
  }

  /**
   * Nothing has timed the stop, so their error can only be bounded: they end before this boot
   * began. Of the readings that are left it takes the later, which vouches for less.
   */
  private void correctEarlierBoots(Doubt it) {
    if (it.from == it.bootFrom) return;
    long bootedAt =
        it.bootFrom < pageCount ? page(it.bootFrom).get(0).atMillis() : storage.time.venueMillis();
    List<Entry> lastPage = page(it.bootFrom - 1);
    long most = bootedAt - lastPage.get(lastPage.size() - 1).atMillis();
    long error = it.error > 0 || most < -CLOCK_ERROR_MILLIS ? it.error : it.wentBack ? most : 0;
    move(it.from, it.bootFrom, Math.min(error, most));
  }

  private void move(int fromPage, int toPage, long millis) {
    for (int index = fromPage; index < toPage && millis != 0; index++) {
      List<Entry> page = page(index);
      page.replaceAll(
          old -> new Entry(old.upTo(), old.atMillis() + millis, old.catchingUp(), old.fromHome()));
      save(index, page);
    }
  }

  private void note(@Nullable Doubt next) {
    doubt = next;
    DOUBT_NOTE.write(store, next);
  }

  private long offset() {
    return storage.time.venueMillis() - clock.steadyMillis();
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
