package harbor.node.monitor;

import harbor.node.Replica;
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
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * The servers whose enrolments this one holds, and since when each is connected or cut off. It is
 * kept in a note, or a gateway that is down would drop off the list at a restart. On the node's
 * thread.
 */
final class ServerRoster {
  private static final String NOTE = "monitor.gateways";
  private static final long MINUTE_MILLIS = 60_000;

  private record Entry(DeviceId device, boolean connected, long since) {}

  private final Clock clock;
  private final Map<UserId, Entry> entries = new TreeMap<>();
  private boolean isServer;
  private String saved = "";

  ServerRoster(Clock clock) {
    this.clock = clock;
  }

  void load(Replica replica) {
    isServer = isServers(replica.device().enrolment());
    String note = replica.note(NOTE);
    if (note == null && isServer) findServers(replica.history());
    if (note == null || note.isEmpty()) return;
    saved = note;
    for (String line : note.split("\n", -1)) {
      String[] fields = line.split(" ", -1);
      UserId user = new UserId(Integer.parseInt(fields[0]));
      // Earlier releases noted no time for one that was connected.
      long since = fields[2].isEmpty() ? clock.wallMillis() : Long.parseLong(fields[2]);
      entries.put(user, new Entry(new DeviceId(user, Integer.parseInt(fields[1])), false, since));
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
    StringJoiner lines = new StringJoiner("\n");
    for (Entry entry : entries.values()) {
      DeviceId device = entry.device();
      // If this server ends now, that is when a connected one was last heard.
      long cutAt = entry.connected() ? Math.max(entry.since(), thisMinute) : entry.since();
      lines.add(device.user().number() + " " + device.tag() + " " + cutAt);
    }
    String note = lines.toString();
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
