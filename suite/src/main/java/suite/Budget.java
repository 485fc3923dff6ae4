package suite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Says which jobs may start, and on which processors. Those with deadlines go first, and each has
 * processors of its own. The others share the rest: the longest first, as far as the cores and the
 * memory go.
 */
final class Budget {
  private final double cores;
  private final double gibibytes;
  private final int processors;
  private final List<Integer> shared;
  private final List<Job> waiting;
  private final Map<Job, List<Integer>> running = new LinkedHashMap<>();

  /**
   * @param processors the numbers of all that may be used
   */
  Budget(double cores, double gibibytes, List<Integer> processors, List<Job> jobs) {
    this.cores = cores;
    this.gibibytes = gibibytes;
    this.processors = processors.size();
    shared = new ArrayList<>(processors);
    waiting = new ArrayList<>(jobs);
    waiting.sort(
        Comparator.comparing((Job job) -> !job.cost().hasDeadlines())
            .thenComparingInt(job -> -job.cost().seconds()));
  }

  /** No job is passed over, or small ones would keep a large one waiting until the end. */
  Map<Job, List<Integer>> start() {
    Map<Job, List<Integer>> started = new LinkedHashMap<>();
    while (!waiting.isEmpty() && fits(waiting.get(0).cost())) {
      Job job = waiting.remove(0);
      List<Integer> given = List.copyOf(shared.subList(0, processorsFor(job.cost())));
      if (job.cost().hasDeadlines()) shared.removeAll(given);
      started.put(job, given);
      running.put(job, given);
    }
    return started;
  }

  void release(Job job) {
    List<Integer> given = running.remove(job);
    if (given != null && job.cost().hasDeadlines()) shared.addAll(given);
  }

  /** A job keeps the processors that it starts with, so it waits for as many as it can use. */
  private int processorsFor(Cost cost) {
    int needed = Math.min(processors, (int) Math.ceil(cost.cores()));
    return cost.hasDeadlines() ? needed : Math.max(needed, shared.size());
  }

  /** One that needs more than the machine has runs alone. */
  private boolean fits(Cost cost) {
    List<Cost> costs = running.keySet().stream().map(Job::cost).toList();
    return costs.isEmpty()
        || (processorsFor(cost) <= shared.size()
            && cost.cores() + costs.stream().mapToDouble(Cost::cores).sum() <= cores
            && cost.gibibytes() + costs.stream().mapToDouble(Cost::gibibytes).sum() <= gibibytes);
  }

  /** Ten times what it should take on this machine, and no less than half an hour. */
  long secondsMax(Job job) {
    return (long)
        Math.max(1800, 10 * job.cost().seconds() * Math.max(1, job.cost().cores() / cores));
  }
}
