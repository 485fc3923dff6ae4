package harbor.node.accounts;

import harbor.room.identity.UserId;
import harbor.sync.time.Timers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Reads the {@link Records} for the partners, within a share of the node's thread. Each {@link
 * Part} has its own share, so no choice waits for anyone's marks.
 */
final class RecordReader {
  private static final long SLOT_MILLIS = 200;

  /** A step takes some 50 microseconds. */
  private static final int STEPS_PER_SLOT = 200;

  private static final int READ_BYTES_PER_STEP = 4_096;

  /** What is sent is deflated and sealed, and the partner must merge it. */
  private static final int SENT_BYTES_PER_STEP = 1_024;

  private final Records records;
  private final Part part;
  private final Timers timers;
  private final Map<UserId, Integer> sums = new HashMap<>();
  private long slotBeganAt = Timers.LONG_AGO;
  private int stepsInSlot;

  RecordReader(Records records, Part part, Timers timers) {
    this.records = records;
    this.part = part;
    this.timers = timers;
  }

  boolean mayRead() {
    if (timers.since(slotBeganAt) >= SLOT_MILLIS) {
      slotBeganAt = timers.now();
      stepsInSlot = 0;
    }
    return stepsInSlot < STEPS_PER_SLOT;
  }

  void noteChange(UserId user) {
    sums.remove(user);
  }

  boolean isKnownToHave(UserId user, int sum) {
    return (sums.containsKey(user) || mayRead()) && sumOf(user) == sum;
  }

  int sumOf(UserId user) {
    return sums.computeIfAbsent(user, same -> digestsOf(user).stream().reduce(0, Integer::sum));
  }

  Set<Integer> digestsOf(UserId user) {
    return charged(() -> records.digestsOf(user, part));
  }

  List<byte[]> answer(Message.Want want) {
    List<byte[]> fragments =
        charged(() -> records.fragmentsBesides(want.user(), part, want.digests()));
    for (byte[] each : fragments) stepsInSlot += each.length / SENT_BYTES_PER_STEP;
    return fragments;
  }

  private <T> T charged(Supplier<T> reading) {
    long before = records.bytesRead();
    T read = reading.get();
    long bytes = records.bytesRead() - before;
    stepsInSlot += (int) ((bytes + READ_BYTES_PER_STEP - 1) / READ_BYTES_PER_STEP);
    return read;
  }
}
