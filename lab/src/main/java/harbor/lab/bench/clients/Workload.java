package harbor.lab.bench.clients;

import java.util.List;
import java.util.Set;

/**
 * What one run puts on a server.
 *
 * @param gateway whether the server under test is a gateway, and not the home server
 * @param clients on the server under test. Each is in the announcements and in one session room
 * @param talkers how many of those post. Each keeps a second connection
 * @param homes how many home servers are under test, and share the clients
 * @param gateways around a home server that is under test
 * @param stored messages that every node holds at the start
 * @param joins how many join one more room, in a stage of their own
 * @param votes whether those then all vote in a poll, in another
 * @param form how those with the extensions follow
 * @param textBytes of each message, beside its serial number; 0 for the lengths of real chat
 * @param rooms session rooms. The nth has an nth of the members of the first
 * @param rates messages a second, over all nodes: one stage for each
 * @param stockShare of the clients, those that sync without Harbor's extensions
 * @param lazy whether clients ask for members to be loaded lazily
 */
public record Workload(
    boolean gateway,
    int clients,
    int talkers,
    int homes,
    int gateways,
    int stored,
    int joins,
    boolean votes,
    boolean tls,
    Form form,
    int textBytes,
    int rooms,
    List<Integer> rates,
    int stageSeconds,
    int warmUpSeconds,
    double stockShare,
    boolean lazy,
    Set<Trouble> troubles,
    long seed) {
  public enum Form {
    /** The compact stream, as the app reads it. */
    COMPACT,
    /** The stream as lines of JSON. */
    LINES,
    POLLS
  }

  /** What some clients do to the server meanwhile. The others must not notice. */
  public enum Trouble {
    /** A hundred connections ask for every member, and never read the answer. */
    SLOW,
    /** One guest asks for first syncs with every member, on two hundred connections. */
    GREEDY,
    /** Made-up tokens of real guests, on fifty connections. */
    FORGED,
    /** Every five seconds, somebody is banned from the announcements. */
    BANS,
    /** After the last stage the server is killed and started, and all come back at once. */
    RESTART,

    /** In a further stage, one of several home servers is killed, and then started again. */
    KILL,

    /** The same, but it starts with an empty disk. */
    WIPE,

    /** In a further stage, one of several home servers is frozen for ten seconds. */
    FREEZE,

    /** In a further stage, several home servers are stopped and started, one after the other. */
    ROLL;

    public boolean needsSeveralHomes() {
      return compareTo(KILL) >= 0;
    }
  }

  /** The gateways around the home server, or the home server behind a gateway. */
  int otherNodes() {
    return gateway ? 1 : gateways;
  }

  int clientsOnEachOther() {
    return Math.max(2, Math.min(50, clients / 60));
  }
}
