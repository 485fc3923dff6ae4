package harbor.lab.bench.clients;

import static harbor.lab.bench.clients.Storm.local;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What a {@link LineBenchmark} plays.
 *
 * @param people half at the home server, and half at the gateways
 * @param rate messages a second, in the whole venue
 * @param backlog how many messages an outage leaves behind, or 0 for a run without one
 * @param outageRate at which those are said
 * @param byOthers half of the people say those, and the other half all that follows
 */
public record ThinLine(
    long seed,
    int gateways,
    int kbit,
    int roundTripMillis,
    double loss,
    int people,
    int rate,
    int seconds,
    int backlog,
    int outageRate,
    boolean byOthers) {
  static final int FIRST_GATEWAY_API = 12600;
  static final int FIRST_GATEWAY_PORT = 12700;
  static final int NO_LIMIT = Integer.MAX_VALUE;

  private static final int THIN_KBIT = 100;
  private static final int PEOPLE_PER_ROOM = 10;
  private static final int SIGN_INS_PER_SECOND = 50;
  private static final int START_SECONDS = 5;

  /** Well beyond the time for which the line stays thin after the last stage. */
  private static final int SETTLE_SECONDS = 25;

  private static final int OUTAGE_SECONDS_MIN = 15;

  /**
   * @param kbit 0 if the line is cut
   * @param talkMillis the limit on the p99 across the line, as for announcements
   */
  record Stage(
      String name,
      int seconds,
      int kbit,
      int rate,
      boolean killsCarrier,
      int talkMillis,
      int announcementMillis) {}

  List<Stage> stages() {
    if (backlog > 0) {
      int length = Math.max(OUTAGE_SECONDS_MIN, backlog / outageRate);
      return List.of(
          new Stage("outage", length, 0, 1 + backlog / length, false, NO_LIMIT, NO_LIMIT),
          new Stage("the line returns", seconds, kbit, rate, false, 2_000, 2_000));
    }
    return List.of(
        new Stage("shared", seconds, kbit, rate, false, 3_000, 3_000),
        new Stage("the carrier dies", seconds, kbit, rate, gateways > 1, 6_000, 6_000),
        new Stage("thin", seconds, THIN_KBIT, rate, false, NO_LIMIT, 3_000));
  }

  int arrivalSeconds() {
    return START_SECONDS + people / SIGN_INS_PER_SECOND;
  }

  /** As {@link VenuePlan#read} takes it. */
  Map<String, Object> plan() {
    return Map.of(
        "seed",
        seed,
        "rooms",
        1 + people / PEOPLE_PER_ROOM,
        "talkers",
        byOthers ? people / 2 : people,
        "rate",
        rate,
        "homes",
        List.of(local(Storm.HOME_API)),
        "gateways",
        IntStream.range(0, gateways).mapToObj(i -> local(FIRST_GATEWAY_API + i)).toList(),
        "shares",
        List.of(
            Map.of("at", "home", "people", people / 2),
            Map.of("at", "gateway", "people", people - people / 2)),
        "arrival_s",
        arrivalSeconds(),
        "stages",
        stages().stream()
            .map(
                it ->
                    Map.of(
                        "name",
                        it.name,
                        "seconds",
                        it.seconds,
                        "rate",
                        it.rate,
                        "by_others",
                        byOthers && it.kbit == 0))
            .toList(),
        "settle_s",
        SETTLE_SECONDS);
  }
}
