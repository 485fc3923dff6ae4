package harbor.room.event;

import com.sun.management.ThreadMXBean;
import harbor.room.wire.Malformed;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.function.Supplier;

/** What any parser of a stranger's bytes owes: a value or a named flaw, in little memory. */
final class Hostile {
  private static final int ALLOCATED_BYTES_BASE = 16_384;
  private static final int ALLOCATED_BYTES_PER_BYTE = 100;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final ClassLoadingMXBean CLASSES = ManagementFactory.getClassLoadingMXBean();

  private Hostile() {}

  /** Empty if the input is malformed. Any other exception escapes, and is a finding. */
  static <T> Optional<T> parse(int inputBytes, Supplier<T> parser) {
    Optional<T> parsed = attempt(parser);
    Optional<T> again;
    long allocated;
    long classes;
    // The JVM loads classes on this thread when code gets hot too, and those are not the parser's.
    do {
      classes = CLASSES.getTotalLoadedClassCount();
      long before = THREADS.getCurrentThreadAllocatedBytes();
      again = attempt(parser);
      allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
    } while (CLASSES.getTotalLoadedClassCount() != classes);
    require(
        allocated <= ALLOCATED_BYTES_BASE + (long) ALLOCATED_BYTES_PER_BYTE * inputBytes,
        "allocated " + allocated + " bytes");
    require(parsed.equals(again), "two readings differ");
    return parsed;
  }

  static void require(boolean sound, String otherwise) {
    if (!sound) throw new AssertionError(otherwise);
  }

  private static <T> Optional<T> attempt(Supplier<T> parser) {
    try {
      return Optional.of(parser.get());
    } catch (Malformed named) {
      return Optional.empty();
    }
  }
}
