package harbor.lab.scenario;

import java.util.List;

/** A figure that a run must reach. Times are in seconds, with the defaults filled in. */
public sealed interface Expectation {
  record Latency(double from, double to, double share) implements Expectation {}

  /**
   * @param copies how often each message counts; 0 if that follows from the cell's mode
   */
  record Airtime(double from, double to, String cell, double maxRatio, int copies)
      implements Expectation {}

  record Idle(double from, double to, String cell, double maxBytesPerSecond)
      implements Expectation {}

  record Clocks(double from, double to, double slackSeconds) implements Expectation {}

  /**
   * @param from no node's clock starts earlier
   * @param count how many of each room's newest messages are timed
   */
  record Recent(double from, List<String> nodes, double withinSeconds, int count, double share)
      implements Expectation {
    public Recent {
      nodes = List.copyOf(nodes);
    }
  }

  record CaughtUp(double since, double withinSeconds, boolean onlyConnected)
      implements Expectation {}
}
