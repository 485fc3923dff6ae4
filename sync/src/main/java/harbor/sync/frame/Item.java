package harbor.sync.frame;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One statement in a frame. None depends on another having arrived. Where an item has a {@code to},
 * it names who should answer; null means whoever is at the other end, or a hub.
 *
 * <p>{@code bulk} marks catch-up, which yields to live traffic and is not relayed unasked.
 */
public sealed interface Item {
  /** Items that concern one node of those that hear them. */
  sealed interface Addressed extends Item {
    @Nullable DeviceId to();
  }

  /**
   * An event, or consecutive pieces of one.
   *
   * @param first null if {@code bytes} is the whole event
   * @param hops how many links it had crossed before this one, up to {@link #HOPS_MAX}
   * @param claimed the sender would like a receipt
   */
  record Slice(@Nullable Piece first, byte[] bytes, boolean bulk, boolean claimed, int hops)
      implements Item {
    public static final int HOPS_MAX = 3;

    public static boolean fitsWhole(Event event, int room) {
      return event.bytes().length + 4 <= room;
    }

    public Slice withBytes(byte[] other) {
      return new Slice(first, other, bulk, claimed, hops);
    }

    /** As few slices as fit, each into {@code room} bytes. */
    public static List<Slice> cut(Event event, int room, boolean bulk, boolean claimed, int hops) {
      byte[] bytes = event.bytes();
      int clamped = Math.min(hops, HOPS_MAX);
      if (fitsWhole(event, room)) return List.of(new Slice(null, bytes, bulk, claimed, clamped));
      List<Piece> pieces = Piece.allOf(event);
      List<Slice> slices = new ArrayList<>();
      int fits = room - 10;
      for (int from = 0, to; from < bytes.length; from = to) {
        to = bytes.length - from <= fits ? bytes.length : from + fits / Piece.BYTES * Piece.BYTES;
        byte[] part = Arrays.copyOfRange(bytes, from, to);
        slices.add(new Slice(pieces.get(from / Piece.BYTES), part, bulk, claimed, clamped));
      }
      return slices;
    }

    /** Whether these are that event's true bytes. */
    public boolean isOf(Event event) {
      if (first == null) return Arrays.equals(bytes, event.bytes());
      if (!first.fits(event)) return false;
      byte[] piece = first.cutFrom(event);
      return Arrays.equals(piece, Arrays.copyOf(bytes, piece.length));
    }
  }

  /**
   * A piece that names the one after it, so that false pieces cannot get between them.
   *
   * @param next the hash of the next bead, or 0 in the last
   */
  record Bead(Piece piece, byte[] bytes, long next, boolean bulk) implements Item {
    /** To those who have the other pieces it is as good as any answer. */
    public Slice asSlice() {
      return new Slice(piece, bytes, bulk, false, Slice.HOPS_MAX);
    }
  }

  /** One share of a parcel of catch-up. Any {@code size} of them give the whole. */
  record Share(int parcel, int size, int index, byte[] bytes) implements Item {
    /** The bit of a parcel's number which says that a hub sends it unasked, as part of a rush. */
    public static final int RUSH = 1 << 15;

    public boolean isOfRush() {
      return (parcel & RUSH) != 0;
    }
  }

  /** I lack so many shares of your parcel. */
  record Shortage(@Nullable DeviceId to, int parcel, int count) implements Addressed {}

  /** One share of a block of a crowd's roster. The label's last byte says how many give it. */
  record RosterShare(int block, int index, byte[] bytes) implements Item {}

  /**
   * The blocks of the roster that this hub holds.
   *
   * @param unasked it is a server, and lists all whom it hears, so that they need not apply
   */
  record RosterList(List<Integer> blocks, boolean unasked) implements Item {}

  record BlockLack(int block, int count) {}

  /**
   * I lack so many shares of these blocks. Without any, it asks every hub for its list, or the hub
   * that it names for a place on the roster.
   */
  record RosterRequest(@Nullable DeviceId to, List<BlockLack> lacks) implements Addressed {}

  /** A stretch of the tape on which a speaker lays out the live events that it has seen. */
  sealed interface Span extends Item {
    int from();

    /** The cell after the last. */
    int end();
  }

  /** An event, and how many cells of a tape it takes. */
  record Name(int hint, int cells) {
    public static final int CELLS_MAX = 1_023;

    public Name {
      Malformed.unless(0 < cells && cells <= CELLS_MAX, Flaw.OUT_OF_RANGE);
    }

    public int bytes() {
      return cells < 128 ? 5 : 6;
    }
  }

  /**
   * The events that lie just before {@code end} on my tape.
   *
   * @param resting the tape ends here, and no more mixes will come unasked
   */
  record Index(int end, List<Name> names, boolean resting) implements Span {
    public static final int POSITIONS = 1 << 24;
    public static final int NAMES_MAX = 127;
    public static final int OVERHEAD_BYTES = 5;

    @Override
    public int from() {
      int from = end;
      for (Name name : names) from -= name.cells();
      return from;
    }
  }

  /** A random sum of the rows of my tape. Trailing zeros are left out. */
  record Mix(int from, int end, int serial, byte[] sum) implements Span {}

  /**
   * I am so many mixes behind your stream.
   *
   * @param namesFrom from where on I have missed much of its index, or {@link #NO_NAMES}
   */
  record More(@Nullable DeviceId to, int mixes, int namesFrom) implements Addressed {
    public static final int MIXES_MAX = 32;
    public static final int NO_NAMES = Integer.MAX_VALUE;

    public More {
      Malformed.unless(mixes <= MIXES_MAX, Flaw.OUT_OF_RANGE);
    }
  }

  /**
   * I hold these.
   *
   * @param checksum sent only for {@link Tone#OWED}
   */
  record Have(Tone tone, List<Integer> hints, IdChecksum checksum) implements Item {
    public Have(Tone tone, List<Integer> hints) {
      this(tone, hints, IdChecksum.ZERO);
    }
  }

  enum Tone {
    LIVE,
    BULK,
    /** Yours was the first copy that I got. */
    THANKS,
    /** I would have pushed these, had there been room. Pull those that you lack. */
    OWED
  }

  /** Send me these events and pieces. */
  record Want(
      @Nullable DeviceId to, List<Integer> hints, List<Piece> pieces, boolean bulk, Manner manner)
      implements Addressed {}

  enum Manner {
    /** Others heard these and I did not. */
    LOST,
    /** These have not been on the air for me at all, or others depend on my having them soon. */
    PLAIN,
    /** Two answers have failed, and may have been poisoned: in beads, and twice. */
    INSISTENT
  }

  /** I made this event, and would like a receipt. */
  record Claim(@Nullable DeviceId to, int hint) implements Addressed {}

  /** The event and all it needs are on my disk. Only the claimant can check the seal. */
  record Receipt(int hint, long seal) implements Item {
    public static final int SEAL_BYTES = 6;
  }

  /**
   * How many events I hold in a range, and a hash of their ids.
   *
   * @param delivered so many of the first of them are known to be at a server
   */
  record Digest(Range range, int count, long hash, int delivered) {
    public Digest(Range range, int count, long hash) {
      this(range, count, hash, 0);
    }
  }

  /**
   * How large a difference between our stores the spare air here can mend.
   *
   * @param events rounded down to a square, which travels as its root
   * @param wantsAll I am a server, and take what I lack however much it is
   * @param hasMissed I am a phone that lacks events on purpose, so my digest vouches for no room
   */
  record Appetite(int events, boolean wantsAll, boolean hasMissed) {
    public static final int EVENTS_MAX = 4_096;
    public static final Appetite WIDEST = new Appetite(EVENTS_MAX, false);

    public Appetite {
      int root = (int) Math.sqrt(Math.min(events, EVENTS_MAX));
      events = root * root;
      hasMissed &= !wantsAll;
    }

    public Appetite(int events, boolean wantsAll) {
      this(events, wantsAll, false);
    }
  }

  /**
   * Digests of ranges in ascending order.
   *
   * @param newest of the end of the first range, for those who let the rest of it go
   */
  record Summary(int salt, List<Digest> digests, @Nullable Digest newest, Appetite appetite)
      implements Item {
    public Summary(int salt, List<Digest> digests) {
      this(salt, digests, null, Appetite.WIDEST);
    }
  }

  /** Items about events that no server is known to have. */
  sealed interface Cargo extends Item {}

  /**
   * My cargo in a range. Its hints are sorted by their remainders, and each sort is added up.
   *
   * @param cutOff I have not heard of a server for a while
   * @param reply it differs from yours, so offer me that
   */
  record Manifest(
      @Nullable DeviceId to, boolean cutOff, boolean reply, Range range, List<Integer> sums)
      implements Cargo {
    public static final int SUMS_MAX = 40;

    public Manifest {
      Malformed.unless(!sums.isEmpty() && sums.size() <= SUMS_MAX, Flaw.OUT_OF_RANGE);
    }
  }

  /** I hold these, and know of no server that does. Take them along, or tell me that one has. */
  record Offer(@Nullable DeviceId to, boolean cutOff, List<Integer> hints) implements Cargo {
    public static final int HINTS_MAX = 44;

    public Offer {
      Malformed.unless(hints.size() <= HINTS_MAX, Flaw.TOO_MANY);
    }
  }

  /** The signer, a gateway or a home server, has these on disk with all that they need. */
  record ServerReceipt(SignedIds ids) implements Cargo {}

  /**
   * Get me a server's receipts for these events.
   *
   * @param needsHome a gateway's will not do
   */
  record Awaited(@Nullable DeviceId to, boolean needsHome, List<Integer> hints)
      implements Cargo, Addressed {
    public Awaited {
      Malformed.unless(hints.size() <= Offer.HINTS_MAX, Flaw.TOO_MANY);
    }
  }

  /**
   * I have asked in vain for a server's receipts for these. Fetch what you lack, and pass this on.
   *
   * @param prefixes the first eight bytes of their ids
   */
  record Overdue(@Nullable DeviceId to, List<Long> prefixes) implements Cargo {
    public Overdue {
      Malformed.unless(prefixes.size() <= Deposit.EVENTS_MAX, Flaw.TOO_MANY);
    }
  }

  /** How a claimant gets a receipt from a neighbour that lacks its events' past. */
  sealed interface Depositing extends Cargo, Addressed {}

  /** I lack the past of what you claim. Name what I must keep. */
  record DepositRequest(@Nullable DeviceId to) implements Depositing {}

  /**
   * Keep these, whether or not you can place them.
   *
   * @param prefixes the first eight bytes of their ids
   */
  record Deposit(@Nullable DeviceId to, List<Long> prefixes) implements Depositing {
    public static final int EVENTS_MAX = 22;

    public Deposit {
      Malformed.unless(!prefixes.isEmpty() && prefixes.size() <= EVENTS_MAX, Flaw.OUT_OF_RANGE);
    }
  }

  /** I have a deposit's events on disk, and keep them until a server has signed for them. */
  record DepositReceipt(@Nullable DeviceId to, long seal) implements Depositing {}

  /** A server has these, as far as I know. Unlike a receipt, this relieves nobody of custody. */
  record Delivered(List<Integer> hints) implements Cargo {
    public Delivered {
      Malformed.unless(hints.size() <= Offer.HINTS_MAX, Flaw.TOO_MANY);
    }
  }

  /**
   * A beacon: what I do on this broadcast link.
   *
   * @param brisk I am beaconing at the faster of the two paces
   * @param slow my radio broadcasts far more slowly than its connections send
   * @param frames from a hub, how many it has sent on the link, modulo 256. From a leaf, how many
   *     of 255 it hears from its parent, or 0 if it has none
   * @param crowd how many neighbours a new hub had heard when it took office, up to 255; else 0
   * @param landmarks the hubs on this link, and the faster networks, that I reach directly
   */
  record Presence(
      Office office,
      boolean brisk,
      boolean slow,
      int roundTripMillis,
      int frames,
      int crowd,
      Partition partition,
      List<Integer> landmarks)
      implements Item {
    public static final int LANDMARKS_MAX = 12;

    /** The landmark of the home server, and so of all who have a stream to it. */
    public static final int INTERNET = 2;

    public boolean reachesInternet() {
      return landmarks.contains(INTERNET);
    }

    /** Whether the sender may reach more than it had room to name. */
    public boolean isFull() {
      return landmarks.size() >= LANDMARKS_MAX;
    }
  }

  enum Office {
    LEAF,
    /** A leaf that is out of the range of many authors, so that its hub must repeat them. */
    DISTANT_LEAF,
    /** A leaf that hears no hub. */
    ORPHAN,
    /** A leaf that cannot do without the hub that it names, which has given notice. */
    OBJECTOR,
    /** A leaf that is a hub on a slower link. */
    BRIDGE,
    /** A hub that has only just taken office. */
    NEW_HUB,
    HUB,
    /** A hub that has just walked in, and may well walk on. */
    PASSING_HUB,
    /** A hub that will resign unless a leaf objects. */
    LEAVING_HUB,
    /** A hub that hardly listens, and serves only until there is a better one. */
    SLEEPING_HUB,
    /** A leaf that will take office unless another bids more. */
    BIDDER;

    public boolean isHub() {
      return compareTo(NEW_HUB) >= 0 && this != BIDDER;
    }

    /** Whether its beacon says how many it would serve. */
    public boolean hasCrowd() {
      return this == NEW_HUB || this == BIDDER;
    }
  }

  /**
   * The name that connected hubs agree on.
   *
   * @param hops how many hubs lie between the speaker and the one that the name comes from
   */
  record Partition(int name, int hops) {
    public static final int NAME_BITS = 20;
    public static final int HOPS_MAX = 11;
    public static final Partition NONE = new Partition(0, 0);

    private static final int OF_NETWORK = 1 << NAME_BITS - 1;

    public static Partition ofHub(int landmark) {
      return new Partition(landmark % OF_NETWORK, 0);
    }

    public static Partition ofNetwork(int landmark) {
      return new Partition(OF_NETWORK | landmark % OF_NETWORK, 0);
    }

    public static boolean isOfNetwork(int name) {
      return (name & OF_NETWORK) != 0;
    }

    /** The better of this and a neighbouring hub's. */
    public Partition merge(Partition other) {
      boolean better = other.name == name ? other.hops + 1 < hops : other.name > name;
      return better && other.hops < HOPS_MAX ? new Partition(other.name, other.hops + 1) : this;
    }
  }

  record Ping(@Nullable DeviceId to, int serial) implements Addressed {
    public static final int SERIAL_BYTES = 3;
  }

  record Pong(@Nullable DeviceId to, int serial) implements Addressed {}

  /**
   * I have just started, or am still recovering a lost disk. The latest event that I know myself to
   * have signed has this clock.
   */
  record Recall(long clock) implements Item {}

  /**
   * The latest events that I hold of yours, where they are later than you said. It decides whether
   * you may sign, so it names you even on a unicast link, and carries a checksum.
   */
  record Recalled(DeviceId to, List<Integer> hints) implements Addressed {}

  /** By what time do you order events? The stamp is my own clock, for you to repeat. */
  record TimeQuery(@Nullable DeviceId to, int stamp) implements Addressed {
    public static final int STAMP_BYTES = 3;
  }

  record TimeAnswer(@Nullable DeviceId to, int stamp, long millis) implements Addressed {}

  /** A gateway asks what time it is, and wants the answer sealed. */
  record VoteQuery(@Nullable DeviceId to, long nonce) implements Addressed {
    public static final int NONCE_BYTES = 6;
  }

  record Vote(@Nullable DeviceId to, long nonce, long millis, Standing standing, long seal)
      implements Addressed {
    /** What has borne out the sender's venue time. The ordinal is sent. */
    public enum Standing {
      UNCONFIRMED,
      /** It comes from the home server, directly or by the sealed answers of gateways. */
      CONFIRMED,
      /** It agrees with that of neighbours, who may share an error. */
      PROVISIONAL
    }
  }

  /** One host tells another where a room's order clock is, since that is ahead of the venue's. */
  record RoomTime(@Nullable DeviceId to, EventId room, long millis, long seal)
      implements Addressed {}

  /** Where is the order clock of this event's room? Answer only if you have placed the event. */
  record RoomTimeQuery(@Nullable DeviceId to, EventId event) implements Addressed {}

  /**
   * @param doubtedUpTo the sender vouches for its clock against the room's events after this time
   */
  record RoomTimeAnswer(
      @Nullable DeviceId to, EventId event, long millis, long doubtedUpTo, long seal)
      implements Addressed {}

  /** A hub's clock, from which listeners see the channel's queue. */
  record Pulse(int tick) implements Item {}

  /**
   * The channel is overloaded, and I speak only once in so long.
   *
   * @param step a byte: sixteen steps double the time
   */
  record Cycle(int step) implements Item {
    public static Cycle of(long millis) {
      return new Cycle((int) Math.round(16 * StrictMath.log((double) millis) / StrictMath.log(2)));
    }

    public long millis() {
      return Math.round(StrictMath.pow(2, step / 16.0));
    }
  }

  /** Items that mean something only between the two ends of a unicast link. */
  sealed interface Pairwise extends Item {}

  /** These change what the two ends know of each other, and so must keep their order. */
  sealed interface Ordered extends Pairwise {}

  /**
   * A place in the sender's count of frames.
   *
   * @param tallies how many have been sent since the number before, which shows runs of losses
   */
  record Mark(int number, int tallies) {
    public static final int NUMBERS = 1 << 13;
    public static final int TALLIES_MAX = 7;

    public static int wrap(int number) {
      return number & (NUMBERS - 1);
    }
  }

  /**
   * I keep no frame from before this number.
   *
   * @param run drawn anew whenever the count starts over
   */
  record Opening(int run, int oldest) implements Pairwise {
    public static final int RUNS = 1 << 24;
  }

  /** What follows in this frame has this number. */
  record Serial(Mark mark) implements Pairwise {}

  /** I have sent all numbers before this one. */
  record Tally(Mark mark) implements Pairwise {}

  /**
   * All frames before this number have come.
   *
   * @param missing how far beyond it those are that I know to lack, ascending
   */
  record Ack(int next, List<Integer> missing) implements Pairwise {}

  /** I cannot store, and so pass nothing on; or I can again. */
  record Storage(boolean works) implements Ordered {}

  /**
   * The slice that follows has this place in the connection's history.
   *
   * @param lag it is deflated, with a dictionary that ends so many places earlier; or {@link
   *     #PLAIN}
   */
  record Indexed(int index, int lag, int checksum) implements Pairwise {
    public static final int PLAIN = 255;
  }

  /** I could not inflate the slice with this index. */
  record Unreadable(int index) implements Pairwise {}

  /**
   * This event goes along the tree of this root, which is not its author.
   *
   * @param foreign it came from another link, and so may have entered the mesh in several places
   */
  record Origin(int hint, int root, boolean foreign) implements Pairwise {}

  /** Those of my routes that have changed. If there are none, forget all of mine. */
  record Routes(List<Route> routes) implements Ordered {}

  /**
   * @param root three bytes that stand for a node
   * @param throughYou so push me the events that spread from there
   */
  record Route(int root, int distance, boolean throughYou) {
    public static final int BYTES = 4;
    public static final int UNREACHABLE = 15;

    public static int rootOf(DeviceId device) {
      return (int) SplitMix.of(device) & 0xffffff;
    }
  }

  /**
   * Where I stand in the tree.
   *
   * @param beat one byte, which the root of a tree that spans a crowd counts up
   * @param path my ancestors, from the root to my parent, each by {@link #stepOf two bytes}
   * @param role what I have chosen you for
   * @param partition the one whose broadcasts reach me, directly or through an ancestor
   * @param listens I hear them myself
   */
  record Stand(
      Root root,
      int beat,
      List<Integer> path,
      Role role,
      AirPlan plan,
      int partition,
      boolean listens)
      implements Ordered {
    public static final int DEPTH_MAX = 40;
    public static final int NO_PARTITION = 0;
    public static final Stand OUTSIDE =
        new Stand(Root.NONE, List.of(), Role.NONE, AirPlan.LISTENERS_FEED);

    public Stand(Root root, List<Integer> path, Role role, AirPlan plan) {
      this(root, 0, path, role, plan, NO_PARTITION, false);
    }

    /** A node's name in paths, from its name in routes. */
    public static int stepOf(int name) {
      return name & 0xffff;
    }

    public boolean isInside() {
      return root.rank() != Root.Rank.NONE;
    }

    public Stand withBeat(int other) {
      return new Stand(root, other, path, role, plan, partition, listens);
    }

    public Stand withoutPlan() {
      return new Stand(root, path, role, AirPlan.LISTENERS_FEED);
    }

    public boolean isWell() {
      return root.isWell() && path.isEmpty();
    }

    public int depth() {
      return path.size();
    }
  }

  /**
   * A change to the rooms that I want of you.
   *
   * @param readers for each room, about how many read it here and behind me. 0 ends it
   * @param all I want every other room too
   * @param checksum of all the rooms that I now want. If it is that of these, there are no others
   */
  record Subscribe(Map<Integer, Integer> readers, boolean all, int checksum) implements Ordered {
    public static final int ROOMS_MAX = 127;

    public static int roomsIn(int bytes) {
      return Math.min(ROOMS_MAX, (bytes - 7) / 7);
    }
  }

  /** My list of your rooms does not fit your checksum. Tell me all of them. */
  record Resubscribe() implements Ordered {}

  enum Role {
    NONE,
    PARENT,
    CROSSING
  }

  /**
   * A datagram of another part of the node, and the form of every item that a later version adds.
   * It states its length, so a node that does not know its kind can skip it.
   */
  record Extension(int kind, byte[] body) implements Item {}

  /** The items by which a node pulls single rooms. */
  sealed interface Pulling extends Addressed {}

  /**
   * Answer this, or pass it on towards someone who can.
   *
   * @param tag drawn by the first to ask, and kept by every relay, so that a loop shows
   * @param hops how many relays have passed it on
   * @param urgent a user is waiting
   * @param reach if not 0, relays may pass it on by broadcast; and so many in a row that know no
   *     way may pass it to all their peers
   * @param partsHeld how many parts of the reply have come already
   */
  record Query(
      @Nullable DeviceId to,
      int tag,
      int hops,
      boolean urgent,
      int reach,
      int partsHeld,
      Question question)
      implements Pulling {
    public static final int TAG_BYTES = 2;
    public static final int HOPS_MAX = 31;
    public static final int REACH_MAX = 7;

    public Query(
        @Nullable DeviceId to, int tag, int hops, boolean urgent, int reach, Question question) {
      this(to, tag, hops, urgent, reach, 0, question);
    }

    /** With a reach, a query of the whole store is for a server, and phones pass it on. */
    public boolean isOfAServersStore() {
      return question.topic() == Question.STORE && reach > 0;
    }

    public boolean isOfANeighboursStore() {
      return question.topic() == Question.STORE && reach == 0;
    }

    /** Its question, if that compares two neighbours' whole stores. */
    public Question.@Nullable Compare ofStore() {
      return question instanceof Question.Compare compare && isOfANeighboursStore()
          ? compare
          : null;
    }

    public Query holding(int parts) {
      return new Query(to, tag, hops, urgent, reach, parts, question);
    }
  }

  /**
   * An {@link Answer} to your query, or a share of it: any {@code parts} of them give all of it.
   */
  record Reply(@Nullable DeviceId to, int tag, int index, int parts, byte[] bytes)
      implements Pulling {
    public static final int PARTS_MAX = 128;

    public Reply {
      Malformed.unless(0 < parts && parts <= PARTS_MAX, Flaw.OUT_OF_RANGE);
    }
  }

  /** Send me these events, which you have named, or get them from whoever named them to you. */
  record Get(@Nullable DeviceId to, boolean urgent, List<Integer> hints) implements Pulling {}

  /** I cannot get you these. */
  record Lack(@Nullable DeviceId to, List<Integer> hints) implements Pulling {}

  /**
   * I hear about a tenth of the broadcasts, and have no connection. Repeat what is meant for me.
   */
  record Asleep() implements Item {}

  /**
   * Send me the enrolments of these devices.
   *
   * @param bulk only catch-up waits for them
   */
  record WhoIs(@Nullable DeviceId to, List<DeviceId> devices, boolean bulk) implements Addressed {
    public WhoIs(@Nullable DeviceId to, List<DeviceId> devices) {
      this(to, devices, false);
    }
  }
}
