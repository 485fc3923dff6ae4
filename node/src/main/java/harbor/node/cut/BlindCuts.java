package harbor.node.cut;

import harbor.node.commit.StoredHistory;
import harbor.node.partial.Backfill;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.OrderKey;
import harbor.room.identity.UserId;
import harbor.room.window.PageQuery;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link CutGuard} knows of the rooms of a phone that does not hold them all. A server may
 * be many hops away, so the proof is a keeper's: of the whole room, and of the subject's last
 * events in it.
 */
final class BlindCuts implements Backfill.Proofs {
  private static final Note<List<EventId>> NOTE = new Note<>("rooms.fetched", Codec.IDS);

  /** In a room that has been fetched, and is kept up with, a keeper gets so long to answer. */
  private static final long GLANCE_MILLIS = 4_000;

  /** If nobody answers for so long, the talk that is shown is taken for its author's last. */
  private static final long PATIENCE_MILLIS = 30_000;

  private static final long WORD_MILLIS = 60_000;
  private static final long FORGOTTEN_MILLIS = 300_000;

  /**
   * @param isOwn this store has had the room since this device created it
   * @param mayLearnMore it has neighbours, and no server has answered for the scope
   * @param isFetching a catch-up is coming in
   */
  record Outlook(boolean isOwn, boolean mayLearnMore, boolean isFetching) {}

  /** The search for one subject's last events. */
  private static final class Search {
    final long since;
    long wantedAt;
    long answeredAt = Timers.LONG_AGO;

    Search(long since) {
      this.since = since;
    }
  }

  private final Clock clock;
  private final Consumer<PageQuery> want;
  private final Map<PageQuery, Search> searches = new HashMap<>();
  private final Set<EventId> proved = new HashSet<>();
  private @Nullable Set<EventId> noted;

  BlindCuts(Clock clock, Consumer<PageQuery> want) {
    this.clock = clock;
    this.want = want;
  }

  /** A store from before the note is taken to have the rooms that its user is in. */
  void load(StoredHistory storage) {
    List<EventId> note = NOTE.read(storage.store);
    if (note == null) {
      proved.addAll(storage.history().roomsConcerning(storage.owner()));
      return;
    }
    proved.addAll(note);
    noted = Set.copyOf(proved);
  }

  /** A phone that is restarted in a hall with no keeper must still be able to moderate. */
  void write(StoredHistory storage) {
    if (proved.equals(noted)) return;
    Set<EventId> written = Set.copyOf(proved);
    NOTE.write(storage.store, new ArrayList<>(new TreeSet<>(written)));
    storage.group().answers.add(() -> noted = written);
  }

  /** Whether a cut could withdraw what this phone has yet to fetch. It asks for that. */
  boolean isBlind(CutScope scope, StoredHistory storage, Outlook outlook) {
    EventId room = scope.room();
    OrderKey start = storage.history().windows().get(room);
    boolean isFetched = start == null && (outlook.isOwn() || proved.contains(room));
    long now = clock.steadyMillis();
    searches.values().removeIf(each -> now - each.wantedAt > FORGOTTEN_MILLIS);
    // Any page from a keeper counts the room, and so shows whether the proof has gone stale.
    boolean isBlind = scope.spansRoom() && !isFetched;
    for (UserId subject : scope.spansRoom() ? Set.of(room.author()) : scope.subjects()) {
      PageQuery.LastOf query = new PageQuery.LastOf(room, subject);
      if (isFetched && !outlook.mayLearnMore()) continue;
      Search search = searches.computeIfAbsent(query, same -> new Search(now));
      search.wantedAt = now;
      boolean isAnswered = now - search.answeredAt < WORD_MILLIS;
      if (!isAnswered) want.accept(query);
      boolean isEnough = scope.spansRoom() ? !outlook.isFetching() : isFetched || start != null;
      if (isAnswered && isEnough && !isAnyWaiting(query, storage)) continue;
      isBlind |=
          now - search.since < patienceMillis(isFetched, start, outlook)
              || !(isFetched || showsTalk(query, start, storage));
    }
    return isBlind;
  }

  private static long patienceMillis(boolean isFetched, @Nullable OrderKey start, Outlook outlook) {
    if (isFetched) return outlook.isFetching() ? PATIENCE_MILLIS : GLANCE_MILLIS;
    // With no window, what has come so far need not be the newest.
    return start == null && outlook.isFetching() ? CutProof.ON_A_PHONE_MILLIS_MAX : PATIENCE_MILLIS;
  }

  private static boolean showsTalk(
      PageQuery.LastOf query, @Nullable OrderKey start, StoredHistory storage) {
    return storage.history().lastOfSender(query.room(), query.user(), 1).stream()
        .anyMatch(
            last -> last.event().isTalk() && (start == null || last.key().compareTo(start) >= 0));
  }

  /** A cut can name only what is placed. */
  private static boolean isAnyWaiting(PageQuery.LastOf query, StoredHistory storage) {
    AtomicBoolean found = new AtomicBoolean();
    storage
        .store
        .events()
        .forEachWaiting(
            event -> {
              if (event instanceof RoomEvent signed
                  && signed.roomHint() == query.room().hint()
                  && signed.sender().equals(query.user())) found.set(true);
            });
    return found.get();
  }

  @Override
  public void fetched(PageQuery query) {
    Search search = searches.get(query);
    if (search != null) search.answeredAt = clock.steadyMillis();
  }

  @Override
  public void proved(EventId room) {
    proved.add(room);
  }

  /** An act has been signed on these answers, and the next needs its own. */
  void spend(CutScope scope) {
    searches.keySet().removeIf(query -> query.room().equals(scope.room()) && isOf(query, scope));
  }

  private static boolean isOf(PageQuery query, CutScope scope) {
    return scope.spansRoom() || scope.subjects().contains(((PageQuery.LastOf) query).user());
  }

  @Override
  public void forget(EventId room) {
    proved.remove(room);
    searches.keySet().removeIf(query -> query.room().equals(room));
  }
}
