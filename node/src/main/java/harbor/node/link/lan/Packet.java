package harbor.node.link.lan;

import harbor.room.identity.Venue;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One datagram on the local network. A frame goes behind its kind alone: it names its own venue,
 * and there are several for every message. Any other packet has the venue's tag and its sender too.
 *
 * @param sender drawn at each start, so that a node knows its own echo and a neighbour's restart; 0
 *     in a frame
 */
record Packet(Kind kind, int sender, byte[] body) {
  static final int HEADER_BYTES = 9;
  static final int FRAME_HEADER_BYTES = 1;

  private static final Kind[] KINDS = Kind.values();

  /** The order is part of the wire format. */
  enum Kind {
    /** By multicast: a frame for everyone. */
    GROUP_FRAME,
    /** By multicast: only there to be heard. Empty, or a size for {@link LargeFrames}. */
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
    PONG,
    /** To one address, on either port: a cookie, and "is there a node?" */
    PROBE,
    /** In return, from the node's own port: the same cookie. */
    HERE,
    /** To a peer, about the size of datagrams: see {@link PathMtu}. */
    SIZE,
    /** Part of a frame for one peer: see {@link Fragmenter}. */
    FRAGMENT,
    /** Empty, by multicast, for nodes of any venue: see {@link OtherVenues}. */
    ROLL_CALL;

    boolean isFrame() {
      return this == GROUP_FRAME || this == PEER_FRAME;
    }
  }

  /** The mark of a venue's packets. It stands for the format's version too. */
  static int tagOf(Venue venue) {
    return (int) new WireReader(Sha256.of(venue.statement("lan", new byte[0]))).fixed(4);
  }

  /** Null if the datagram is empty, or of no known kind. */
  static @Nullable Kind kindOf(byte[] datagram) {
    int ordinal = datagram.length == 0 ? -1 : datagram[0];
    return ordinal >= 0 && ordinal < KINDS.length ? KINDS[ordinal] : null;
  }

  /** The datagram must be as long as a header, and not a frame. */
  static int tagIn(byte[] datagram) {
    WireReader in = new WireReader(datagram);
    in.u8();
    return (int) in.fixed(4);
  }

  static Packet decode(int tag, byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Kind kind = in.choice(KINDS);
    if (kind.isFrame()) return new Packet(kind, 0, in.bytes(in.remaining()));
    Malformed.unless((int) in.fixed(4) == tag, Flaw.UNKNOWN_VERSION);
    return new Packet(kind, (int) in.fixed(4), in.bytes(in.remaining()));
  }

  /** Of the datagram. */
  int length() {
    return (kind.isFrame() ? FRAME_HEADER_BYTES : HEADER_BYTES) + body.length;
  }

  byte[] encode(int tag) {
    WireWriter out = new WireWriter().u8(kind.ordinal());
    if (!kind.isFrame()) out.fixed(4, tag).fixed(4, sender);
    return out.bytes(body).toBytes();
  }
}
