package harbor.node.replication;

/**
 * Whether a server's store has followed the venue without a break. Only one that has can make a
 * gateway's loss good. The ordinal is sent.
 */
public enum Continuity {
  UNBROKEN,
  /** A home server has lost nothing, but another is out of its reach, or has lost events. */
  APART,
  /** It cannot tell its first start from the loss of its whole folder. */
  NEW,
  /** It knows that it has lost events, and has yet to hear those who may hold them. */
  LOST;

  /** A value of a later release promises nothing. */
  public static Continuity of(int ordinal) {
    return ordinal >= 0 && ordinal < values().length ? values()[ordinal] : LOST;
  }
}
