package harbor.node.link.bluetooth;

import harbor.sync.link.Rooms;
import java.util.ArrayList;
import java.util.List;

/** Which of its rooms a phone advertises just now. One that has done its share advertises none. */
final class RoomOffer {
  /** Each turn goes on the air twice, even in a crowd. */
  static final long TURN_MILLIS = 4_000;

  /** What a phone sends over its connections in an hour, before it asks for no more work. */
  static final int SHARE_BYTES = 16 << 20;

  private static final double SHARE_SPAN_MILLIS = 3_600_000;

  private final LeakyBucket work =
      new LeakyBucket(SHARE_BYTES / SHARE_SPAN_MILLIS, 2 * SHARE_BYTES);
  private List<Integer> rooms = List.of();

  void set(Rooms all) {
    rooms = new ArrayList<>(all.historiesOffered());
    for (int room : all.pagesOffered()) rooms.add(Advert.pageOf(room));
  }

  void noteSent(int bytes, long nowMillis) {
    work.add(bytes, nowMillis);
  }

  /** Where more than so many are on offer, they take turns. */
  List<Integer> turn(int countMax, long nowMillis) {
    if (work.level(nowMillis) > SHARE_BYTES) return List.of();
    if (rooms.size() <= countMax) return rooms;
    long first = nowMillis / TURN_MILLIS * countMax;
    List<Integer> some = new ArrayList<>();
    for (int i = 0; i < countMax; i++) some.add(rooms.get(Math.floorMod(first + i, rooms.size())));
    return some;
  }
}
