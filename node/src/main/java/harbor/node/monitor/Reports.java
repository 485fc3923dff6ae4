package harbor.node.monitor;

import static java.util.Objects.requireNonNull;

import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.link.Link;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What each server says of itself for the status page. Reports share the streams to the home
 * servers, which prove whose they are, and never reach sync or a radio. A home server passes them
 * on to the other home servers, and to a gateway only while someone has that gateway's page open.
 */
public final class Reports {
  private static final int BYTES_MAX = 4_000;

  /** No frame of sync begins so, since it would be of version 0. */
  private static final int MARK = 0;

  private static final long GAP_MILLIS = 10_000;
  private static final long FRESH_MILLIS = 30_000;

  private record Peer(Link link, long number) {}

  private record Report(UserId server, boolean isWatched, String body, long cameAt) {
    byte[] frame() {
      WireWriter out = new WireWriter().u8(MARK);
      server.write(out);
      return out.bool(isWatched).sizedText(body).toBytes();
    }
  }

  private final Clock clock;
  private final Map<Peer, UserId> peers = new HashMap<>();

  private final Set<Peer> unsorted = new HashSet<>();

  /** The peers that are servers, among a home server's thousands of phones. */
  private final Map<Peer, Role> servers = new HashMap<>();

  private final Map<UserId, Report> latest = new ConcurrentHashMap<>();
  private volatile long watchedUntil = Long.MIN_VALUE;

  Reports(Clock clock) {
    this.clock = clock;
  }

  /** Gives null for a badge that is unknown or revoked. */
  static Function<UserId, @Nullable Role> rolesIn(History history) {
    return user -> {
      Badge badge = history.badgeOf(user);
      return badge == null || history.isBadgeRevoked(user) ? null : badge.role();
    };
  }

  static boolean isReport(byte[] frame) {
    return frame.length > 0 && frame[0] == MARK;
  }

  /** The recent ones, this node's own too. To ask, from any thread, is to watch. */
  public Map<UserId, String> read() {
    watchedUntil = clock.steadyMillis() + FRESH_MILLIS;
    Map<UserId, String> bodies = new TreeMap<>();
    for (Report each : latest.values()) if (isFresh(each)) bodies.put(each.server(), each.body());
    return bodies;
  }

  void opened(Link link, long peer, UserId user) {
    peers.put(new Peer(link, peer), user);
    unsorted.add(new Peer(link, peer));
  }

  void closed(Link link, long number) {
    Peer peer = new Peer(link, number);
    UserId user = peers.remove(peer);
    unsorted.remove(peer);
    if (servers.remove(peer) != null) latest.remove(user);
  }

  /** Sends this node's own report, if one is due. */
  void offer(UserId own, Supplier<String> body, Function<UserId, @Nullable Role> roles) {
    long now = clock.steadyMillis();
    boolean isWatched = now < watchedUntil;
    Report last = latest.get(own);
    if (last != null && now - last.cameAt() < GAP_MILLIS && last.isWatched() == isWatched) return;
    Report report = new Report(own, isWatched, body.get(), now);
    latest.put(own, report);
    // A stream can open before its enrolment is here.
    unsorted.removeIf(
        peer -> {
          Role role = roles.apply(requireNonNull(peers.get(peer)));
          if (role != null && isServer(role)) servers.put(peer, role);
          return role != null;
        });
    passOn(report, true);
  }

  void heard(Link link, long number, byte[] frame, Function<UserId, @Nullable Role> roles) {
    Peer from = new Peer(link, number);
    UserId sender = peers.get(from);
    Role role = sender == null ? null : roles.apply(sender);
    Report report = isServer(role) ? decode(frame) : null;
    if (report == null || !isServer(roles.apply(report.server()))) return;
    if (role == Role.GATEWAY && !report.server().equals(sender)) return;

    Report before = latest.put(report.server(), report);
    servers.put(from, requireNonNull(role));
    passOn(report, role == Role.GATEWAY);
    if (role == Role.GATEWAY && report.isWatched() && (before == null || !before.isWatched()))
      for (Report each : latest.values()) if (isFresh(each)) send(from, each);
  }

  private void passOn(Report report, boolean toHomes) {
    servers.forEach(
        (peer, role) -> {
          Report theirs = latest.get(peers.get(peer));
          if (role == Role.HOME ? toHomes : theirs != null && theirs.isWatched())
            send(peer, report);
        });
  }

  private void send(Peer to, Report report) {
    if (!report.server().equals(peers.get(to))) to.link().send(to.number(), report.frame());
  }

  private @Nullable Report decode(byte[] frame) {
    if (frame.length > BYTES_MAX) return null;
    try {
      WireReader in = new WireReader(frame);
      in.u8();
      return new Report(UserId.read(in), in.bool(), in.text(in.varint()), clock.steadyMillis());
    } catch (Malformed e) {
      return null;
    }
  }

  private boolean isFresh(Report report) {
    return clock.steadyMillis() - report.cameAt() < FRESH_MILLIS;
  }

  private static boolean isServer(@Nullable Role role) {
    return role == Role.GATEWAY || role == Role.HOME;
  }
}
