package harbor.node.store;

import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The arrival numbers of a store, in memory, since clients can ask after any number at any rate.
 * Each mostly follows from the one before it and its event's hint, so only the first of each short
 * run is kept.
 */
final class ArrivalNumbers {
  private static final int RUN_LENGTH_MAX = 64;

  private static final class Run {
    final int first;
    final long firstNumber;
    int last;

    Run(int first, long firstNumber) {
      this.first = first;
      this.firstNumber = firstNumber;
      this.last = first;
    }
  }

  /** An event's position and its number. */
  record Numbered(int position, long number) {}

  private final IntUnaryOperator hintAt;
  private final List<Run> runs = new ArrayList<>(List.of(new Run(0, ArrivalOrder.START)));
  private long latest = ArrivalOrder.START;

  ArrivalNumbers(IntUnaryOperator hintAt) {
    this.hintAt = hintAt;
  }

  /** Both must be greater than all before. */
  void add(int position, long number) {
    Run run = runs.get(runs.size() - 1);
    boolean follows = position == run.last + 1 && number == latest + stepAt(position);
    if (follows && position - run.first < RUN_LENGTH_MAX) run.last = position;
    else runs.add(new Run(position, number));
    latest = number;
  }

  long latest() {
    return latest;
  }

  /** The last event whose number is not greater than this, or else position 0 and the start. */
  Numbered lastUpTo(long number) {
    int low = 0;
    int high = runs.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (runs.get(middle).firstNumber <= number) low = middle;
      else high = middle - 1;
    }
    Run run = runs.get(low);
    int position = run.first;
    long reached = run.firstNumber;
    while (position < run.last && reached + stepAt(position + 1) <= number)
      reached += stepAt(++position);
    return new Numbered(position, reached);
  }

  private long stepAt(int position) {
    return ArrivalOrder.step(new EventId((long) hintAt.applyAsInt(position) << 32, 0, 0));
  }
}
