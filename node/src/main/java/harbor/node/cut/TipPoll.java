package harbor.node.cut;

import harbor.node.commit.StoredHistory;
import harbor.node.recovery.Standing;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks every server in reach for the last events that it has in a {@link CutScope}. This is Chang's
 * echo algorithm: a server passes a new question on to the other servers among its neighbours, and
 * answers for them all.
 */
public final class TipPoll {
  private static final long TICK_MILLIS = 250;
  private static final long REPEAT_MILLIS = 1_000;

  /** A server that says nothing at all for so long, and two round trips, is beyond a split. */
  private static final long SILENCE_MILLIS = 3_000;

  /** A hall that has just been cut off must not see its ban refused: see {@code RequestQueue}. */
  private static final long SILENCE_MILLIS_MAX = 7_000;

  /** One that speaks, and not of this, is of an earlier release, or its name is forged. */
  private static final long UNANSWERED_MILLIS = 20_000;

  /**
   * For a phone's sanction in one room, on the radio and online. Its user's talk waits behind it,
   * and the servers restore what it leaves out.
   */
  private static final long ON_THE_RADIO_MILLIS_MAX = 4_000;

  private static final long ONLINE_MILLIS_MAX = 7_000;

  /** No gateway may keep a round open for good. */
  private static final long ROUND_MILLIS_MAX = 90_000;

  private static final int ROUNDS_MAX = 256;

  /** A server whose answer is awaited. */
  private static final class Witness {
    long askAt = Timers.LONG_AGO;
    long spokeAt;

    Witness(long now) {
      spokeAt = now;
    }
  }

  /** One question, and the answers so far. */
  final class Round {
    final long beganAt = timers.now();
    private final CutScope scope;
    private final Map<DeviceId, Witness> awaited = new LinkedHashMap<>();
    private final Set<DeviceId> asked = new LinkedHashSet<>();
    private final Set<Integer> lacking = new LinkedHashSet<>();

    /** Of the answers that were cut short, those that this node's own tips have yet to match. */
    private final Set<Remainder> unmatched = new LinkedHashSet<>();

    private final @Nullable Neighbour asker;
    private long matchedAsOf = -1;
    private boolean hadUnmatched;
    private long id;
    private long millisMax = ROUND_MILLIS_MAX;
    private long endedAt = Timers.NEVER;
    private boolean isVouchedFor;
    private boolean isCutShort;
    private final Set<Integer> shownLacking = new LinkedHashSet<>();

    private Round(CutScope scope, @Nullable Neighbour asker) {
      this.scope = scope;
      this.asker = asker;
      if (asker != null) asked.add(asker.device);
    }

    boolean hasEnded() {
      return endedAt != Timers.NEVER;
    }

    long endedAt() {
      return endedAt;
    }

    /** Whether every answer has come, and all that they stand for is placed here. */
    boolean isMet() {
      for (var hints = lacking.iterator(); hints.hasNext(); hints.remove())
        if (!scope.hasPlaced(hints.next(), storage)) return false;
      // Servers restore what any other act leaves out, so its latest tips are enough.
      return hasEnded() && (!scope.isFinal() || matchesAll());
    }

    private boolean matchesAll() {
      long latest = storage.store.events().latestArrival();
      if (!unmatched.isEmpty() && latest != matchedAsOf) {
        matchedAsOf = latest;
        List<Placed> own = scope.tipsIn(storage);
        unmatched.removeIf(each -> each.matches(own));
      }
      return unmatched.isEmpty();
    }

    private void noteCutShort(Remainder rest) {
      isCutShort = true;
      if (rest.matches(scope.tipsIn(storage))) return;
      unmatched.add(rest);
      hadUnmatched = scope.isFinal();
    }

    boolean hasShownLack() {
      return !shownLacking.isEmpty() || hadUnmatched;
    }

    /**
     * Whether the tips that were lacking in the earlier round have all been superseded. A server
     * that is catching up itself names ever newer tips too, but beside the same last one.
     */
    boolean goesBeyond(Round earlier) {
      return Collections.disjoint(earlier.shownLacking, shownLacking);
    }

    /** Whether a server that knows of no gap has named all its tips. */
    boolean isVouchedFor() {
      return isVouchedFor && !isCutShort;
    }
  }

  private final StoredHistory storage;
  private final TipChannel channel;
  private final Standing standing;
  private final Timers timers;
  private final Random random;
  private final Timers.Alarm tick;
  private final Map<Long, Round> byId = new BoundedMap<>(2 * ROUNDS_MAX);
  private final List<Round> running = new ArrayList<>();
  private final Map<DeviceId, Long> servedAt = new BoundedMap<>(ROUNDS_MAX);

  public TipPoll(
      StoredHistory storage, TipChannel channel, Standing standing, Timers timers, Random random) {
    this.storage = storage;
    this.channel = channel;
    this.standing = standing;
    this.timers = timers;
    this.random = random;
    this.tick = timers.alarm(this::advance);
    channel.receiveWith(this::heard);
  }

  /** With no server in reach, the round has ended at once. */
  Round begin(CutScope scope) {
    Round round = new Round(scope, null);
    run(round, random.nextLong());
    return round;
  }

  private void run(Round round, long id) {
    round.id = id;
    byId.put(id, round);
    running.add(round);
    advance();
  }

  private void advance() {
    if (running.isEmpty()) return;
    Map<DeviceId, List<Neighbour>> near = channel.serversNear();
    Set<DeviceId> ahead = new LinkedHashSet<>(standing.serversAhead());
    ahead.removeIf(device -> !channel.isServer(device));
    for (Round round : running) advance(round, near, ahead);
    running.removeIf(Round::hasEnded);
    if (!running.isEmpty()) tick.within(TICK_MILLIS);
  }

  private void advance(Round round, Map<DeviceId, List<Neighbour>> near, Set<DeviceId> ahead) {
    boolean isOnline =
        near.values().stream().flatMap(List::stream).anyMatch(each -> each.lane.isStream());
    near.forEach(
        (device, ways) -> {
          // The home server asks those, or every gateway of a network would ask every other.
          boolean isLeftToHome =
              isOnline && round.asker != null && ways.stream().anyMatch(Neighbour::saysOnline);
          if (!isLeftToHome) await(device, round);
        });
    for (DeviceId device : ahead) await(device, round);
    for (var witnesses = round.awaited.entrySet().iterator(); witnesses.hasNext(); ) {
      var each = witnesses.next();
      List<Neighbour> ways = near.getOrDefault(each.getKey(), List.of());
      if (ahead.contains(each.getKey()) || mayAnswer(each.getValue(), ways))
        askIfDue(round, each.getValue(), ways);
      else witnesses.remove();
    }
    if (!storage.isHost && !round.scope.isFinal())
      round.millisMax = isOnline ? ONLINE_MILLIS_MAX : ON_THE_RADIO_MILLIS_MAX;
    endIfAnswered(round);
  }

  /** A server has no say in its own retirement. */
  private void await(DeviceId device, Round round) {
    if (!round.scope.subjects().contains(device.user()) && round.asked.add(device))
      round.awaited.put(device, new Witness(timers.now()));
  }

  private boolean mayAnswer(Witness witness, List<Neighbour> ways) {
    long waited = timers.since(witness.spokeAt);
    for (Neighbour way : ways) {
      long patience =
          Math.min(SILENCE_MILLIS + 2L * way.lane.roundTripMillis(), SILENCE_MILLIS_MAX);
      if (waited < UNANSWERED_MILLIS && Math.min(waited, way.silentMillis()) < patience)
        return true;
    }
    return false;
  }

  private void askIfDue(Round round, Witness witness, List<Neighbour> ways) {
    if (timers.now() < witness.askAt) return;
    witness.askAt = timers.now() + REPEAT_MILLIS;
    for (Neighbour way : ways) channel.send(new TipMessage.Question(round.id, round.scope), way);
  }

  private void endIfAnswered(Round round) {
    boolean waits = !round.awaited.isEmpty() || (round.asker != null && standing.isSearching());
    if (round.hasEnded() || (waits && timers.since(round.beganAt) < round.millisMax)) return;
    round.endedAt = timers.now();
    round.awaited.clear();
    if (round.asker == null) return;
    round.isVouchedFor |= !standing.mayLackEvents();
    answer(round, round.asker);
  }

  private void answer(Round round, Neighbour to) {
    int fit = TipChannel.hintsMaxFor(to);
    // First those that this node lacks, which its asker is the likeliest to lack too.
    Set<Integer> hints = new LinkedHashSet<>();
    for (int hint : round.lacking) if (hints.size() < fit) hints.add(hint);
    boolean isKnown = hints.size() == round.lacking.size() && round.matchesAll();
    List<Placed> tips = round.scope.tipsIn(storage);
    int named = 0;
    while (named < tips.size() && hints.size() < fit) hints.add(tips.get(named++).id().hint());
    Remainder rest = named == tips.size() ? null : Remainder.of(tips, tips.get(named).time());
    channel.send(
        new TipMessage.Tips(
            round.id, round.isVouchedFor, isKnown ? rest : Remainder.UNKNOWN, List.copyOf(hints)),
        to);
  }

  private void heard(TipMessage message, Neighbour from) {
    if (channel.takeProbe(message, from, standing::mayLackEvents)) return;
    Round round = byId.get(message.round());
    if (message instanceof TipMessage.Question question) {
      if (storage.isHost) asked(question, round, from);
      return;
    }
    Witness witness = round == null ? null : round.awaited.get(from.device);
    if (round == null || witness == null) return;
    witness.spokeAt = timers.now();
    if (!(message instanceof TipMessage.Tips tips)) return;
    round.awaited.remove(from.device);
    for (int hint : tips.hints())
      if (!round.scope.hasPlaced(hint, storage)) round.lacking.add(hint);
    round.shownLacking.addAll(round.lacking);
    round.isVouchedFor |= tips.isVouchedFor();
    if (tips.rest() != null) round.noteCutShort(tips.rest());
    endIfAnswered(round);
  }

  private void asked(TipMessage.Question question, @Nullable Round known, Neighbour from) {
    TipMessage nothing = new TipMessage.Tips(question.round(), false, null, List.of());
    boolean isOfServer = channel.isServer(from.device);
    if (known != null) {
      // Its tips go back only the way that the question first came.
      if (known.asker == null || !known.asker.device.equals(from.device))
        channel.send(nothing, from);
      else if (known.hasEnded()) answer(known, from);
      else channel.send(new TipMessage.Wait(known.id), from);
    } else if (!isOfServer && !question.scope().isOpenTo(from.device.user(), storage.history())) {
      channel.send(nothing, from);
    } else if (running.size() >= ROUNDS_MAX || isTooSoonFor(from, isOfServer)) {
      channel.send(new TipMessage.Wait(question.round()), from);
    } else {
      servedAt.put(from.device, timers.now());
      Round round = new Round(question.scope(), from);
      run(round, question.round());
      if (!round.hasEnded()) channel.send(new TipMessage.Wait(round.id), from);
    }
  }

  /** A question costs every server some reads, and anyone in range can replay one. */
  private boolean isTooSoonFor(Neighbour asker, boolean isOfServer) {
    return !(isOfServer && asker.lane.isStream())
        && timers.since(servedAt.getOrDefault(asker.device, Timers.LONG_AGO)) < TICK_MILLIS;
  }
}
