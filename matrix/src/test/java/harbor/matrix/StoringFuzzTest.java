package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.node.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever a call that stores something takes, at its limits and beyond, can be read back: at once,
 * at her other host, after a restart and from a backup. No node stops, or has a fault.
 */
class StoringFuzzTest {
  private static final int REQUESTS = Integer.getInteger("fuzz.requests", 400);
  private static final String ROOM = "!" + "a".repeat(40) + ":harbor";
  private static final String OWN = "/user/@u17:harbor";
  private static final String IN_ROOM = OWN + "/rooms/" + ROOM;

  /** A call, with a body that is right, and the path at which its result is read. */
  private record Call(String method, String path, String body, String result) {
    static Call put(String path, String body) {
      return new Call("PUT", path, body, path);
    }
  }

  private static final List<Call> CALLS =
      List.of(
          Call.put(OWN + "/account_data/org.example", "{'a': {'b': 1}}"),
          Call.put(IN_ROOM + "/account_data/org.example", "{'a': {'b': 1}}"),
          Call.put(OWN + "/account_data/chat.harbor.choices", "{'notify': [1, 'all']}"),
          Call.put(OWN + "/account_data/m.ignored_user_list", "{'ignored_users': {'@u3:a': {}}}"),
          Call.put(IN_ROOM + "/account_data/chat.harbor.read", "{'upTo': 'KEY', 'seen': 'KEY'}"),
          Call.put(IN_ROOM + "/account_data/m.tag", "{'tags': {'u.one': {}}}"),
          new Call("PUT", IN_ROOM + "/tags/u.two", "{'order': 0.5}", IN_ROOM + "/tags"),
          new Call("DELETE", IN_ROOM + "/tags/u.two", "{}", IN_ROOM + "/tags"),
          new Call(
              "PUT",
              "/pushrules/global/override/mine",
              "{'actions': [{'set_tweak': 'sound'}], 'conditions': [{'kind': 'new'}]}",
              "/pushrules/"),
          new Call(
              "PUT",
              "/pushrules/global/underride/.m.rule.message/actions",
              "{'actions': [{'set_tweak': 'sound'}]}",
              "/pushrules/"),
          new Call(
              "POST",
              "/rooms/" + ROOM + "/read_markers",
              "{'m.fully_read': '$KEY', 'm.read': '$KEY'}",
              IN_ROOM + "/account_data/m.fully_read"));

  private final Phone east = Phone.gateway(1);
  private final Phone west = Phone.gateway(2);
  private final Client here = new Browser(17, "Ana").signIn(east);
  private final Client there = new Browser(17, "Ana").signIn(west);

  @AfterEach
  void stop() {
    east.close();
    west.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void whatIsTakenIsReadBackEverywhere(int seed) {
    Random random = new Random(seed);
    Cable.connectDirectly(east.node(), west.node());
    there.get("/sync");
    here.put(CALLS.get(0).path(), "{}");
    await(() -> resultsAt(there).equals(resultsAt(here)));

    TreeMap<Integer, Integer> statuses = new TreeMap<>();
    for (int i = 1; i <= REQUESTS; i++) {
      Call call = CALLS.get(random.nextInt(CALLS.size()));
      String body = stretched(call.body().replace("KEY", "%04x".formatted(i)), random);
      int status = here.call(call.method(), call.path(), body).status();
      statuses.merge(status, 1, Integer::sum);
      assertThat(status).as("%s %s", call.path(), body).isLessThan(500);
      if (status == 200) here.get(call.result());
      assertThat(List.of(east.node().stopped(), west.node().stopped()))
          .noneMatch(it -> it.isDone());
    }

    assertThat(statuses).containsKeys(200, 400, 413);
    here.get("/sync");
    List<JsonNode> results = resultsAt(here);
    await(() -> resultsAt(there).equals(results));
    MemoryStore backup = east.backUp();
    east.restart();
    assertThat(resultsAt(here)).isEqualTo(results);
    east.restore(backup);
    assertThat(resultsAt(here)).isEqualTo(results);
  }

  /**
   * Gives one of the body's objects a value near a limit, under a name that it has or a new one.
   */
  private static String stretched(String body, Random random) {
    JsonNode tree = Client.json(body);
    List<ObjectNode> objects = new ArrayList<>();
    addObjects(tree, objects);
    ObjectNode object = objects.get(random.nextInt(objects.size()));
    List<String> names = new ArrayList<>(List.of("x", "x", "x".repeat(299 + random.nextInt(3))));
    object.fieldNames().forEachRemaining(names::add);
    object.put(names.get(random.nextInt(names.size())), "VALUE");
    return tree.toString().replace("\"VALUE\"", valueNearALimit(random));
  }

  private static void addObjects(JsonNode tree, List<ObjectNode> objects) {
    if (tree instanceof ObjectNode object) objects.add(object);
    for (JsonNode each : tree) addObjects(each, objects);
  }

  private static String valueNearALimit(Random random) {
    int depth = 26 + random.nextInt(7);
    int step = random.nextInt(2);
    return switch (random.nextInt(10)) {
      case 0 -> "'" + "a".repeat((random.nextBoolean() ? 32 : 32 * 1024 - 200) + step) + "'";
      case 1 -> "[" + ((1L << 52) + step) + ", true]";
      case 2 -> List.of("'\\ud800'", "'\\u0000'", "1e308", "9".repeat(30), "null").get(depth % 5);
      case 3 -> manyIds(step == 0 ? "@%d:a" : "%d", random.nextInt(4_000));
      case 4 -> "{'a': ".repeat(depth) + "1" + "}".repeat(depth);
      case 5 -> "{}";
      default -> "[".repeat(depth) + "]".repeat(depth);
    };
  }

  private static String manyIds(String form, int count) {
    List<String> ids = IntStream.range(0, count).mapToObj(form::formatted).toList();
    return "{'" + String.join("':{},'", ids) + "':{}}";
  }

  private static List<JsonNode> resultsAt(Client client) {
    return CALLS.stream().map(each -> client.call("GET", each.result(), "").json()).toList();
  }

  private static void await(BooleanSupplier condition) {
    for (long end = System.nanoTime() + 180_000_000_000L; !condition.getAsBoolean(); ) {
      assertThat(System.nanoTime() - end).as("it happens in time").isNegative();
      LockSupport.parkNanos(200_000_000);
    }
  }
}
