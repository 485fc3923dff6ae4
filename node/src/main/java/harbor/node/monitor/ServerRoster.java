package harbor.node.monitor;

import harbor.node.Replica;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The servers whose enrolments this one holds, and since when each is connected or cut off. It is
 * kept in a note, or a gateway that is down would drop off the list at a restart. On the node's
 * thread.
 */
final class ServerRoster {
  private static final Note<List<Line>> NOTE =
      new Note<>("monitor.gateways", Line.CODEC.list("\n"));
  private static final long MINUTE_MILLIS = 60_000;

  private record Entry(DeviceId device, boolean connected, long since) {}

  /** Earlier releases noted no time for one that was connected. */
  private record Line(DeviceId device, @Nullable Long cutAt) {
    static final Codec<Line> CODEC =
        Codec.fields(
            " ",
            fields ->
                new Line(
                    new DeviceId(
                        new UserId(Integer.parseInt(fields[0])), Integer.parseInt(fields[1])),
                    fields[2].isEmpty() ? null : Long.valueOf(fields[2])),
            line ->
                List.of(
                    line.device.user().number(),
                    line.device.tag(),
                    Objects.toString(line.cutAt, "")));
  }

  private final Clock clock;
  private final Map<UserId, Entry> entries = new TreeMap<>();
  private boolean isServer;
  private List<Line> saved = List.of();

  ServerRoster(Clock clock) {
    this.clock = clock;
  }

  void load(Replica replica) {
    isServer = isServers(replica.device().enrolment());
    List<Line> note = NOTE.read(replica);
    if (note == null && isServer) findServers(replica.history());
    if (note == null) return;
    saved = note;
    for (Line line : note) {
      long since = line.cutAt == null ? clock.wallMillis() : line.cutAt;
      entries.put(line.device.user(), new Entry(line.device, false, since));
    }
  }

  /** For a store that was filled before this node kept the list. */
  private void findServers(History history) {
    for (UserId user : history.users()) {
      for (Event each : history.introductionOf(user))
        if (each instanceof Enrolment enrolment) enter(enrolment);
    }
  }

  /** Called at intervals and not at each change, so that a flapping line costs few writes. */
  void save(Replica replica) {
    long thisMinute = clock.wallMillis() / MINUTE_MILLIS * MINUTE_MILLIS;
    List<Line> note = new ArrayList<>();
    for (Entry entry : entries.values()) {
      // If this server ends now, that is when a connected one was last heard.
      long cutAt = entry.connected() ? Math.max(entry.since(), thisMinute) : entry.since();
      note.add(new Line(entry.device(), cutAt));
    }
    if (note.equals(saved)) return;
    replica.putNote(
        NOTE,
        note,
        refusal -> {
          if (refusal == null) saved = note;
        });
  }

  /** Returns whether it belongs here. A gateway that is set up anew takes its badge's place. */
  boolean enter(Enrolment enrolment) {
    if (!isServer || !isServers(enrolment)) return false;
    Entry known = entries.get(enrolment.author());
    if (known != null && known.connected()) return true;
    long since = known == null ? Reading.Gateway.NEVER : known.since();
    entries.put(enrolment.author(), new Entry(enrolment.device(), false, since));
    return true;
  }

  static boolean isServers(Enrolment enrolment) {
    return enrolment.badge().role() == Role.GATEWAY || enrolment.badge().role() == Role.HOME;
  }

  /** A gateway has no streams from the others, so it goes by those that it hears. */
  void markOnly(Set<UserId> heard, UserId own) {
    for (UserId each : entries.keySet()) mark(each, each.equals(own) || heard.contains(each));
  }

  boolean has(UserId user) {
    return entries.containsKey(user);
  }

  void mark(UserId gateway, boolean connected) {
    Entry entry = entries.get(gateway);
    if (entry == null || entry.connected() == connected) return;
    entries.put(gateway, new Entry(entry.device(), connected, clock.wallMillis()));
  }

  int revokedHomes(History history) {
    int count = 0;
    for (UserId each : entries.keySet()) {
      Badge badge = history.badgeOf(each);
      if (badge != null && badge.role() == Role.HOME && history.isBadgeRevoked(each)) count++;
    }
    return count;
  }

  /** A revoked server is not missed. */
  List<Reading.Gateway> servers(Role role, History history) {
    List<Reading.Gateway> gateways = new ArrayList<>();
    for (Entry entry : entries.values()) {
      List<Enrolment> enrolments = history.enrolments(entry.device());
      if (enrolments.isEmpty() || history.isRevoked(entry.device())) continue;
      if (enrolments.get(0).badge().role() != role) continue;
      String name = enrolments.get(0).badge().name();
      gateways.add(
          new Reading.Gateway(entry.device().user(), name, entry.connected(), entry.since()));
    }
    return gateways;
  }
}
