package harbor.node.carry;

import harbor.room.event.Event;

/**
 * How much a phone holds for other people.
 *
 * @param bytes what is left after an eviction, unless pledges alone take more
 */
public record CarryingSpace(long bytes) {
  /** About 20,000 messages. */
  public static final CarryingSpace USUAL = new CarryingSpace(10_000_000);

  private static final int ROW_BYTES = 300;
  private static final int USUAL_EVENT_BYTES = 500;

  /** About what the event takes on a disk. */
  public static int sizeOf(Event event) {
    return event.bytes().length + ROW_BYTES;
  }

  public boolean isHalfFilledBy(int events) {
    return (long) events * USUAL_EVENT_BYTES >= bytes / 2;
  }

  /** An eviction is due when so much more has come. */
  public long slack() {
    return bytes / 4;
  }

  /** The {@link LogTail} moves in steps of this much, and has one or two. */
  long tail() {
    return bytes / 24;
  }

  /** So that one commit is short. */
  int evictedAtOnce() {
    return (int) (bytes / 1_250);
  }

  /** Once pledges take more than this, new ones come out of the {@link #reserve}. */
  long pledgedFreely() {
    return bytes * 3 / 4;
  }

  long reserve() {
    return bytes / 2;
  }

  /** What one badge may have of the reserve: about 100 messages, and a hundredth of it. */
  long quota() {
    return reserve() / 100;
  }

  /** All that was held when the last free pledge was given, and the reserve. */
  long pledgedMax() {
    return bytes + slack() + suspect() + reserve();
  }

  /** The newest events stay even then, since they are still being passed on. */
  long cacheMin() {
    return bytes / 8;
  }

  /** For the one badge that may be about to overdraw: a little over its allowance. */
  long suspect() {
    return 2 * bytes + slack();
  }
}
