package harbor.node.link.lan;

import org.jspecify.annotations.Nullable;
import harbor.room.identity.Venue;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/**
 * One datagram on the local network.
 *
 * @param sender drawn at each start, so that a node knows its own echo and a neighbour's restart
 */
record Packet(Kind kind, int sender, byte[] body) {
  static final int HEADER_BYTES = 9;

  private static final Kind[] KINDS = Kind.values();

  /** The order is part of the wire format. */
  enum Kind {
    /** By multicast: a frame for everyone. */
    GROUP_FRAME,
    /** By multicast: empty, and only there to be heard. */
    BEACON,
    /** By subnet broadcast: "I am here". Padded to the size of the {@link #ASK} that it invites. */
    ANNOUNCE,
    /** A {@link Greeting}. */
    ASK,
    /** A {@link Greeting}, in return. */
    ANSWER,
    /** A frame for one peer. */
    PEER_FRAME,
    /** Empty: "we are not peers". */
    BYE,
    /** Empty, to a peer that has been silent. */
    PING,
    /** Empty, in return. */
    PONG
  }

  /** What a venue's packets start with. It stands for the format's version too. */
  static int tagOf(Venue venue) {
    return (int) new WireReader(Sha256.of(venue.statement("lan", new byte[0]))).fixed(4);
  }

  /** Null if the datagram is too short, or of no known kind. */
  static @Nullable Kind kindOf(byte[] datagram) {
    int ordinal = datagram.length < HEADER_BYTES ? -1 : datagram[4];
    return ordinal >= 0 && ordinal < KINDS.length ? KINDS[ordinal] : null;
  }

  static Packet decode(int tag, byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Malformed.unless((int) in.fixed(4) == tag, Flaw.UNKNOWN_VERSION);
    return new Packet(in.choice(KINDS), (int) in.fixed(4), in.bytes(in.remaining()));
  }

  byte[] encode(int tag) {
    return new WireWriter().fixed(4, tag).u8(kind.ordinal()).fixed(4, sender).bytes(body).toBytes();
  }
}
