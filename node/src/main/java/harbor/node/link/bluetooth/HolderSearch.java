package harbor.node.link.bluetooth;

import harbor.sync.link.Link;
import harbor.sync.link.Rooms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a <em>holder</em> for each room in which this phone is behind: a phone in sight that offers
 * the room. The search itself puts nothing on the air. See journal/history-in-one-hop.md.
 */
final class HolderSearch {
  /** By then a radio that has just come on has heard every advertiser in a crowd. */
  private static final long LOOK_MILLIS = 2_500;

  /** A dial takes seconds, so the first is not wasted on whoever was heard first. */
  private static final long GLANCE_MILLIS = 750;

  /** For so long a search is worth scanning all the time. */
  private static final long EAGER_MILLIS = 30_000;

  /** The others wait their turn, so that the mesh keeps some of the connections. */
  private static final int ROOMS_AT_ONCE = 4;

  /** Advertisements can be made up, so a room gets so many dials, and then two a minute. */
  private static final int DIALS_PER_ROOM = 6;

  private static final double DIAL_GAP_MILLIS = 30_000;
  private static final long REJECTION_MILLIS = 120_000;
  private static final int FAILURES_PER_PHONE = 3;

  private static final class Room {
    final long soughtAtMillis;
    final LeakyBucket dials = new LeakyBucket(1 / DIAL_GAP_MILLIS, DIALS_PER_ROOM);

    /** Those in sight or connected. A phone with many rooms does not offer all at once. */
    final Set<Integer> holders = new HashSet<>();

    /** Of those, the ones that offer only its page. */
    final Set<Integer> partial = new HashSet<>();

    boolean wantsHistory;
    boolean hasConnection;

    Room(long soughtAtMillis) {
      this.soughtAtMillis = soughtAtMillis;
    }

    boolean wantsDial(long nowMillis) {
      return !hasConnection && dials.level(nowMillis) <= DIALS_PER_ROOM - 1;
    }
  }

  private final Sightings sightings;
  private final Random random;
  private final long switchedOnAtMillis;

  /** By phone and room together. */
  private final PhoneTable<Long> rejectedAt = new PhoneTable<>(64);

  private final PhoneTable<Integer> failures = new PhoneTable<>(32);

  /** The most pressing first. */
  private Map<Integer, Room> rooms = Map.of();

  HolderSearch(Sightings sightings, Random random, long nowMillis) {
    this.sightings = sightings;
    this.random = random;
    this.switchedOnAtMillis = nowMillis;
  }

  void seek(Rooms sought, long nowMillis) {
    Map<Integer, Room> before = rooms;
    rooms = new LinkedHashMap<>();
    for (int hint : sought.pagesSought()) {
      Room room = before.getOrDefault(hint, new Room(nowMillis));
      room.wantsHistory = false;
      rooms.put(hint, room);
    }
    for (int hint : sought.historiesSought()) {
      Room room = before.getOrDefault(hint, new Room(nowMillis));
      room.wantsHistory = true;
      rooms.put(hint, room);
    }
  }

  void reject(int phone, int room, long nowMillis) {
    rejectedAt.put(phone ^ room, nowMillis);
  }

  void dialFailed(int phone) {
    if (!rooms.isEmpty()) failures.put(phone, failuresOf(phone) + 1);
  }

  /** Whether no dial should begin yet. */
  boolean isGlancing(long nowMillis) {
    return !rooms.isEmpty()
        && nowMillis - switchedOnAtMillis < GLANCE_MILLIS
        && sightings.inSight().stream().anyMatch(each -> each.advert().rooms() != 0);
  }

  boolean isEager(long nowMillis) {
    for (Room room : rooms.values())
      if (!room.hasConnection && nowMillis - room.soughtAtMillis < EAGER_MILLIS) return true;
    return false;
  }

  /**
   * Returns the answers for {@link Link#holderOf}, and marks the connections that are needed.
   *
   * @param mayDial whether this phone believes advertisements at all
   */
  Map<Integer, Long> review(Collection<Channel> channels, boolean mayDial, long nowMillis) {
    for (Channel each : channels) each.leadsToHolder = false;
    if (rooms.isEmpty()) return Map.of();
    Set<Integer> around = new HashSet<>();
    for (Sighting each : sightings.inSight())
      if (mayDial && failuresOf(each.presence().phone()) < FAILURES_PER_PHONE)
        around.add(each.presence().phone());
    for (Channel each : channels) if (each.isKnown()) around.add(each.phone());
    for (Sighting each : sightings.inSight())
      if (each.advert().state() == Advert.State.JAMMED) around.remove(each.presence().phone());
    Map<Integer, Long> answers = new HashMap<>();
    rooms.forEach(
        (hint, room) -> {
          noteHolders(hint, room, around::contains, nowMillis);
          Channel channel = connectionFor(room, channels);
          room.hasConnection = channel != null;
          if (channel != null && answers.size() < ROOMS_AT_ONCE) channel.leadsToHolder = true;
          answers.put(hint, answerFor(room, channel, nowMillis));
        });
    return answers;
  }

  /** The phone that offers most of what is sought, where a rare room counts for more. */
  @Nullable Sighting whomToDial(long nowMillis) {
    List<Room> lacking = new ArrayList<>(rooms.values());
    lacking.removeIf(room -> room.holders.isEmpty());
    List<Room> due = new ArrayList<>(lacking.subList(0, Math.min(lacking.size(), ROOMS_AT_ONCE)));
    due.removeIf(room -> !room.wantsDial(nowMillis));
    if (due.isEmpty()) return null;
    lacking.removeIf(room -> room.hasConnection);
    List<Sighting> candidates = new ArrayList<>(sightings.inSight());
    candidates.removeIf(each -> each.advert().rooms() == 0 || worthOf(each, due) == 0);
    if (candidates.isEmpty()) return null;
    // A crowd that comes at once must not all choose the same.
    Collections.shuffle(candidates, random);
    return Collections.max(
        candidates,
        Comparator.comparingDouble((Sighting each) -> worthOf(each, lacking))
            .thenComparingInt(each -> -failuresOf(each.presence().phone()))
            .thenComparing(PeerSelector::hasRoom)
            .thenComparing(each -> each.advert().state() == Advert.State.LEVEL)
            .thenComparing(PeerSelector::isStrong));
  }

  void noteDial(int phone, long nowMillis) {
    for (Room room : rooms.values())
      if (!room.hasConnection && room.holders.contains(phone)) room.dials.add(1, nowMillis);
  }

  private void noteHolders(int hint, Room room, IntPredicate isAround, long nowMillis) {
    for (Sighting each : sightings.inSight()) {
      boolean isWhole = each.advert().offers(hint);
      if (!isWhole && !each.advert().offers(Advert.pageOf(hint))) continue;
      int phone = each.presence().phone();
      room.holders.add(phone);
      if (isWhole) room.partial.remove(phone);
      else room.partial.add(phone);
    }
    if (room.wantsHistory) room.holders.removeAll(room.partial);
    room.holders.removeIf(phone -> !isAround.test(phone) || isRejected(phone, hint, nowMillis));
    room.partial.retainAll(room.holders);
  }

  private static @Nullable Channel connectionFor(Room room, Collection<Channel> oldestFirst) {
    Channel dial = null;
    for (Channel each : oldestFirst) {
      if (!each.isKnown() || !room.holders.contains(each.phone())) continue;
      if (each.isNeighbour()) return each;
      dial = each;
    }
    return dial;
  }

  private long answerFor(Room room, @Nullable Channel channel, long nowMillis) {
    if (channel != null) return channel.isNeighbour() ? channel.peer : Link.HOLDER_EXPECTED;
    boolean mayFind =
        room.holders.isEmpty()
            ? nowMillis - switchedOnAtMillis < LOOK_MILLIS
            : room.wantsDial(nowMillis);
    return mayFind ? Link.HOLDER_EXPECTED : Link.NO_HOLDER;
  }

  private static double worthOf(Sighting sighting, List<Room> rooms) {
    double worth = 0;
    for (Room room : rooms)
      if (room.holders.contains(sighting.presence().phone())) worth += 1.0 / room.holders.size();
    return worth;
  }

  private boolean isRejected(int phone, int room, long nowMillis) {
    Long atMillis = rejectedAt.get(phone ^ room);
    return atMillis != null && nowMillis - atMillis < REJECTION_MILLIS;
  }

  private int failuresOf(int phone) {
    Integer count = failures.get(phone);
    return count == null ? 0 : count;
  }
}
