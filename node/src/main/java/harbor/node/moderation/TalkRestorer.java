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
import harbor.room.History;
import harbor.room.WithdrawnTalk;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.Sync;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has a server vouch for the talk and the joins that it had before the acts which withdraw them
 * were made. A cut cannot tell those from what was backdated, so the talk would stay folded, or
 * under a ban hidden, and a closing would put the members out.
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

  /** Between two slices of one author's talk, so that a flood leaves the node time for others. */
  private static final long SLICE_GAP_MILLIS = 100;

  private static final int AUTHORS_PER_TURN = 16;

  /** One author's talk in one room, or that room's joins, which are to be looked at. */
  private static final class Review {
    final long since;
    long dueAt = Timers.NEVER;
    long stirredAt;

    /** The talk after this place is in question, or with none all of it. */
    @Nullable OrderKey after;

    /** The pass that is under way. */
    @Nullable Pass pass;

    Review(long since) {
      this.since = since;
    }
  }

  /** One reading of an author's talk, a slice in each turn. */
  private static final class Pass {
    final Map<EventId, ArrivalLog.Entry> earlySigns;
    @Nullable OrderKey at;
    boolean awaitsTips;

    /** Something has come since it began, so another must follow. */
    boolean isStale;

    Pass(@Nullable OrderKey after, Map<EventId, ArrivalLog.Entry> earlySigns) {
      this.at = after;
      this.earlySigns = earlySigns;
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
  private final Map<EventId, Review> reviewsOfJoins = new TreeMap<>();

  /** The rooms in which something was passed over by times of arrival that may yet be corrected. */
  private final Set<EventId> judgedInDoubt = new HashSet<>();

  private final NotedIds noted;

  public TalkRestorer(
      StoredHistory storage, Readiness readiness, Sync sync, Clock clock, KeepSigner signer) {
    this.storage = storage;
    this.readiness = readiness;
    this.sync = sync;
    this.clock = clock;
    this.signer = signer;
    log = new ArrivalLog(storage, clock);
    early = new EarlyArrivals(storage, log);
    noted = new NotedIds(storage.store, NOTE);
    unexamined.addAll(noted.reload());
  }

  @Override
  public void reload() {
    log.reload();
    reviews.clear();
    reviewsOfJoins.clear();
    judgedInDoubt.clear();
    unexamined.clear();
    unexamined.addAll(noted.reload());
  }

  @Override
  public long dueAt() {
    if (!unexamined.isEmpty()) return clock.steadyMillis();
    long dueAt = Timers.NEVER;
    for (Review each : reviewsOfJoins.values()) dueAt = Math.min(dueAt, each.dueAt);
    for (Map<UserId, Review> inRoom : reviews.values())
      for (Review each : inRoom.values()) dueAt = Math.min(dueAt, each.dueAt);
    return dueAt;
  }

  @Override
  public void write(boolean maySign) {
    log.followClock();
    if (!log.isInDoubt()) {
      unexamined.addAll(judgedInDoubt);
      judgedInDoubt.clear();
    }
    List<Placed> placed = List.copyOf(storage.group().placed);
    List<EventId> waiting = early.ofGroup();
    boolean hasNews = !placed.isEmpty() || !waiting.isEmpty();
    if (!hasNews && log.hasBegun() && dueAt() == Timers.NEVER) return;
    boolean catchingUp = readiness.expectsMore();
    log.write(catchingUp, !waiting.isEmpty());
    waiting.forEach(early::write);
    placed.forEach(this::note);
    if (maySign) reviewWhatIsDue(catchingUp);
    Set<EventId> rooms = new HashSet<>(unexamined);
    rooms.addAll(reviews.keySet());
    rooms.addAll(reviewsOfJoins.keySet());
    rooms.addAll(judgedInDoubt);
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
        schedule(placed.room(), placed.id().author(), justBefore(placed), GATHER_MILLIS);
    } else if (kind == Kind.INVITE) {
      UserId guest = requireNonNull(placed.subject());
      if (!history.lastOfSender(placed.room(), guest, 1).isEmpty())
        schedule(placed.room(), guest, null, 0);
    } else if (kind.governs() && kind != Kind.CREATE && !unexamined.contains(placed.room())) {
      WithdrawnTalk withdrawn = history.withdrawnTalk(placed.room());
      if (withdrawn != null && withdrawn.mayBeDueTo(placed)) unexamined.add(placed.room());
    }
  }

  private static OrderKey justBefore(Placed talk) {
    return new OrderKey(talk.time() - 1, talk.id());
  }

  private void schedule(EventId room, UserId author, @Nullable OrderKey after, long delayMillis) {
    Map<UserId, Review> inRoom = reviews.computeIfAbsent(room, same -> new TreeMap<>());
    Review review = inRoom.get(author);
    if (review == null) {
      review = new Review(clock.steadyMillis());
      review.after = after;
      inRoom.put(author, review);
    } else if (review.after != null && (after == null || after.compareTo(review.after) < 0)) {
      review.after = after;
    }
    if (review.pass != null) review.pass.isStale = true;
    review.stirredAt = clock.steadyMillis();
    review.dueAt = Math.min(review.dueAt, review.stirredAt + delayMillis);
  }

  private void reviewWhatIsDue(boolean catchingUp) {
    long now = clock.steadyMillis();
    for (EventId room : unexamined.stream().sorted().collect(toList())) {
      WithdrawnTalk withdrawn = storage.history().withdrawnTalk(room);
      if (withdrawn == null) continue;
      reviewsOfJoins.computeIfAbsent(room, same -> new Review(now)).dueAt = now;
      withdrawn.authors().forEach(author -> schedule(room, author, null, 0));
    }
    unexamined.clear();
    // The joins come first, since the talk that rests on them then needs no word of its own.
    reviewsOfJoins
        .entrySet()
        .removeIf(
            each -> each.getValue().dueAt <= now && reviewJoins(each.getKey(), each.getValue()));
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
  private boolean reviewJoins(EventId room, Review review) {
    WithdrawnTalk withdrawn = storage.history().withdrawnTalk(room);
    Map<Placed, List<Placed>> joins = withdrawn == null ? Map.of() : withdrawn.joinsLeftOut();
    if (withdrawn == null || joins.isEmpty()) return true;
    Testimony testimony = new Testimony(storage, sync, log);
    long age = clock.steadyMillis() - review.since;
    review.dueAt = retryAt();
    if (age < TIPS_WAIT_MILLIS && testimony.awaitsTime(withdrawn)) return false;
    Map<List<EventId>, List<Placed>> byClosings = new LinkedHashMap<>();
    List<Placed> chosen = new ArrayList<>();
    joins.forEach(
        (join, closings) -> {
          if (!closings.stream().allMatch(testimony.actsAfter(log.of(join.id())))) return;
          byClosings.computeIfAbsent(ids(closings), same -> new ArrayList<>()).add(join);
          chosen.add(join);
        });
    if (age < HOME_WAIT_MILLIS && testimony.isLeftToHome(chosen)) return false;
    if (chosen.size() < joins.size() && log.isInDoubt()) judgedInDoubt.add(room);
    byClosings.forEach((closings, some) -> signer.readmit(room, ids(some), closings));
    return true;
  }

  /** Takes the next slice of the talk. Returns whether it is done with. */
  private boolean review(EventId room, UserId author, Review review, boolean catchingUp) {
    WithdrawnTalk withdrawn = storage.history().withdrawnTalk(room);
    if (withdrawn == null || withdrawn.isUnderAFinalBan(author)) return true;
    Pass pass = review.pass != null ? review.pass : new Pass(review.after, early.signsOf(author));
    WithdrawnTalk.Slice slice = withdrawn.after(pass.at, author);
    LostTip lostTip = new LostTip(storage, log, withdrawn, room, author);
    review.dueAt = retryAt();
    if (!slice.talk().isEmpty()) {
      Testimony testimony = new Testimony(storage, sync, log);
      long age = clock.steadyMillis() - review.since;
      if (review.pass == null && signer.isResting(room, author)) return false;
      // The deletions that show a ban to be for spam may be a little behind it.
      boolean awaitsMore =
          withdrawn.lastAwaitingTipsOf(author, anyKind -> true) != null
              || (withdrawn.banInForce(author) != null && catchingUp);
      if (age < TIPS_WAIT_MILLIS && (awaitsMore || testimony.awaitsTime(withdrawn))) return false;

      List<Placed> chosen = new ArrayList<>();
      List<LostTip.Candidate> late = new ArrayList<>();
      for (Placed each : slice.talk()) {
        Predicate<Placed> isLater = testimony.actsAfter(early.firstSignOf(each, pass.earlySigns));
        if (withdrawn.cameBefore(each, isLater)) chosen.add(each);
        else late.add(new LostTip.Candidate(each, isLater));
      }
      List<Placed> stranded = lostTip.stranded(late);
      boolean tipsAreLost =
          !catchingUp && clock.steadyMillis() - review.stirredAt >= TIPS_WAIT_MILLIS;
      if (tipsAreLost) chosen.addAll(stranded);
      removeSpam(chosen, withdrawn, author);
      // If not all fit, a deleted text must not be what shows.
      chosen.sort(Comparator.comparing(each -> each.kind() != Kind.REDACTION));
      if (age < HOME_WAIT_MILLIS && testimony.isLeftToHome(chosen)) return false;
      if (!late.isEmpty() && log.isInDoubt()) judgedInDoubt.add(room);
      if (!chosen.isEmpty())
        signer.restore(room, author, ids(chosen), withdrawn.sanctionsOf(author));
      pass.awaitsTips |= !tipsAreLost && !stranded.isEmpty();
    }
    return goOn(review, pass, slice.end(), lostTip);
  }

  private static void removeSpam(List<Placed> talk, WithdrawnTalk withdrawn, UserId author) {
    Placed ban = talk.isEmpty() ? null : withdrawn.banForSpam(author);
    if (ban != null)
      talk.removeIf(each -> withdrawn.banInForce(author) != null || each.time() <= ban.time());
  }

  /** After a slice. Returns whether the review is done with. */
  private boolean goOn(Review review, Pass pass, @Nullable OrderKey sliceEnd, LostTip lostTip) {
    pass.at = sliceEnd;
    review.pass = sliceEnd == null ? null : pass;
    long pause =
        sliceEnd != null ? SLICE_GAP_MILLIS : pass.isStale ? GATHER_MILLIS : TIPS_WAIT_MILLIS / 4;
    review.dueAt = clock.steadyMillis() + pause;
    return sliceEnd == null && !pass.isStale && !pass.awaitsTips && !lostTip.mayStrandMore();
  }

  private static List<EventId> ids(List<Placed> events) {
    return events.stream().map(Placed::id).distinct().collect(toList());
  }

  private long retryAt() {
    return clock.steadyMillis() + RETRY_MILLIS;
  }
}
