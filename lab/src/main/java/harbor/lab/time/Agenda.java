package harbor.lab.time;

import java.util.PriorityQueue;

/**
 * What is to happen, and when. It has no clock: its owner passes the time in, as fast as it can in
 * a simulation and from a real clock otherwise. Tasks that are due at the same moment run in the
 * order that they were added. Single-threaded.
 */
public final class Agenda {
  private record Item(long dueMicros, long number, Runnable task) implements Comparable<Item> {
    @Override
    public int compareTo(Item other) {
      return dueMicros != other.dueMicros
          ? Long.compare(dueMicros, other.dueMicros)
          : Long.compare(number, other.number);
    }
  }

  private final PriorityQueue<Item> items = new PriorityQueue<>();
  private long added;
  private long nowMicros;

  public Agenda(long startMicros) {
    nowMicros = startMicros;
  }

  public long nowMicros() {
    return nowMicros;
  }

  public double nowSeconds() {
    return Micros.toSeconds(nowMicros);
  }

  /** A time that has passed means now. The task never runs within this call. */
  public void at(long dueMicros, Runnable task) {
    items.add(new Item(Math.max(dueMicros, nowMicros), added++, task));
  }

  public void after(long delayMicros, Runnable task) {
    at(nowMicros + delayMicros, task);
  }

  /** When the next task is due, or {@link Micros#NEVER}. */
  public long nextMicros() {
    return items.isEmpty() ? Micros.NEVER : items.element().dueMicros;
  }

  /** Moves to a time, and leaves what is due at that very moment for later. */
  public void runUpTo(long micros) {
    runUntil(micros - 1);
    nowMicros = Math.max(nowMicros, micros);
  }

  /** Runs all that is due by then, each task at its own time. */
  public void runUntil(long micros) {
    while (!items.isEmpty() && nextMicros() <= micros) {
      Item item = items.remove();
      nowMicros = item.dueMicros;
      item.task.run();
    }
    nowMicros = Math.max(nowMicros, micros);
  }
}
