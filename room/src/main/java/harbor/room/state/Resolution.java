package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.EventId;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Walks the resolved order: section 5.1 of the protocol.
 *
 * <p>An author picks the levels that rank its event, so a banned moderator who once ranked high can
 * always get in ahead of the ban. A cut therefore also strikes what stood before it, and then the
 * walk starts again without that. One walk is usual, and there are never more than four.
 *
 * <p>An old rank could also get an event, or a friend's that it follows, in ahead of whatever would
 * have stopped it. So once the cuts are known, what they did not keep is ranked as they left its
 * author, and if that changes any rank the room is resolved again.
 */
final class Resolution {
  /** The third gives back what a cut took that stood only by an old rank. More need not settle. */
  private static final int ROUNDS_MAX = 3;

  /** After this many walks the losers are struck too, or each walk could let in one more. */
  private static final int WALKS_STRIKING_WINNERS = 1;

  private static final int WALKS_MAX = 4;

  /** What all the walks of one room have in common. */
  private record Input(
      StateGraph graph,
      Contenders contenders,
      Precedence precedence,
      Cuts cuts,
      Revocations revocations,
      WitnessedJoins witnessed) {}

  private final Input input;
  private final List<Placed> order;
  private final List<Placed> contenders = new ArrayList<>();
  private final Walk walk;
  private final Admissions admissions;
  private final Authorization authorization;
  private final Map<EventId, Verdict> rejections;

  /** One walk, which passes over what is struck. */
  private Resolution(Input input, List<Placed> order, Map<EventId, Verdict> struck) {
    this.input = input;
    this.order = order;
    walk = new Walk(input.graph(), input.witnessed());
    rejections = new HashMap<>(struck);
    admissions = new Admissions(input.graph(), walk, input.cuts(), input.revocations());
    authorization = admissions.authorization();
    for (Placed event : order) giveTurn(event);
  }

  static Resolution of(
      StateGraph graph,
      Contenders contenders,
      Cuts cuts,
      Revocations revocations,
      WitnessedJoins witnessed) {
    Input input =
        new Input(
            graph, contenders, new Precedence(graph, contenders), cuts, revocations, witnessed);
    Map<EventId, Long> lowered = Map.of();
    for (int round = 1; ; round++) {
      Map<EventId, Long> ranks = lowered;
      List<Placed> order =
          ResolvedOrder.of(
              graph, contenders, event -> ranks.getOrDefault(event.id(), graph.citedLevel(event)));
      Resolution result = along(order, input);
      if (round == ROUNDS_MAX) return result;
      lowered = result.loweredRanks();
      if (lowered.equals(ranks)) return result;
    }
  }

  /** The contenders that, by this result, claim more than their senders had left. */
  private Map<EventId, Long> loweredRanks() {
    Map<EventId, Long> lowered = new HashMap<>();
    for (Placed event : contenders) {
      long left =
          isOutsiders(event)
              ? ResolvedOrder.BELOW_EVERY_LEVEL
              : authorization.levelLeft(event, reachingBack(event));
      if (left < input.graph().citedLevel(event)) lowered.put(event.id(), left);
    }
    return lowered;
  }

  private boolean isOutsiders(Placed contender) {
    return !walk.stands(contender) && (authorization.isRemoved(contender) || !hasWayIn(contender));
  }

  private static Resolution along(List<Placed> order, Input input) {
    Map<EventId, Verdict> struck = new HashMap<>();
    for (int walks = 1; ; walks++) {
      Resolution attempt = new Resolution(input, order, struck);
      if (walks == WALKS_MAX || !attempt.strikeWinners(struck)) return attempt;
      if (walks > WALKS_STRIKING_WINNERS) attempt.strikeLosers(struck);
    }
  }

  /** All state events, each after what it cites. */
  List<Placed> order() {
    return order;
  }

  Walk walk() {
    return walk;
  }

  /** The contenders that do not stand, and why. */
  Map<EventId, Verdict> rejections() {
    return rejections;
  }

  private void giveTurn(Placed event) {
    boolean contends = input.contenders().contains(event);
    if (contends) contenders.add(event);
    if (contends && !rejections.containsKey(event.id())) {
      Verdict verdict = authorization.ofContender(event);
      if (verdict.isAccepted()) {
        admissions.stand(event);
        return;
      }
      if (verdict == Verdict.OVERRULED) walk.overrule(event);
      rejections.put(event.id(), verdict);
    }
    walk.pass(event);
  }

  private boolean hasWayIn(Placed contender) {
    return admissions.isAccepted(requireNonNull(input.graph().membershipOf(contender)));
  }

  /** From the end, so that a cut which is struck itself strikes nothing. */
  private boolean strikeWinners(Map<EventId, Verdict> struck) {
    int struckBefore = struck.size();
    for (int i = contenders.size() - 1; i >= 0; i--) {
      Placed event = contenders.get(i);
      if (!walk.stands(event)) continue;
      Predicate<Step> counts = striking(event, struck);
      Verdict verdict = authorization.byCuts(event, counts);
      if (verdict == null && !hasWayIn(event) && authorization.isLeftOut(event, counts)) {
        verdict = Verdict.NOT_JOINED;
      }
      if (verdict != null) struck.put(event.id(), verdict);
    }
    return struck.size() > struckBefore;
  }

  private void strikeLosers(Map<EventId, Verdict> struck) {
    for (Placed event : contenders) {
      if (walk.stands(event) || struck.containsKey(event.id())) continue;
      Verdict verdict = authorization.byCuts(event, striking(event, struck));
      if (verdict != null) struck.put(event.id(), verdict);
    }
  }

  private Predicate<Step> striking(Placed event, Map<EventId, Verdict> struck) {
    return reachingBack(event).and(cut -> !struck.containsKey(cut.event().id()));
  }

  /** Else a cut could undo the acts that its author's own level rests on, or its author's past. */
  private Predicate<Step> reachingBack(Placed event) {
    UserId sender = event.roomEvent().sender();
    return cut ->
        !cut.event().roomEvent().sender().equals(sender)
            && !input.precedence().follows(cut.event(), event);
  }
}
