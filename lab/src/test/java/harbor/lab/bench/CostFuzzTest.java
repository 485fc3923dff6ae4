package harbor.lab.bench;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever three badges sign, a node's work stays within bounds. For more random graphs, run it
 * with {@code -Dharbor.cost.seeds=FIRST..LAST}.
 */
class CostFuzzTest {
  /** Anyone can still sign version 2, whose talk and whose changes of levels differ. */
  private static final List<String> OTHER_FORMS =
      List.of(
          "buried in version 2",
          "redactions in version 2",
          "kept-talk in version 2",
          "levels in version 2",
          "struck in version 2",
          "backwards in version 2",
          "overdrawn in version 2",
          "retained-talk in version 2",
          "retained-levels in version 2",
          "retained-flood in version 2",
          "restored as stubs",
          "retained-flood as stubs");

  static Stream<String> graphs() {
    String[] range = System.getProperty("harbor.cost.seeds", "1..6").split("\\.\\.", -1);
    return Stream.concat(
        Stream.concat(HostileGraph.KNOWN.keySet().stream(), OTHER_FORMS.stream()),
        IntStream.rangeClosed(Integer.parseInt(range[0]), Integer.parseInt(range[1]))
            .mapToObj(Integer::toString));
  }

  @ParameterizedTest
  @MethodSource("graphs")
  @SuppressWarnings("unchecked") // It is a CostTrial, of another class loader.
  void staysWithinBounds(String graph) throws ReflectiveOperationException {
    Object trial =
        new WorkMeter().loadClass(CostTrial.class.getName()).getConstructor().newInstance();

    System.out.println("COST " + graph + ": " + ((Function<String, String>) trial).apply(graph));
  }
}
