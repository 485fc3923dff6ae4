package harbor.node.moderation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.NotedIds;
import harbor.node.commit.StoredHistory;
import harbor.node.signing.Readiness;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.node.time.Timekeeper;
import harbor.room.History;
import harbor.room.WithdrawnTalk;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.Sync;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has a server vouch for the talk that it had before the acts which withdraw it were made. A cut
 * cannot tell such talk from what was backdated, so it would stay folded, or under a ban hidden.
 */
public final class TalkRestorer implements BackgroundWriter {
  private static final Note<List<EventId>> NOTE = new Note<>("restoring", Codec.IDS);

  /** A cut can overtake the talk that it names. After so long, that may be lost. */
  private static final long TIPS_WAIT_MILLIS = 60_000;

  /** What came from the home server is left to that server, or every gateway would sign too. */
  private static final long HOME_WAIT_MILLIS = 30_000;

  /** Withdrawn talk may be a flood, which must not have its room resolved with each message. */
  private static final long GATHER_MILLIS = 5_000;

  private static final long RETRY_MILLIS = 1_000;
  private static final int AUTHORS_PER_TURN = 16;

  /** One author's talk in one room, which is to be looked at. */
  private static final class Review {
    final long since;
    long dueAt = Timers.NEVER;
    long stirredAt;

    Review(long since) {
      this.since = since;
    }
  }

  private final StoredHistory storage;
  private final Readiness readiness;
  private final Sync sync;
  private final Clock clock;
  private final KeepSigner signer;
  private final ArrivalLog log;
  private final EarlyArrivals early;

  /** The rooms in which anybody's talk may have been withdrawn. */
  private final Set<EventId> unexamined = new HashSet<>();

  private final Map<EventId, Map<UserId, Review>> reviews = new LinkedHashMap<>();
  private final NotedIds noted;

  public TalkRestorer(
      StoredHistory storage, Readiness readiness, Sync sync, Clock clock, KeepSigner signer) {
    this.storage = storage;
    this.readiness = readiness;
    this.sync = sync;
    this.clock = clock;
    this.signer = signer;
    log = new ArrivalLog(storage);
    early = new EarlyArrivals(storage, log);
    noted = new NotedIds(storage.store, NOTE);
    unexamined.addAll(noted.reload());
  }

  @Override
  public void reload() {
    log.reload();
    reviews.clear();
    unexamined.clear();
    unexamined.addAll(noted.reload());
  }

  @Override
  public long dueAt() {
    if (!unexamined.isEmpty()) return clock.steadyMillis();
    if (reviews.isEmpty()) return Timers.NEVER;
    long dueAt = Timers.NEVER;
    for (Map<UserId, Review> inRoom : reviews.values())
      for (Review each : inRoom.values()) dueAt = Math.min(dueAt, each.dueAt);
    return dueAt;
  }

  @Override
  public void write(boolean maySign) {
    List<Placed> placed = List.copyOf(storage.group().placed);
    List<EventId> waiting = early.ofGroup();
    boolean hasNews = !placed.isEmpty() || !waiting.isEmpty();
    if (!hasNews && log.hasBegun() && unexamined.isEmpty() && reviews.isEmpty()) return;
    boolean catchingUp = readiness.expectsMore();
    log.write(catchingUp, !waiting.isEmpty());
    waiting.forEach(early::write);
    placed.forEach(this::note);
    if (maySign) reviewWhatIsDue(catchingUp);
    Set<EventId> rooms = new HashSet<>(unexamined);
    rooms.addAll(reviews.keySet());
    noted.write(rooms);
  }

  private void note(Placed placed) {
    History history = storage.history();
    Kind kind = placed.kind();
    if (placed.room().equals(EventId.VENUE)) {
      if ((kind.revokes() || kind == Kind.BAN) && history.verdict(placed).isAccepted())
        for (UserId user : WithdrawnTalk.subjectsOf(placed))
          unexamined.addAll(history.roomsConcerning(user));
    } else if (kind.isPost() || kind == Kind.REDACTION) {
      if (history.wouldRestore(placed, false))
        schedule(placed.room(), placed.id().author(), GATHER_MILLIS);
    } else if (kind == Kind.INVITE) {
      UserId guest = requireNonNull(placed.subject());
      if (!history.lastOfSender(placed.room(), guest, 1).isEmpty())
        schedule(placed.room(), guest, 0);
    } else if (kind.governs() && kind != Kind.CREATE && !unexamined.contains(placed.room())) {
      WithdrawnTalk withdrawn = history.withdrawnTalk(placed.room());
      if (withdrawn != null && withdrawn.mayBeDueTo(placed)) unexamined.add(placed.room());
    }
  }

  private void schedule(EventId room, UserId author, long delayMillis) {
    Review review =
        reviews
            .computeIfAbsent(room, same -> new TreeMap<>())
            .computeIfAbsent(author, same -> new Review(clock.steadyMillis()));
    review.stirredAt = clock.steadyMillis();
    review.dueAt = Math.min(review.dueAt, review.stirredAt + delayMillis);
  }

  private void reviewWhatIsDue(boolean catchingUp) {
    for (EventId room : unexamined.stream().sorted().collect(toList())) {
      WithdrawnTalk withdrawn = storage.history().withdrawnTalk(room);
      if (withdrawn != null) withdrawn.authors().forEach(author -> schedule(room, author, 0));
    }
    unexamined.clear();
    int left = AUTHORS_PER_TURN;
    for (Map.Entry<EventId, Map<UserId, Review>> room : reviews.entrySet()) {
      for (UserId author : List.copyOf(room.getValue().keySet())) {
        Review review = requireNonNull(room.getValue().get(author));
        if (review.dueAt > clock.steadyMillis()) continue;
        if (left-- > 0 && review(room.getKey(), author, review, catchingUp))
          room.getValue().remove(author);
      }
    }
    reviews.values().removeIf(Map::isEmpty);
  }

  /** Returns whether it is done with. */
  private boolean review(EventId room, UserId author, Review review, boolean catchingUp) {
    WithdrawnTalk withdrawn = storage.history().withdrawnTalk(room);
    if (withdrawn == null || withdrawn.isUnderAFinalBan(author)) return true;
    Placed ban = withdrawn.banInForce(author);
    LostTip lostTip = new LostTip(storage, log, withdrawn, room, author);
    List<Placed> talk = withdrawn.of(author);
    Placed spamBan = talk.isEmpty() ? null : withdrawn.banForSpam(author);
    if (spamBan != null) talk.removeIf(each -> ban != null || each.time() <= spamBan.time());
    if (talk.isEmpty()) return isDoneUnless(lostTip.mayStrandMore(), review);
    long age = clock.steadyMillis() - review.since;
    review.dueAt = retryAt();
    if (signer.isResting(room, author)) return false;
    // The deletions that show a ban to be for spam may be a little behind it.
    boolean awaitsMore =
        withdrawn.lastAwaitingTipsOf(author, anyKind -> true) != null
            || (ban != null && catchingUp);
    if (age < TIPS_WAIT_MILLIS && (awaitsMore || awaitsTime(withdrawn))) return false;

    Map<EventId, ArrivalLog.@Nullable Entry> arrivals = new HashMap<>();
    List<Placed> chosen = new ArrayList<>();
    List<LostTip.Candidate> late = new ArrayList<>();
    Map<EventId, ArrivalLog.Entry> firstSigns = firstSignsOf(author, talk);
    for (Placed each : talk) {
      ArrivalLog.Entry came = firstSigns.get(each.id());
      Predicate<Placed> isLater = came == null ? act -> false : actsAfter(came, arrivals);
      if (withdrawn.cameBefore(each, isLater)) chosen.add(each);
      else late.add(new LostTip.Candidate(each, isLater));
    }
    List<Placed> stranded = lostTip.stranded(late);
    boolean tipsAreLost =
        !catchingUp && clock.steadyMillis() - review.stirredAt >= TIPS_WAIT_MILLIS;
    if (tipsAreLost) chosen.addAll(stranded);
    // If not all fit, a deleted text must not be what shows.
    chosen.sort(Comparator.comparing(each -> each.kind() != Kind.REDACTION));
    if (age < HOME_WAIT_MILLIS && isLeftToHome(chosen)) return false;
    if (!chosen.isEmpty()) signer.restore(room, author, ids(chosen), withdrawn.sanctionsOf(author));
    return isDoneUnless(lostTip.mayStrandMore() || !(tipsAreLost || stranded.isEmpty()), review);
  }

  private boolean isDoneUnless(boolean awaitsTips, Review review) {
    review.dueAt = clock.steadyMillis() + TIPS_WAIT_MILLIS / 4;
    return !awaitsTips;
  }

  private static List<EventId> ids(List<Placed> talk) {
    return talk.stream().map(Placed::id).distinct().collect(toList());
  }

  /** When this server first held each, or later talk whose links prove that it had been said. */
  private Map<EventId, ArrivalLog.Entry> firstSignsOf(UserId author, List<Placed> talk) {
    BinaryOperator<ArrivalLog.Entry> earlier =
        BinaryOperator.minBy(
            Comparator.comparingLong(ArrivalLog.Entry::upTo)
                .thenComparingLong(ArrivalLog.Entry::atMillis));
    Map<EventId, ArrivalLog.Entry> signs = early.of(author);
    for (int i = talk.size() - 1; i >= 0; i--) {
      Placed each = talk.get(i);
      ArrivalLog.Entry placedAt = log.of(each.id());
      ArrivalLog.Entry sign =
          placedAt == null ? signs.get(each.id()) : signs.merge(each.id(), placedAt, earlier);
      if (sign != null && each.previous() != null) signs.merge(each.previous(), sign, earlier);
    }
    return signs;
  }

  /** To say when an act was made takes the venue time, and its room's lead. */
  private boolean awaitsTime(WithdrawnTalk withdrawn) {
    return (sync.progress().homeLag().hearsHome() && !storage.time.agreesWithOthers())
        || withdrawn.isAnyAct(this::isInDoubt);
  }

  /** The order clock takes in a group's events only at its commit. */
  private boolean isInDoubt(Placed act) {
    boolean isAdvanced = act.time() - act.event().clock() > Timekeeper.CLOCK_ERROR_MILLIS;
    return (isAdvanced && storage.group().placed.contains(act)) || storage.time.isInDoubtBy(act);
  }

  private long retryAt() {
    return clock.steadyMillis() + RETRY_MILLIS;
  }

  /** The acts that were made, and came, after some talk had come. */
  private Predicate<Placed> actsAfter(
      ArrivalLog.Entry came, Map<EventId, ArrivalLog.@Nullable Entry> arrivals) {
    return act -> {
      ArrivalLog.Entry actCame = arrivals.computeIfAbsent(act.id(), log::of);
      if (actCame == null || actCame.upTo() <= came.upTo()) return false;
      long madeAt = madeAt(act);
      // In a catch-up all talk would seem earlier than an act that is dated in the future.
      boolean isFromTheFuture = madeAt > actCame.atMillis() + Timekeeper.CLOCK_ERROR_MILLIS;
      return madeAt > came.atMillis() && !(came.catchingUp() && isFromTheFuture);
    };
  }

  /** Its time in the order is free of its author's known error, but has its room's lead. */
  private long madeAt(Placed act) {
    long lead = storage.time.roomMillis(act.room()) - storage.time.venueMillis();
    return Math.max(Math.min(act.event().clock(), act.time()), act.time() - lead);
  }

  private boolean isLeftToHome(List<Placed> talk) {
    if (talk.isEmpty() || !sync.progress().homeLag().hearsHome()) return false;
    for (Placed each : talk) {
      ArrivalLog.Entry came = log.of(each.id());
      if (came == null || !came.fromHome()) return false;
    }
    return true;
  }
}
