package harbor.node.monitor;

import harbor.node.Status;
import harbor.node.delivery.UndeliveredCounts;
import harbor.node.store.Space;
import harbor.room.identity.UserId;
import harbor.sync.link.Link;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All of a node's meters at one moment. Counts run from its start, so a rate is the difference of
 * two readings.
 *
 * @param onlineChangedAt since when {@link Status#online} has been as it is: Unix time
 * @param gateways none on a phone. To a gateway, those that it hears are connected
 * @param messagesSinceCut anyone's, stored here since the node was last online. A phone counts from
 *     its start
 * @param unknownItems items of frames that were skipped, being of a later version
 * @param people none on a phone
 * @param outdated the names of the nodes that were lately refused, being of an old release
 * @param readerFaults failures of listeners and the like, which the node has survived
 */
public record Reading(
    long steadyMillis,
    long wallMillis,
    Status status,
    long onlineChangedAt,
    List<Traffic> links,
    List<Gateway> gateways,
    UndeliveredCounts underway,
    int messagesSinceCut,
    long unknownItems,
    long readerFaults,
    Waits waits,
    Space space,
    Clients clients,
    People people,
    boolean timeConfirmed,
    List<String> outdated,
    MissingHomes missingHomes) {

  /** Of frames alone: what the link wraps them in, and its own greetings, are not counted. */
  public record Traffic(
      Link.Medium medium,
      Link.Mode mode,
      int neighbours,
      long framesIn,
      long bytesIn,
      long framesOut,
      long bytesOut) {

    Traffic plus(Traffic other) {
      return new Traffic(
          medium,
          mode,
          neighbours + other.neighbours,
          framesIn + other.framesIn,
          bytesIn + other.bytesIn,
          framesOut + other.framesOut,
          bytesOut + other.bytesOut);
    }

    /** As {@code wifi_broadcast}, or {@code internet}. */
    public String name() {
      String name = medium == Link.Medium.INTERNET ? medium.name() : medium + "_" + mode;
      return name.toLowerCase(Locale.ROOT);
    }
  }

  /**
   * @param since when it last came or went: Unix time, or {@link #NEVER}
   */
  public record Gateway(UserId user, String name, boolean connected, long since) {
    public static final long NEVER = 0;
  }

  /**
   * The other home servers that a home server expects, and does not reach.
   *
   * @param names of those that it has ever heard of
   */
  public record MissingHomes(int count, List<String> names) {
    public static final MissingHomes NONE = new MissingHomes(0, List.of());
  }

  /**
   * @param signedIn the badges that have been used anywhere in the venue, and still work
   * @param active those of them who wrote a message in the last quarter of an hour
   */
  public record People(int signedIn, int active) {}

  /**
   * @param guests people whose device this node hosts, and who have called lately
   * @param connections open to the client API, from anyone
   * @param certificateEnd null under plain HTTP
   */
  public record Clients(
      int guests,
      int connections,
      int connectionsMax,
      Map<String, Long> closesByReason,
      @Nullable Instant certificateEnd) {
    public Clients(
        int guests, int connections, int connectionsMax, Map<String, Long> closesByReason) {
      this(guests, connections, connectionsMax, closesByReason, null);
    }
  }

  /** An idle node is not refused a write, so it learns of a full disk only by looking. */
  public boolean canStore() {
    return !status.storageFull() && space.freeBytes() > 0;
  }
}
