package harbor.lab.sim;

import static harbor.lab.Scenarios.befalls;
import static harbor.lab.Scenarios.chat;
import static harbor.lab.Scenarios.hall;
import static harbor.lab.Scenarios.send;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each fault does to a real replica what it says. */
class SimulationTest {
  private final List<Line> lines = new ArrayList<>();

  @Test
  void equalSeedsGiveEqualRecordsAndOtherSeedsDoNot() {
    Scenario scenario =
        hall(
            send(-9, "ben", "m0"),
            send(1, "ana", "m1"),
            befalls(5, "cy", "start"),
            chat(20, "cy", "join"),
            send(21, "cy", "m2", "'reply_to': 'm1'"),
            befalls(22, "ben", "wipe"),
            send(23, "ben", "m3"));

    List<Line> first = withoutCost(scenario.withSeed(7));

    assertThat(first).isSortedAccordingTo(Comparator.comparingDouble(Line::t));
    assertThat(first).filteredOn(Line.Shown.class::isInstance).hasSizeGreaterThanOrEqualTo(10);
    assertThat(withoutCost(scenario.withSeed(7))).isEqualTo(first);
    assertThat(withoutCost(scenario.withSeed(8))).isNotEqualTo(first);
  }

  @Test
  void aMessageIsConfirmedAfterTheSyncAndShownAfterTheAir() {
    run(send(1, "ana", "m1"));

    // A turn, a commit and a sync of 3 ms.
    assertThat(confirmedAt()).isBetween(1.005, 1.01);
    assertThat(shownAt("ana")).containsExactly(confirmedAt());
    assertThat(shownAt("ben")).singleElement().matches(t -> t > 1.9);
    assertThat(all(Line.Left.class)).singleElement().matches(left -> left.t() > 2.8);
    assertThat(views("ben", 200)).containsExactly(List.of("m1"));
    assertThat(lines).last().isInstanceOf(Line.Cost.class);
  }

  @Test
  void aPowerCutDuringTheSyncLosesTheMessageAndKeepsEarlierOnes() {
    run(
        tuned(0, "ana", "'sync_ms': 400"),
        send(1, "ana", "kept"),
        send(5, "ana", "lost"),
        befalls(5.1, "ana", "kill"),
        befalls(10, "ana", "start"));

    assertThat(all(Line.Sent.class)).extracting(Line.Sent::id).containsExactly("kept");
    assertThat(all(Line.Shown.class)).extracting(Line.Shown::id).doesNotContain("lost");
    assertThat(views("ana", 10)).containsExactly(List.of("kept"));
    assertThat(views("ana", 200)).containsExactly(List.of("kept"));
  }

  @Test
  void aPowerCutWhileTheNodeIsStillComputingLosesTheMessage() {
    run(send(2, "ana", "lost"), befalls(2.001, "ana", "kill"), befalls(10, "ana", "start"));

    assertThat(all(Line.Sent.class)).isEmpty();
    assertThat(views("ben", 200)).containsExactly(List.of());
  }

  @Test
  void aStartingNodeSendsNothing() {
    run(befalls(1, "ben", "destroy"), befalls(1, "ana", "kill"), befalls(10.5, "ana", "start"));

    assertThat(all(Line.Air.class)).anyMatch(air -> air.t() > 11);
    assertThat(all(Line.Air.class)).noneMatch(air -> air.t() > 1 && air.t() <= 11);
  }

  @Test
  void aStartThatIsCutShortOrPausedStillHasItsView() {
    run(
        send(1, "ana", "m1"),
        befalls(10, "ana", "kill"),
        befalls(20, "ana", "start"),
        befalls(20.1, "ana", "kill"),
        befalls(30, "ana", "start"),
        befalls(30.1, "ana", "pause"),
        send(31, "ben", "m2"),
        befalls(90, "ana", "resume"));

    assertThat(views("ana", 20)).containsExactly(List.of("m1"));
    assertThat(views("ana", 30)).containsExactly(List.of("m1"));
    assertThat(shownAt("ana")).hasSize(2).last().matches(t -> t >= 90);
  }

  @Test
  void aPausedNodeNeitherShowsNorAnswersUntilItResumes() {
    run(
        befalls(1, "ben", "pause"),
        send(2, "ana", "m1"),
        send(3, "ben", "m2"),
        befalls(30, "ben", "resume"));

    assertThat(shownAt("ben")).hasSize(2).allMatch(t -> t >= 30);
    assertThat(all(Line.Sent.class).get(1).t()).isGreaterThanOrEqualTo(30);
  }

  @Test
  void aFullDiskRefusesUntilItIsFreed() {
    run(
        befalls(1, "ben", "fill_disk"),
        send(2, "ben", "refused"),
        befalls(20, "ben", "free_disk"),
        send(30, "ben", "taken"));

    assertThat(all(Line.Refused.class)).singleElement().matches(r -> r.why().contains("FULL"));
    assertThat(views("ana", 200)).containsExactly(List.of("taken"));
  }

  @Test
  void aRestoredDiskIsOldAndAWipedOneIsEmptyUntilTheyHearOthers() {
    run(
        send(1, "ben", "m1"),
        befalls(10, "ben", "snapshot"),
        send(11, "ben", "m2"),
        befalls(50, "ben", "restore"),
        befalls(110, "ana", "wipe"));

    assertThat(views("ben", 50)).containsExactly(List.of("m1"));
    assertThat(views("ana", 110)).isEmpty();
    assertThat(views("ben", 200)).containsExactly(List.of("m1", "m2"));
    assertThat(views("ana", 200)).containsExactly(List.of("m1", "m2"));
  }

  @Test
  void aFreshNodeCarriesARoomButShowsItOnlyOnceItHasJoined() {
    run(send(-9, "ana", "old"), befalls(5, "cy", "start"), chat(70, "cy", "join"));

    double joinedAt = all(Line.Done.class).get(0).t();
    assertThat(joinedAt).isBetween(70.005, 70.01);
    assertThat(all(Line.Shown.class)).containsExactly(new Line.Shown(joinedAt, "cy", "old"));
    assertThat(all(Line.Done.class)).containsExactly(new Line.Done(joinedAt, "cy", 2));
  }

  @Test
  void aMessageBeyondABanIsWithdrawnWhereItWasShown() {
    run(
        befalls(1, "cy", "start"),
        chat(30, "cy", "join"),
        befalls(50, "ana", "exit"),
        chat(52, "ana", "ban", "'target': 'cy'"),
        send(60, "cy", "late"),
        befalls(90, "ana", "enter"));

    assertThat(all(Line.Hidden.class)).extracting(Line.Hidden::node).containsOnly("ben", "cy");
    assertThat(all(Line.View.class))
        .filteredOn(view -> view.t() >= 200)
        .hasSize(2)
        .allMatch(view -> view.messages().isEmpty() && view.banned().equals(List.of("cy")));
  }

  @Test
  void aSenderThatIsDestroyedWhenItsMessageHasLeftIsNeverHeardOfAgain() {
    run(send(1, "ben", "last", "'destroy_on_left': true"), send(100, "ben", "never"));

    assertThat(all(Line.Sent.class)).extracting(Line.Sent::id).containsExactly("last");
    assertThat(views("ben", 200)).isEmpty();
    assertThat(views("ana", 200)).containsExactly(List.of("last"));
  }

  @Test
  void theAuditExcusesASenderOnlyIfItReallyWasDestroyed() {
    String start = befalls(0, "cy", "start");
    String last = send(1, "ben", "last", "'destroy_on_left': true");
    String later = send(100, "ana", "later");

    assertThat(Simulation.audit(hall(start, last, later), lines::add)).isEmpty();
    assertThat(Simulation.audit(hall(start, befalls(0, "ben", "exit"), last, later), lines::add))
        .anyMatch(breach -> breach.matches("ben .* still lacks .*"));
  }

  @Test
  void theAuditExcusesADestroyedNodeAndNotOneThatOnlyLostItsDisk() {
    String start = befalls(0, "cy", "start");
    String talk = send(1, "ana", "m1");
    String away = befalls(50, "ben", "exit");

    assertThat(Simulation.audit(hall(start, talk, away, befalls(60, "ben", "destroy")), lines::add))
        .isEmpty();
    assertThat(Simulation.audit(hall(start, talk, away, befalls(60, "ben", "wipe")), lines::add))
        .anyMatch(breach -> breach.matches("ben .* still lacks .*"));
  }

  @Test
  void aPowerCutLateInASlowSyncKeepsAMessageThatWasNeverConfirmed() {
    run(
        tuned(0, "ana", "'sync_ms': 400"),
        send(1, "ana", "m1"),
        befalls(1.3, "ana", "kill"),
        befalls(10, "ana", "start"));

    assertThat(all(Line.Sent.class)).isEmpty();
    assertThat(views("ben", 200)).containsExactly(List.of("m1"));
  }

  @Test
  void aFailingDiskRefusesUntilItIsFreed() {
    run(
        befalls(1, "ana", "fail_disk"),
        send(2, "ana", "m1"),
        befalls(5, "ana", "free_disk"),
        send(9, "ana", "m2"));

    assertThat(all(Line.Refused.class))
        .singleElement()
        .matches(line -> line.why().startsWith("STORAGE_FAILED"));
    assertThat(views("ben", 200)).containsExactly(List.of("m2"));
  }

  @Test
  void aClockThatJumpsAheadPutsItsMessageAfterOneThatCameLater() {
    run(
        befalls(1, "ana", "exit"),
        tuned(2, "ben", "'clock_skew_s': 3600"),
        send(3, "ben", "early"),
        send(9, "ana", "late"),
        befalls(20, "ana", "enter"));

    assertThat(views("ana", 200)).containsExactly(List.of("late", "early"));
  }

  /** It starts on a prepared store and hears no gateway, so only others' dates prompt it to ask. */
  @Test
  void aFastPhoneAmongRightOnesLearnsTheTime() {
    String json =
        """
        {'name': 'fast', 'duration_s': 200,
         'nodes': [{'id': 'ana', 'role': 'phone', 'clock_skew_s': 7200},
                   {'id': 'ben', 'role': 'phone'}, {'id': 'cy', 'role': 'phone'}],
         'cells': [{'id': 'hall', 'kind': 'bluetooth', 'mode': 'broadcast', 'nodes': ['ana', 'ben', 'cy'],
                    'channel_kbit': 1000, 'link_kbit': 100, 'rtt_ms': 2000, 'loss': 0, 'mtu': 244}],
         'rooms': [{'id': 'talk', 'creator': 'ben', 'moderators': [], 'members': ['ana', 'cy']}],
         'steps': [%s, %s, %s, %s]}
        """
            .formatted(
                send(5, "ana", "m1"),
                send(15, "ben", "m2"),
                send(25, "cy", "m3"),
                send(150, "ana", "m4"));

    Simulation.run(Scenario.parse(json.replace('\'', '"')), lines::add, seconds -> {});

    assertThat(all(Line.Sent.class).get(3).stamp()).isBetween(145.0, 155.0);
  }

  private static String tuned(double at, String node, String keys) {
    return "{'at': %s, 'nodes': ['%s'], 'do': 'tune_device', %s}".formatted(at, node, keys);
  }

  private void run(String... steps) {
    Simulation.run(hall(steps), lines::add, seconds -> {});
  }

  private static List<Line> withoutCost(Scenario scenario) {
    List<Line> record = new ArrayList<>();
    Simulation.run(scenario, record::add, seconds -> {});
    return record.subList(0, record.size() - 1);
  }

  private double confirmedAt() {
    assertThat(all(Line.Sent.class)).hasSize(1);
    return all(Line.Sent.class).get(0).t();
  }

  private List<Double> shownAt(String node) {
    return all(Line.Shown.class).stream().filter(s -> s.node().equals(node)).map(Line::t).toList();
  }

  /** The messages in each view that the node wrote in that second. */
  private List<List<String>> views(String node, int second) {
    return all(Line.View.class).stream()
        .filter(view -> view.node().equals(node) && (int) view.t() == second)
        .map(Line.View::messages)
        .toList();
  }

  private <L extends Line> List<L> all(Class<L> type) {
    return lines.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
