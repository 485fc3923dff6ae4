package harbor.cli.venue.check;

/**
 * One result of a {@link NetworkCheck}, in words for an organiser.
 *
 * @param remedy what to do or to ask the venue for, or ""
 */
public record Finding(Verdict verdict, String fact, String remedy) {
  public enum Verdict {
    OK,
    /** Harbor works, but less well. */
    LIMITED,
    BLOCKED
  }

  static Finding ok(String fact) {
    return new Finding(Verdict.OK, fact, "");
  }

  static Finding limited(String fact, String remedy) {
    return new Finding(Verdict.LIMITED, fact, remedy);
  }

  static Finding blocked(String fact, String remedy) {
    return new Finding(Verdict.BLOCKED, fact, remedy);
  }
}
