package harbor.cli;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Times a process by the wall clock, less what other programs took from it by keeping its threads
 * waiting for a core. On a quiet machine that is the wall clock. Sleeping counts in full, and so
 * does waiting behind its own threads.
 */
final class FairStopwatch {
  private record Nanos(long running, long waiting) {}

  private final Path threads;
  private final int cores;
  private final Map<Path, Nanos> last = new HashMap<>();
  private long lastNanos = System.nanoTime();
  private long countedNanos;

  FairStopwatch(ProcessHandle process, int cores) {
    threads = Path.of("/proc/" + process.pid() + "/task");
    this.cores = cores;
  }

  /** To be called often, since a thread that has ended no longer tells its times. */
  Duration read() {
    long running = 0;
    long waiting = 0;
    try (DirectoryStream<Path> all = Files.newDirectoryStream(threads)) {
      for (Path thread : all) {
        String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
        Nanos now = new Nanos(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        Nanos before = last.getOrDefault(thread, new Nanos(0, 0));
        last.put(thread, now);
        running += now.running - before.running;
        waiting += now.waiting - before.waiting;
      }
    } catch (IOException | DirectoryIteratorException ended) {
      waiting = 0;
    }
    long now = System.nanoTime();
    countedNanos += counted(now - lastNanos, running, waiting, cores);
    lastNanos = now;
    return Duration.ofNanos(countedNanos);
  }

  /** Of one interval, in which the threads together ran and waited for so long. */
  static long counted(long wall, long running, long waiting, int cores) {
    if (waiting == 0) return wall;
    long unhindered = (long) ((double) wall * running / (running + waiting));
    return Math.min(wall, Math.max(unhindered, running / cores));
  }
}
