package suite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says which jobs may start, and on which processors. Those with deadlines go first, and each has
 * processors of its own. The others share the rest: the longest first, as far as the cores and the
 * memory go. Patient ones may use every processor, since they give way to anything that wakes.
 */
final class Budget {
  private final double cores;
  private final double gibibytes;
  private final List<Integer> processors;
  private final List<Integer> shared;
  private final List<Job> waiting;
  private final List<Job> running = new ArrayList<>();
  private final Map<Job, List<Integer>> owned = new HashMap<>();

  /**
   * @param processors the numbers of all that may be used
   */
  Budget(double cores, double gibibytes, List<Integer> processors, List<Job> jobs) {
    this.cores = cores;
    this.gibibytes = gibibytes;
    this.processors = List.copyOf(processors);
    shared = new ArrayList<>(processors);
    waiting = new ArrayList<>(jobs);
    waiting.sort(
        Comparator.comparing((Job job) -> !job.cost().hasDeadlines())
            .thenComparingInt(job -> -job.cost().seconds()));
  }

  synchronized List<Job> start() {
    List<Job> started = new ArrayList<>();
    for (Optional<Job> next = next(); next.isPresent(); next = next()) {
      Job job = next.get();
      waiting.remove(job);
      if (job.cost().hasDeadlines()) {
        List<Integer> own = List.copyOf(shared.subList(0, processorsFor(job.cost())));
        owned.put(job, own);
        shared.removeAll(own);
      }
      running.add(job);
      started.add(job);
    }
    return started;
  }

  /**
   * No job is passed over, or small ones would keep a large one waiting until the end. But while
   * those with deadlines own every processor, only patient ones can run at all.
   */
  private Optional<Job> next() {
    return waiting.stream()
        .filter(job -> !shared.isEmpty() || job.cost().isPatient())
        .findFirst()
        .filter(job -> fits(job.cost()));
  }

  synchronized void release(Job job) {
    running.remove(job);
    shared.addAll(owned.getOrDefault(job, List.of()));
  }

  /** Those that it may use now. When a job with deadlines ends, the others get its processors. */
  synchronized List<Integer> processorsOf(Job job) {
    if (job.cost().hasDeadlines()) return owned.getOrDefault(job, List.of());
    return job.cost().isPatient() ? processors : List.copyOf(shared);
  }

  private int processorsFor(Cost cost) {
    return Math.min(processors.size(), (int) Math.ceil(cost.cores()));
  }

  /** One that needs more than the machine has runs alone. */
  private boolean fits(Cost cost) {
    List<Cost> costs = Stream.concat(Stream.of(cost), running.stream().map(Job::cost)).toList();
    // Jobs with deadlines mostly sleep, and patient ones then use their cores.
    double usedTwice = Math.min(cores(costs, Cost::hasDeadlines), cores(costs, Cost::isPatient));
    return running.isEmpty()
        || ((cost.isPatient() || processorsFor(cost) <= shared.size())
            && cores(costs, any -> true) - usedTwice <= cores
            && costs.stream().mapToDouble(Cost::gibibytes).sum() <= gibibytes);
  }

  private static double cores(List<Cost> costs, Predicate<Cost> which) {
    return costs.stream().filter(which).mapToDouble(Cost::cores).sum();
  }

  /** Ten times what it should take on this machine, and no less than half an hour. */
  long secondsMax(Job job) {
    return (long)
        Math.max(1800, 10 * job.cost().seconds() * Math.max(1, job.cost().cores() / cores));
  }
}
