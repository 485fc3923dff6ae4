package harbor.node.link.bluetooth;

import harbor.sync.link.Surroundings;
import java.util.Arrays;
import java.util.List;

/**
 * The phones whose advertisements were heard lately, the longest silent first. The latest of them
 * are <i>in sight</i>, and of the rest only the time is kept. Strangers can make up any number.
 *
 * <p>In a crowd this changes dozens of times a second, so it is held in plain arrays.
 */
final class Sightings {
  static final int IN_SIGHT_MAX = 128;
  static final int LATELY_MAX = 256;
  static final long IN_SIGHT_MILLIS = 12_000;

  /** Long enough to span the pauses of a phone that scans only now and then. */
  static final long LATELY_MILLIS = 180_000;

  private final int[] phones = new int[LATELY_MAX];
  private final long[] atMillis = new long[LATELY_MAX];
  private int lately;

  /** What the last so many of those phones advertised. */
  private final Sighting[] latest = new Sighting[IN_SIGHT_MAX];

  private int inSight;

  void add(Sighting sighting) {
    int phone = sighting.presence().phone();
    int place = lately - 1;
    while (place >= 0 && phones[place] != phone) place--;

    int firstInSight = lately - inSight;
    if (place >= firstInSight) loseSightOf(place - firstInSight, 1);
    else if (inSight == IN_SIGHT_MAX) loseSightOf(0, 1);
    latest[inSight++] = sighting;

    if (place >= 0) forget(place, 1);
    else if (lately == LATELY_MAX) forget(0, 1);
    phones[lately] = phone;
    atMillis[lately++] = sighting.atMillis();
  }

  void forgetOld(long nowMillis) {
    loseSightOf(0, countUpTo(nowMillis - IN_SIGHT_MILLIS, lately - inSight));
    forget(0, countUpTo(nowMillis - LATELY_MILLIS, 0));
  }

  /** The size of the crowd, even if few of it are in sight of a phone in a pocket. */
  int countLately() {
    return lately;
  }

  int countInSight() {
    return inSight;
  }

  /**
   * @param isJammed whether this radio itself is
   */
  Surroundings surroundings(boolean isJammed) {
    int lackingHistory = 0;
    int lackingPages = 0;
    for (int i = 0; i < inSight; i++) {
      Advert.State state = latest[i].advert().state();
      if (state == Advert.State.LACKS_HISTORY) lackingHistory++;
      if (state == Advert.State.LACKS_PAGE) lackingPages++;
      isJammed |= state == Advert.State.JAMMED;
    }
    return new Surroundings(lackingHistory + lackingPages, lackingPages, isJammed);
  }

  /** A view, which the next change spoils. */
  List<Sighting> inSight() {
    return Arrays.asList(latest).subList(0, inSight);
  }

  private int countUpTo(long millis, int from) {
    int place = from;
    while (place < lately && atMillis[place] <= millis) place++;
    return place - from;
  }

  private void loseSightOf(int from, int count) {
    if (count == 0) return;
    inSight -= count;
    System.arraycopy(latest, from + count, latest, from, inSight - from);
  }

  private void forget(int from, int count) {
    if (count == 0) return;
    lately -= count;
    System.arraycopy(phones, from + count, phones, from, lately - from);
    System.arraycopy(atMillis, from + count, atMillis, from, lately - from);
  }
}
