package harbor.sync.lane;

import harbor.room.event.Event;
import harbor.room.graph.KeptLists;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import org.jspecify.annotations.Nullable;

/**
 * An event, and how it came.
 *
 * @param from null if it was made on this node, or handed to it
 * @param hops how many links it has crossed, as far as is known
 * @param claimed its sender would like a receipt
 */
public record Arrival(
    Event event, @Nullable Neighbour from, boolean bulk, boolean claimed, int hops) {
  /** In place of a number of hops. */
  public static final int REPAIRED = Item.Slice.HOPS_MAX + 2;

  /** Likewise, for an event of a crowd's roster, which its hubs pass on in their own way. */
  public static final int OF_ROSTER = REPAIRED + 1;

  private static final int USUAL_EVENT_BYTES = 200;

  /** Whether it came as an answer or out of a repair, rather than at the first attempt. */
  public boolean repaired() {
    return hops >= REPAIRED;
  }

  public boolean isOfRoster() {
    return hops == OF_ROSTER;
  }

  /** Whether its author had to send it again. */
  public boolean isSecondCopy() {
    return hops > Item.Slice.HOPS_MAX && from != null && !from.isSpeaker();
  }

  /** Whether its last hop was by Wi-Fi or the internet. */
  public boolean cameQuickly() {
    return from != null && from.lane.isHurried();
  }

  /**
   * How many events of a catch-up it counts for. A kept list takes as long as 80 messages, and if
   * it counted for one, a line that is full of lists would seem to bring next to nothing.
   */
  public int progress() {
    return KeptLists.isList(event) ? 1 + event.bytes().length / USUAL_EVENT_BYTES : 1;
  }

  public Arrival asBulk() {
    return new Arrival(event, from, true, claimed, hops);
  }

  public boolean cameBy(Link.Medium medium) {
    return from != null && from.lane.link.medium() == medium;
  }

  public boolean cameOver(Lane lane) {
    return from != null && from.lane == lane;
  }
}
