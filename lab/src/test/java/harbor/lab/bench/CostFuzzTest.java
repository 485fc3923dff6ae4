package harbor.lab.bench;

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
  static Stream<String> graphs() {
    String[] range = System.getProperty("harbor.cost.seeds", "1..6").split("\\.\\.", -1);
    return Stream.concat(
        HostileGraph.KNOWN.keySet().stream(),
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
