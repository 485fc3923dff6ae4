package harbor.lab.bench.clients;

import java.util.List;
import java.util.Map;

/**
 * What a {@link StormBenchmark} plays.
 *
 * @param loss the share of the Wi-Fi's packets that are lost
 * @param rate messages a second, in the whole venue
 * @param seconds the length of each stage, but for the one after the joins, which is three times
 *     that
 */
public record Storm(
    long seed,
    int phones,
    int wifiKbit,
    double loss,
    int atHome,
    int atGateways,
    int joins,
    int rate,
    int seconds) {
  static final int HOME_API = 12500;
  static final int HOME_PORT = 12501;
  static final List<Integer> GATEWAY_APIS = List.of(12600, 12601);
  static final List<Integer> GATEWAY_PORTS = List.of(12700, 12701);
  static final int FIRST_PHONE_API = 13000;
  static final int PHONE_SHARE = 2;

  private static final int ROOMS = 100;
  private static final int TALKERS_MAX = 3_000;
  private static final int SIGN_INS_PER_SECOND = 200;
  private static final int START_SECONDS = 5;
  private static final int SETTLE_SECONDS = 10;

  /** So many of the waits of talk to phones must be within so long. */
  record Limit(double share, int millis) {}

  record Stage(String name, int seconds, int joins, boolean killsGateway, Limit limit) {}

  List<Stage> stages() {
    return List.of(
        new Stage("calm", seconds, 0, false, limit(500)),
        new Stage("the joins", seconds, joins, false, limit(1_000)),
        new Stage("after the joins", 3 * seconds, 0, false, limit(1_000)),
        new Stage("a gateway dies", seconds, 0, true, limit(4_000)));
  }

  /** Where packets are lost, the limit is the general promise for Wi-Fi. */
  private Limit limit(int millis) {
    return loss == 0 ? new Limit(0.99, millis) : new Limit(0.9, 1_000);
  }

  int arrivalSeconds() {
    return START_SECONDS + (atHome + atGateways) / SIGN_INS_PER_SECOND;
  }

  /** As {@link VenuePlan#read} takes it. */
  Map<String, Object> plan() {
    String from = ShapedWifi.BROWSERS;
    return Map.of(
        "seed", seed,
        "rooms", ROOMS,
        "talkers", Math.min(TALKERS_MAX, atHome + atGateways),
        "rate", rate,
        "homes", List.of(local(HOME_API)),
        "gateways", GATEWAY_APIS.stream().map(Storm::local).toList(),
        "shares",
            List.of(
                Map.of("at", "home", "people", atHome, "from", from),
                Map.of("at", "gateway", "people", atGateways, "from", from),
                Map.of(
                    "at", "phone", "people", phones, "from", from, "first_port", FIRST_PHONE_API)),
        "arrival_s", arrivalSeconds(),
        "stages",
            stages().stream()
                .map(it -> Map.of("name", it.name, "seconds", it.seconds, "joins", it.joins))
                .toList(),
        "settle_s", SETTLE_SECONDS);
  }

  static String local(int port) {
    return "127.0.0.1:" + port;
  }
}
