package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.record.Line;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An author with a long past, which the home server has, talks among empty strangers. */
class StrangersReceiptsTest {
  private final Plan plan = new Plan(900);
  private final List<String> home = plan.nodes("home", "home", 1);
  private final List<String> author = plan.nodes("author", "phone", 1);

  StrangersReceiptsTest() {
    plan.otherRooms(home, -90_000, -45_000, 0.1);
    plan.room("chat", all(author, home));
    plan.talk("chat", author, -60_000, -10_000, 0.1);
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {Plan.CONNECTIONS, Plan.BROADCASTS})
  void aStrangerSoonGivesAReceipt(String radio) {
    List<String> strangers = plan.freshPhones("stranger", 3);
    plan.cell("hall", radio, all(author, strangers));
    plan.cell("net", Plan.INTERNET, List.of());
    plan.befall(1, "start", strangers);
    plan.talk("chat", author, 60, 61, 1);
    move(420, "enter", "net", author);
    plan.assertHolds();

    assertThat(plan.lines(Line.Left.class)).singleElement().matches(left -> left.t() < 90);
  }

  @Test
  void aReceiptCostsNoCopyOfWhatTheHomeServerHas() {
    aStrangerSoonGivesAReceipt(Plan.BROADCASTS);
    assertThat(plan.airBytes("hall", 60, 420)).isLessThan(40_000);
  }

  @Test
  void norDoesItOnConnections() {
    aStrangerSoonGivesAReceipt(Plan.CONNECTIONS);
    assertThat(plan.airBytes("hall", 60, 420)).isLessThan(40_000);
  }

  /** That the first messages have left once says nothing, since their holder may be gone. */
  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {Plan.CONNECTIONS, Plan.BROADCASTS})
  void theLastCustodianAloneBringsAllThatNoServerHad(String radio) {
    List<String> first = plan.freshPhones("first", 1);
    List<String> last = plan.freshPhones("last", 1);
    plan.cell("hall", radio, all(author, first, last));
    plan.cell("net", Plan.INTERNET, List.of());
    plan.befall(1, "start", first);
    plan.talk("chat", author, 30, 60, 2);
    plan.befall(200, "destroy", first);
    plan.befall(201, "start", last);
    plan.step(
        201,
        "'do': 'send', 'node': %s, 'room': 'chat', 'id': 'last', 'text': 'goodbye', 'destroy_on_left': true"
            .formatted(author.get(0)));
    plan.befall(400, "kill", last);
    plan.befall(410, "start", last);
    move(420, "enter", "net", last);
    plan.assertHolds();

    assertThat(plan.lines(Line.Left.class)).hasSize(61).allMatch(left -> left.t() < 400);
    assertThat(plan.lines(Line.Shown.class).filter(shown -> shown.node().equals("home0")))
        .hasSize(61);
  }

  @Test
  void itAlsoBringsWhatOnlyALostGatewayHad() {
    List<String> gateway = plan.nodes("gateway", "gateway", 1);
    List<String> stranger = plan.freshPhones("stranger", 1);
    plan.cell("hall", Plan.CONNECTIONS, all(author, gateway, stranger));
    plan.cell("net", Plan.INTERNET, List.of());
    plan.talk("chat", author, 30, 50, 1);
    plan.befall(250, "destroy", gateway);
    plan.befall(251, "start", stranger);
    plan.talk("chat", author, 300, 301, 1);
    plan.befall(400, "destroy", author);
    move(420, "enter", "net", stranger);
    plan.assertHolds();

    assertThat(plan.lines(Line.Shown.class).filter(shown -> shown.node().equals("home0")))
        .hasSize(21);
  }

  /** The gateway has the message, but is its first holder, so its word must end nothing. */
  @ParameterizedTest(name = "connections: {0}, a restart: {1}")
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void theSecondCopyOfAGatewaysOwnMessageOutlastsThatGateway(boolean connects, boolean restarts) {
    List<String> gateway = plan.nodes("gateway", "gateway", 1);
    List<String> stranger = plan.freshPhones("stranger", 1);
    plan.cell("hall", connects ? Plan.GUEST_WIFI : Plan.BROADCASTS, all(gateway, stranger));
    plan.cell("net", Plan.INTERNET, author);
    plan.room("lobby", all(home, gateway));
    plan.befall(1, "start", stranger);
    plan.talk("lobby", gateway, 60, 100, 0.5);
    if (restarts) {
      plan.befall(200, "kill", stranger);
      plan.befall(210, "start", stranger);
    }
    plan.befall(600, "destroy", gateway);
    move(700, "enter", "net", stranger);
    plan.assertHolds();

    assertThat(plan.lines(Line.Left.class)).hasSize(20);
    assertThat(plan.lines(Line.Shown.class).filter(shown -> shown.node().equals("home0")))
        .hasSize(20);
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {Plan.BROADCASTS, Plan.CONNECTIONS, Plan.GUEST_WIFI})
  void soDoesThatOfALoneHomeServersOwnMessage(String radio) {
    List<String> gateway = plan.nodes("gateway", "gateway", 1);
    List<String> stranger = plan.freshPhones("stranger", 1);
    plan.cell("hall", radio, gateway);
    plan.cell("net", Plan.INTERNET, stranger);
    plan.room("lobby", all(home, gateway));
    plan.befall(1, "start", stranger);
    plan.talk("lobby", home, 60, 100, 0.5);
    plan.befall(600, "destroy", home);
    move(700, "enter", "hall", all(stranger, author));
    // Their talk would pass for lost if no member were left to show it.
    for (int i = 0; i < 10; i++) plan.join(700, gateway, "other" + i);
    plan.assertHolds();
  }

  private void move(int at, String way, String cell, List<String> whom) {
    plan.step(at, "'do': '%s', 'cell': '%s', 'nodes': %s".formatted(way, cell, whom));
  }
}
