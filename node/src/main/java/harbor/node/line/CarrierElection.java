package harbor.node.line;

import harbor.room.identity.DeviceId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;

/**
 * Chooses, among gateways that reach each other, the one whose stream carries the venue's events.
 * As in VRRP, that one sends beats, and the others stand by for as long as they hear them. Without
 * beats every gateway carries, so a fault costs copies and no talk. See docs/line.md.
 */
public final class CarrierElection {
  public static final long BEAT_MILLIS = 700;

  /** Two beats may be lost. Each gateway adds some, so that one takes over before the others. */
  private static final long LAPSE_MILLIS = 3 * BEAT_MILLIS;

  /** Lines whose round trips differ by less than twice and this are as good as each other. */
  private static final int ALIKE_MILLIS = 300;

  /** Streams on one line share its queue, and one that stands by is slow to measure that. */
  private static final long CHALLENGE_MILLIS = 20_000;

  private static final int GATEWAYS_MAX = 256;

  /**
   * What a gateway says of its stream.
   *
   * @param home the badge of the home server there
   * @param roundTripMillis 0 until it is known
   * @param isFilling its disk is empty or old, so it would fetch what the others have
   * @param isLevel it holds all that the home server's log has named
   */
  public record Line(
      DeviceId gateway, int home, int roundTripMillis, boolean isFilling, boolean isLevel) {

    private boolean isClearlyBetterThan(Line other) {
      if (isFilling != other.isFilling) return other.isFilling;
      return roundTripMillis > 0 && 2L * roundTripMillis + ALIKE_MILLIS < other.roundTripMillis;
    }

    private boolean outranks(Line other) {
      return isClearlyBetterThan(other)
          || (!other.isClearlyBetterThan(this)
              && gateway.user().number() < other.gateway.user().number());
    }
  }

  public record Beat(Line line, int serial) {
    public byte[] encode() {
      WireWriter out = new WireWriter();
      line.gateway().write(out);
      out.varint(line.home()).varint(line.roundTripMillis());
      return out.bool(line.isFilling()).bool(line.isLevel()).varint(serial).toBytes();
    }

    /**
     * @throws harbor.room.wire.Malformed if it is cut short
     */
    public static Beat decode(byte[] bytes) {
      WireReader in = new WireReader(bytes);
      Line line = new Line(DeviceId.read(in), in.varint(), in.varint(), in.bool(), in.bool());
      return new Beat(line, in.varint());
    }
  }

  private record Heard(Line line, long atMillis) {}

  private final Timers timers;
  private final long lapseMillis;
  private final Map<DeviceId, Heard> carriers = new BoundedMap<>(GATEWAYS_MAX);
  private final Map<Beat, Boolean> known = new BoundedMap<>(4 * GATEWAYS_MAX);
  private int serial;

  /** When this gateway's line was last no better than the carrier's. */
  private long matchedAt;

  public CarrierElection(Timers timers, Random random) {
    this.timers = timers;
    this.lapseMillis = LAPSE_MILLIS + random.nextInt((int) BEAT_MILLIS);
    this.matchedAt = timers.now();
    this.serial = random.nextInt(1 << 20);
  }

  public Beat beat(Line own) {
    Beat beat = new Beat(own, serial++);
    known.put(beat, true);
    return beat;
  }

  /** Returns whether it is news, and so to be passed on. */
  public boolean heard(Beat beat) {
    if (known.put(beat, true) != null) return false;
    if (carriers.isEmpty()) matchedAt = timers.now();
    carriers.put(beat.line().gateway(), new Heard(beat.line(), timers.now()));
    return true;
  }

  /**
   * Those to which a gateway with this line leaves the carrying.
   *
   * @param hasBeaten it carries now, and the others may know that
   * @param isInTouch whether its home server has all that one with this badge gets
   */
  public List<Line> preferredTo(Line own, boolean hasBeaten, IntPredicate isInTouch) {
    carriers.values().removeIf(each -> timers.since(each.atMillis()) >= lapseMillis);
    List<Line> others = new ArrayList<>();
    for (Heard each : carriers.values())
      if (isInTouch.test(each.line().home())) others.add(each.line());
    if (hasBeaten) {
      matchedAt = timers.now();
      others.removeIf(other -> !other.outranks(own));
      return others;
    }
    if (others.isEmpty() || !others.stream().allMatch(own::isClearlyBetterThan))
      matchedAt = timers.now();
    return timers.since(matchedAt) < CHALLENGE_MILLIS ? others : List.of();
  }

  /** When the next carrier is forgotten, unless it beats again. */
  public long nextLapseAt() {
    long oldest = carriers.values().stream().mapToLong(Heard::atMillis).min().orElse(Timers.NEVER);
    return oldest == Timers.NEVER ? oldest : oldest + lapseMillis;
  }
}
