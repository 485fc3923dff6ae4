package suite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Says which jobs may start: the longest first, as far as the cores and the memory go. */
final class Budget {
  private final double cores;
  private final double gibibytes;
  private final List<Job> waiting;
  private final List<Job> running = new ArrayList<>();

  Budget(double cores, double gibibytes, List<Job> jobs) {
    this.cores = cores;
    this.gibibytes = gibibytes;
    waiting = new ArrayList<>(jobs);
    waiting.sort(Comparator.comparingInt(job -> -job.cost().seconds()));
  }

  /** No job is passed over, or small ones would keep a large one waiting until the end. */
  List<Job> start() {
    List<Job> started = new ArrayList<>();
    while (!waiting.isEmpty() && fits(waiting.get(0).cost())) {
      started.add(waiting.get(0));
      running.add(waiting.remove(0));
    }
    return started;
  }

  void release(Job job) {
    running.remove(job);
  }

  /** One that needs more than the machine has runs alone. */
  private boolean fits(Cost cost) {
    return running.isEmpty()
        || (cost.cores() + running.stream().mapToDouble(job -> job.cost().cores()).sum() <= cores
            && cost.gibibytes() + running.stream().mapToDouble(job -> job.cost().gibibytes()).sum()
                <= gibibytes);
  }

  /** Ten times what it should take on this machine, and no less than half an hour. */
  long secondsMax(Job job) {
    return (long)
        Math.max(1800, 10 * job.cost().seconds() * Math.max(1, job.cost().cores() / cores));
  }
}
