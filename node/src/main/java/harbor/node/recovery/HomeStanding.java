package harbor.node.recovery;

import harbor.node.replication.Continuity;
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
public final class HomeStanding {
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

  public record Notice(Word word, Continuity continuity) {
    static final Notice WELL = new Notice(Word.LEVEL, Continuity.UNBROKEN);

    byte[] encode() {
      return new byte[] {(byte) word.ordinal(), (byte) continuity.ordinal()};
    }
  }

  private final SideChannel side;
  private final HomeLag homeLag;
  private final Timers.Alarm move;
  private final Map<Lane, Notice> told = new HashMap<>();
  private long reviewAt = Timers.LONG_AGO;
  private Notice heard = Notice.WELL;
  private @Nullable Lane heardOn;
  private Set<Integer> otherHomes = Set.of();
  private @Nullable Lane otherHomesOn;
  private long movedAt = Timers.LONG_AGO;

  public HomeStanding(SideChannel side, HomeLag homeLag, boolean atHome) {
    this.side = side;
    this.homeLag = homeLag;
    this.move = side.timers.alarm(this::moveIfFull);
    if (!atHome) side.receiveWith(SideChannel.Topic.STANDING, this::heard);
  }

  /** What the home server at the other end of the stream last said. */
  Word heard() {
    return current().word();
  }

  Continuity continuity() {
    return current().continuity();
  }

  /** Whether the home server at the stream's end has said that it is in touch with this one. */
  public boolean isInTouchWith(int home) {
    return otherHomesOn != null && otherHomesOn.isOpen() && otherHomes.contains(home);
  }

  private Notice current() {
    return heardOn != null && heardOn.isOpen() ? heard : Notice.WELL;
  }

  /** The word must be on a new stream before any digest. */
  public void streamOpened() {
    reviewAt = Timers.LONG_AGO;
  }

  /** At a home server, for every turn. */
  public void tell(Supplier<Notice> own) {
    if (side.timers.now() < reviewAt) return;
    reviewAt = side.timers.now() + REVIEW_MILLIS;
    Notice standing = own.get();
    if (standing.equals(Notice.WELL) && told.isEmpty()) return;
    for (Lane lane : side.streams()) {
      Neighbour other = lane.neighbourTable.lastHeard();
      boolean isServer = other != null && other.saysServer();
      Word word = standing.word() == Word.GATHERING && !isServer ? Word.LEVEL : standing.word();
      Notice notice = new Notice(word, standing.continuity());
      if (lane.link.joinsHomes() || notice.equals(told.getOrDefault(lane, Notice.WELL))) continue;
      told.put(lane, notice);
      SideChannel.send(SideChannel.Topic.STANDING, lane, notice.encode());
    }
    told.entrySet()
        .removeIf(each -> each.getValue().equals(Notice.WELL) || !each.getKey().isOpen());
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
    if (number == OTHER_HOMES && from.lane.isStream()) {
      otherHomes = otherHomesIn(datagram);
      otherHomesOn = from.lane;
      from.lane.link.setOtherHomes(otherHomes);
    }
    if (!from.lane.isStream() || number < 0 || number >= Word.values().length) return;
    if (datagram.length < 2) return;
    Word word = Word.values()[number];
    heard = new Notice(word, Continuity.of(datagram[1]));
    heardOn = from.lane;
    homeLag.setHomeIsBehind(word == Word.BEHIND || word == Word.FULL);
    if (word == Word.FULL) move.within(Math.max(0, MOVE_GAP_MILLIS - side.timers.since(movedAt)));
  }

  private void moveIfFull() {
    if (heardOn == null || heard() != Word.FULL) return;
    movedAt = side.timers.now();
    heardOn.link.hangUp(heardOn.peer);
  }
}
