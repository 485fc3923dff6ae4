package harbor.lab.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.KnownMiss;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fifty phones with about six connections each. The last ten only relay. */
@Execution(CONCURRENT)
class LinksTest {
  private static final int PHONES = 50;

  private final Floor floor = new Floor(PHONES);
  private final List<String> talkers = floor.phones.subList(0, 40);
  private final List<String> silent = floor.phones.subList(40, PHONES);

  @ParameterizedTest(name = "{0}: at most {1} times the message for each phone, within {2} s")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"'loss': 0 | 1.45 | 3.3", "'loss': 0.1 | 1.9 | 5.5", "'loss': 0.3 | 2.9 | 10"})
  void eachPhoneGetsAboutOneCopyByAShortPath(String losses, double ratioMax, double secondsMax) {
    floor.connect(losses);
    expect(ratioMax, secondsMax);
  }

  /** The p90 is 8.08 s. */
  @Test
  void eachPhoneGetsAboutOneCopyInTimeWhereLossesComeInRuns() {
    floor.connect("'loss': 0.1, 'burst': 4");
    KnownMiss.assertBelow(p90SecondsWithin(2.3), 8, 10);
  }

  @Test
  void aCrowdOfMorePhonesThanTreesCostsNoMoreForEach() {
    Floor crowd = new Floor(300);
    crowd.connect("'loss': 0.1");
    Floor.Outcome outcome = crowd.talk(crowd.phones);
    assertThat(outcome.complaints()).isEmpty();
    assertThat(outcome.ratio() / 299).isLessThan(1.9);
    assertThat(outcome.p90Seconds()).isLessThan(8);
  }

  @Test
  void theTreesFollowPhonesThatWalk() {
    floor.connect("'loss': 0.1");
    for (int i = 0; i < 20; i++) {
      String walker = floor.phones.get(30 + i);
      List<String> near = new ArrayList<>(floor.phones.subList(0, 30));
      Collections.shuffle(near, floor.random);
      List<String> pairs =
          near.stream().limit(4).map(each -> List.of(walker, each).toString()).toList();
      floor.cell(
          "spot" + i, near.subList(0, 4), "'mode': 'unicast', 'loss': 0.1, 'pairs': " + pairs);
      floor.step(15 + 5 * i, "'do': 'exit', 'cell': 'hall', 'nodes': [%s]".formatted(walker));
      floor.step(15 + 5 * i, "'do': 'enter', 'cell': 'spot%d', 'nodes': [%s]".formatted(i, walker));
    }
    expect(2.5, 6);
  }

  @Test
  void frozenPhonesAreRoutedAround() {
    floor.connect("'loss': 0.1");
    floor.step(15, "'do': 'pause', 'nodes': %s".formatted(silent.subList(0, 6)));
    floor.step(Floor.TALK_TO, "'do': 'resume', 'nodes': %s".formatted(silent.subList(0, 6)));
    expect(2.8, 8);
  }

  @ParameterizedTest(name = "{0}: at most {1} times the message for each phone, within {2} s")
  @CsvSource({"lure, 2.8, 7", "gaps, 2.8, 5.5", "flap, 6, 10", "babble, 3.5, 7"})
  void aStrangerCostsAirButTalkGoesOn(String kind, double ratioMax, double secondsMax) {
    connectWithAStranger(kind);
    expect(ratioMax, secondsMax);
  }

  /** The p90 is 8.11 s. */
  @Test
  void aStrangerWhoUnseatsCostsAirButTalkGoesOn() {
    connectWithAStranger("unseat");
    KnownMiss.assertBelow(p90SecondsWithin(6), 8, 10);
  }

  private void connectWithAStranger(String kind) {
    floor.connect("'loss': 0.1");
    String keys = "'room': 'talk', 'id': 'x', 'kind': '%s', 'count': 260, 'for_s': 130";
    floor.step(5, "'do': 'attack', 'node': " + silent.get(0) + ", " + keys.formatted(kind));
  }

  private void expect(double ratioMax, double secondsMax) {
    assertThat(p90SecondsWithin(ratioMax)).isLessThan(secondsMax);
  }

  private double p90SecondsWithin(double ratioMax) {
    Floor.Outcome outcome = floor.talk(talkers);
    assertThat(outcome.complaints()).isEmpty();
    assertThat(outcome.ratio() / (PHONES - 1)).isLessThan(ratioMax);
    return outcome.p90Seconds();
  }
}
