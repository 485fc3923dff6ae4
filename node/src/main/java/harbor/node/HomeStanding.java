package harbor.node;

import harbor.room.identity.UserId;
import harbor.sync.SideChannel;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.reconcile.HomeLag;
import harbor.sync.time.Timers;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a home server tell those who have dialled it that it is not level itself. To hold all that
 * such a server does proves nothing.
 */
final class HomeStanding {
  private static final long REVIEW_MILLIS = 500;

  /** The other home server may be out of this node's reach. */
  private static final long MOVE_GAP_MILLIS = 60_000;

  /** In place of a word. The badges' numbers follow. */
  private static final byte OTHER_HOMES = 64;

  /** The ordinal is sent. */
  enum Word {
    /** It goes without saying on a new stream. */
    LEVEL,
    /** Some gateway may hold what the home servers have yet to take. Phones are not told. */
    GATHERING,
    /** It is joining, or behind another home server. */
    BEHIND,
    /** It cannot store, and another home server can. */
    FULL
  }

  private final SideChannel side;
  private final HomeLag homeLag;
  private final Timers.Alarm move;
  private final Map<Lane, Word> told = new HashMap<>();
  private long reviewAt = Timers.LONG_AGO;
  private Word heard = Word.LEVEL;
  private @Nullable Lane heardOn;
  private long movedAt = Timers.LONG_AGO;

  HomeStanding(SideChannel side, HomeLag homeLag, boolean atHome) {
    this.side = side;
    this.homeLag = homeLag;
    this.move = side.timers.alarm(this::moveIfFull);
    if (!atHome) side.receiveWith(SideChannel.Topic.STANDING, this::heard);
  }

  /** What the home server at the other end of the stream last said. */
  Word heard() {
    return heardOn != null && heardOn.isOpen() ? heard : Word.LEVEL;
  }

  /** The word must be on a new stream before any digest. */
  void streamOpened() {
    reviewAt = Timers.LONG_AGO;
  }

  /** At a home server, for every turn. */
  void tell(Supplier<Word> own) {
    if (side.timers.now() < reviewAt) return;
    reviewAt = side.timers.now() + REVIEW_MILLIS;
    Word standing = own.get();
    if (standing == Word.LEVEL && told.isEmpty()) return;
    for (Lane lane : side.streams()) {
      Neighbour other = lane.neighbourTable.lastHeard();
      boolean isServer = other != null && other.saysServer();
      Word word = standing == Word.GATHERING && !isServer ? Word.LEVEL : standing;
      if (lane.link.joinsHomes() || word == told.getOrDefault(lane, Word.LEVEL)) continue;
      told.put(lane, word);
      SideChannel.send(SideChannel.Topic.STANDING, lane, new byte[] {(byte) word.ordinal()});
    }
    told.entrySet().removeIf(each -> each.getValue() == Word.LEVEL || !each.getKey().isOpen());
  }

  /** A gateway goes back to its own home server only if that is among these. */
  static void tellOfOtherHomes(SideChannel side, Set<UserId> homes) {
    ByteBuffer datagram = ByteBuffer.allocate(1 + Integer.BYTES * homes.size()).put(OTHER_HOMES);
    for (UserId home : homes) datagram.putInt(home.number());
    for (Lane lane : side.streams()) {
      Neighbour other = lane.neighbourTable.lastHeard();
      if (other != null && other.saysServer() && !lane.link.joinsHomes())
        SideChannel.send(SideChannel.Topic.STANDING, lane, datagram.array());
    }
  }

  private static Set<Integer> otherHomesIn(byte[] datagram) {
    Set<Integer> badges = new HashSet<>();
    ByteBuffer numbers = ByteBuffer.wrap(datagram, 1, datagram.length - 1);
    while (numbers.remaining() >= Integer.BYTES) badges.add(numbers.getInt());
    return badges;
  }

  private void heard(byte[] datagram, Neighbour from) {
    int number = datagram.length == 0 ? -1 : datagram[0];
    if (number == OTHER_HOMES) from.lane.link.setOtherHomes(otherHomesIn(datagram));
    if (!from.lane.isStream() || number < 0 || number >= Word.values().length) return;
    heard = Word.values()[number];
    heardOn = from.lane;
    homeLag.setHomeIsBehind(heard == Word.BEHIND || heard == Word.FULL);
    if (heard == Word.FULL) move.within(Math.max(0, MOVE_GAP_MILLIS - side.timers.since(movedAt)));
  }

  private void moveIfFull() {
    if (heardOn == null || heard() != Word.FULL) return;
    movedAt = side.timers.now();
    heardOn.link.hangUp(heardOn.peer);
  }
}
