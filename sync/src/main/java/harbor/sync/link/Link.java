package harbor.sync.link;

import harbor.sync.frame.Fragments;
import java.util.OptionalInt;
import java.util.Set;

/**
 * One radio or network interface, as the protocol sees it. Frames may be lost, doubled and
 * reordered, and nothing is known of the link's speed. Calls never block and never call back.
 */
public interface Link {
  /** The peer of every frame on a broadcast link, sent or heard. */
  long EVERYONE = -1;

  /** From {@link #holderOf}: none is in sight. */
  long NO_HOLDER = -2;

  /** From {@link #holderOf}: one is about to be dialled, or the link has yet to look. */
  long HOLDER_EXPECTED = -3;

  enum Medium {
    BLUETOOTH,
    WIFI,
    /** Streams to the home server, one for each peer. They keep order, and may stall silently. */
    INTERNET
  }

  enum Mode {
    /** Everyone in range may hear a frame, and the link cannot say who that is. */
    BROADCAST,
    /**
     * A frame goes to one peer. The link reports peers, by numbers of its own, as they come and go.
     */
    UNICAST
  }

  /** How far sync depends on a radio's connections rather than on its broadcasts. */
  enum Reliance {
    /** The broadcasts serve, if the radio hears them. */
    USUAL,
    /** Connections must link everyone, so no node may count on another as a listener. */
    TREE,
    /** The same, and sync ignores the broadcasts, so the radio need not listen for them. */
    TREE_ONLY,
    /** The peers cannot supply what this node lacks: find more. */
    MORE_CONNECTIONS
  }

  /** The smallest MTU that sync works with. */
  int MTU_MIN = 100;

  /** So many radios in range are a dense crowd. */
  int DENSE_FROM = 16;

  /** The largest frame on a stream. */
  int STREAM_MTU = 16_000;

  /** See {@link #setProved}. Meanwhile every new peer is challenged at once. */
  long WARY_MILLIS = 1_800_000;

  Medium medium();

  Mode mode();

  /** The most that one call of {@link #send} takes, at least {@link #MTU_MIN}. */
  int mtu();

  /** Of a frame that may be cut into fragments. */
  default int frameBytesMax() {
    return Fragments.frameBytesMax(mtu(), medium() == Medium.INTERNET);
  }

  /** Whether these are the streams between active home servers. */
  default boolean joinsHomes() {
    return false;
  }

  /** Whether frames to a peer arrive in order and without loss, for as long as it is a peer. */
  default boolean isLossless() {
    return medium() == Medium.INTERNET;
  }

  /**
   * The fastest that this node's own radio has lately been seen to send, counting each frame's cost
   * on the air. The channel may allow much less.
   */
  default int bytesPerSecondMax() {
    return Integer.MAX_VALUE;
  }

  /**
   * How many bytes for the peer the link has taken and not yet handed to its radio. It may lag
   * behind {@link #send}. 0 if the link keeps no queue of its own.
   */
  default int queuedBytes(long peer) {
    return 0;
  }

  /** How many other radios have lately been in range, and so share the air. 0 if unknown. */
  default int radiosInRange() {
    return 0;
  }

  /** Fewer radios all see the same queue, and so slow down together. */
  default boolean isInDenseCrowd() {
    return radiosInRange() >= DENSE_FROM;
  }

  /** Only for the unicast link of a radio that chooses its own peers. */
  default void setReliance(Reliance reliance) {}

  /** Says whether talk takes this connection. A link that must give one up chooses another. */
  default void setInTree(long peer, boolean inTree) {}

  /** How many connections lie between this node and a server, for a link that can advertise it. */
  default void setDepth(OptionalInt depth) {}

  /** For a radio that advertises and dials. */
  default void setRooms(Rooms rooms) {}

  /**
   * The peer that offers a sought room, or {@link #HOLDER_EXPECTED}, or {@link #NO_HOLDER}. Anyone
   * with a badge can offer anything.
   */
  default long holderOf(int room) {
    return NO_HOLDER;
  }

  default Surroundings surroundings() {
    return Surroundings.CALM;
  }

  /** The peer has not given what it offered, so the link should find another. */
  default void rejectHolder(long peer, int room) {}

  void send(long peer, byte[] frame);

  /**
   * Tries once to reach the home server; success is reported as a new peer, under a new number.
   * Within 5 s of an attempt that is still under way, another call does nothing. A later one starts
   * an attempt beside it, and the first to succeed ends the others. Only for the dialling end of an
   * internet link.
   */
  default void dial() {}

  /**
   * Says that a peer has stopped passing events on, or has begun again. A link that chooses its
   * peers must not rely on one that is not working. A new peer is taken to be.
   */
  default void setWorking(long peer, boolean working) {}

  /**
   * Says that a peer, which may have left since, has passed or failed a challenge to prove a badge.
   * A link that chooses its peers must not rely on one that has failed, and for {@link
   * #WARY_MILLIS} must allow for strangers who come back under another name or number.
   */
  default void setProved(long peer, boolean proved) {}

  /**
   * Says that a receipt for an own event has been claimed on this link several times in vain. A
   * link whose frames may be dropped in one direction alone should find out whether it is heard.
   */
  default void receiptIsOverdue() {}

  /**
   * Says that an own event waits, and that there is nobody to take it. A link whose search has
   * slowed down should look again.
   */
  default void seekNeighbours() {}

  /** Names the partition whose broadcasts this node hears, for a link that can advertise it. */
  default void setPartition(OptionalInt name) {}

  /** Says that a stream is pinged only rarely, so that its silence means nothing. */
  default void setResting(long peer, boolean resting) {}

  /** Closes a stream that has gone silent. Its peer need not be reported as gone. */
  default void hangUp(long peer) {}

  /** The other home servers that serve, and that the one at the stream's end is in touch with. */
  default void setOtherHomes(Set<Integer> badges) {}
}
