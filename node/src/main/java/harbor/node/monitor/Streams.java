package harbor.node.monitor;

import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Who is at the other end of the node's one internet link. On the node's thread. */
final class Streams {
  private final Clock clock;
  private final ServerRoster serverRoster;
  private final Map<Long, UserId> open = new HashMap<>();
  private Set<UserId> atSiblings = Set.of();
  private long changedAt;
  private int messagesSinceCut;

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

  void messageStored() {
    if (open.isEmpty()) messagesSinceCut++;
  }

  void opened(long peer, DeviceId device, History history) {
    // It is about to be sent away, and will be again at every attempt.
    if (history.isRevoked(device)) return;
    if (open.isEmpty()) changedAt = clock.wallMillis();
    open.put(peer, device.user());
    messagesSinceCut = 0;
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
