package harbor.lab.bench.clients;

import static harbor.lab.bench.clients.Storm.local;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a {@link SplitBenchmark} plays.
 *
 * @param people browsers, half at the home server and half at the gateways
 * @param phones on the Wi-Fi, with no mobile data. Their users talk
 * @param bridges further phones on the Wi-Fi, which have mobile data. Their users are in no room
 * @param rate messages a second, in the whole venue
 * @param seconds the length of each stage of the outage
 */
public record Split(long seed, int people, int phones, int bridges, int rate, int seconds) {
  static final int PHONE_SHARE = 2;

  /** So many that a phone holds only its own rooms. */
  static final int STORED_MESSAGES = 6_000;

  private static final int PEOPLE_PER_ROOM = 10;
  private static final int SIGN_INS_PER_SECOND = 50;
  private static final int START_SECONDS = 5;
  private static final int SETTLE_SECONDS = 15;

  enum Stage {
    ONLINE("online"),
    OUTAGE("the uplink fails"),
    NEW_BRIDGE("the bridging phone dies");

    final String title;

    Stage(String title) {
      this.title = title;
    }
  }

  int secondsOf(Stage stage) {
    return stage == Stage.ONLINE ? 1 + seconds / 3 : seconds;
  }

  /** As {@link VenuePlan#read} takes it. */
  Map<String, Object> plan() {
    return Map.of(
        "seed",
        seed,
        "rooms",
        1 + people / PEOPLE_PER_ROOM,
        "talkers",
        people + phones,
        "rate",
        rate,
        "homes",
        List.of(local(Storm.HOME_API)),
        "gateways",
        Storm.GATEWAY_APIS.stream().map(Storm::local).toList(),
        "shares",
        List.of(
            Map.of("at", "home", "people", people / 2),
            Map.of("at", "gateway", "people", people - people / 2),
            Map.of("at", "phone", "people", phones, "first_port", Storm.FIRST_PHONE_API)),
        "arrival_s",
        START_SECONDS + people / SIGN_INS_PER_SECOND,
        "stages",
        Stream.of(Stage.values())
            .map(it -> Map.of("name", it.title, "seconds", secondsOf(it)))
            .toList(),
        "settle_s",
        SETTLE_SECONDS);
  }
}
