package harbor.node.monitor;

import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.event.Enrolment;
import harbor.room.event.Kind;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Who is at the other end of the node's one internet link. On the node's thread. */
final class Streams {
  private static final int EVENTS_PER_READING = 2_048;

  private final Clock clock;
  private final ServerRoster serverRoster;
  private final Map<Long, UserId> open = new HashMap<>();
  private Set<UserId> atSiblings = Set.of();
  private long changedAt;
  private int messagesSinceCut;

  // The arrivals from before the start that no home server had confirmed, and are yet to be
  // counted.
  private long uncountedFrom;
  private long uncountedTo;

  Streams(Clock clock, ServerRoster serverRoster) {
    this.clock = clock;
    this.serverRoster = serverRoster;
    this.changedAt = clock.wallMillis();
  }

  /** Since when it has had some stream, or none: Unix time. */
  long changedAt() {
    return changedAt;
  }

  /** Stored while there was no stream. Nothing says when they arrive, so the next one resets it. */
  int messagesSinceCut() {
    return messagesSinceCut;
  }

  void resume(Replica replica) {
    uncountedFrom = replica.notedAtHome();
    uncountedTo = replica.arrivals().latestArrival();
  }

  /** Counts some more of the messages that were kept for the home server at the start. */
  void countEarlier(ArrivalOrder arrivals) {
    if (uncountedFrom >= uncountedTo) return;
    List<Placed> page = arrivals.placedAfter(uncountedFrom, EVENTS_PER_READING);
    for (Placed each : page)
      if (each.kind() == Kind.MESSAGE && arrivals.arrivalOf(each.id()) <= uncountedTo)
        messagesSinceCut++;
    uncountedFrom =
        page.isEmpty() ? uncountedTo : arrivals.arrivalOf(page.get(page.size() - 1).id());
  }

  void messageStored() {
    if (open.isEmpty()) messagesSinceCut++;
  }

  void opened(long peer, DeviceId device, History history) {
    // It is about to be sent away, and will be again at every attempt.
    if (history.isRevoked(device)) return;
    if (open.isEmpty()) changedAt = clock.wallMillis();
    open.put(peer, device.user());
    messagesSinceCut = 0;
    uncountedFrom = uncountedTo;
    history.enrolments(device).forEach(this::enrolled);
  }

  /** A gateway's first stream opens before its enrolment has come through it. */
  void enrolled(Enrolment enrolment) {
    if (serverRoster.enter(enrolment)) mark(enrolment.author());
  }

  void closed(long peer) {
    UserId user = open.remove(peer);
    if (user == null) return;
    if (open.isEmpty()) changedAt = clock.wallMillis();
    if (serverRoster.has(user)) mark(user);
  }

  /** The gateways that have their streams to other home servers. */
  void setAtSiblings(Set<UserId> gateways) {
    Set<UserId> before = atSiblings;
    atSiblings = gateways;
    before.forEach(this::mark);
    gateways.forEach(this::mark);
  }

  /** A stream that stalled may end after the one that replaced it has begun. */
  private void mark(UserId gateway) {
    serverRoster.mark(gateway, open.containsValue(gateway) || atSiblings.contains(gateway));
  }
}
