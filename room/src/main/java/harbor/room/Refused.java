package harbor.room;

import harbor.room.state.Verdict;
import org.jspecify.annotations.Nullable;

/** An action that no event was made for. */
public final class Refused extends Exception {
  private static final long serialVersionUID = 1;

  public enum Reason {
    /** The event would be rejected: see {@link #verdict}. */
    FORBIDDEN,
    UNKNOWN_ROOM,
    UNKNOWN_TARGET,
    /** Too large, or otherwise not expressible as an event. */
    MALFORMED,
    /** The node knows that it lacks history, and would have to guess. Try again. */
    CATCHING_UP,
    /** The badge has signed all that it may. That is for good. */
    ALLOWANCE_SPENT,
    /**
     * The room is archived or in slow mode, or a change of levels would undo acts that its author
     * has seen. The message says which, in words for the user.
     */
    RESTRICTED,
    STORAGE_FULL,
    STORAGE_FAILED
  }

  private final Reason reason;
  private final @Nullable Verdict verdict;
  private long waitMillis;

  public Refused(Reason reason, String message) {
    super(message);
    this.reason = reason;
    this.verdict = null;
  }

  public Refused(Verdict verdict) {
    super("not allowed: " + verdict);
    this.reason = Reason.FORBIDDEN;
    this.verdict = verdict;
  }

  /** Of slow mode. */
  static Refused tooSoon(long waitMillis) {
    long seconds = (waitMillis + 999) / 1_000;
    Refused refusal = new Refused(Reason.RESTRICTED, "Slow mode is on: wait " + seconds + " s.");
    refusal.waitMillis = waitMillis;
    return refusal;
  }

  /** After how long the same would be allowed, or 0 if time alone does not help. */
  public long waitMillis() {
    return waitMillis;
  }

  public Reason reason() {
    return reason;
  }

  public @Nullable Verdict verdict() {
    return verdict;
  }
}
