package harbor.node.accounts;

/** The two halves of a record, which are stored and exchanged apart. The first goes first. */
public enum Part {
  /** What she has chosen and set. It is little, and nothing could replace it. */
  CHOICES,

  /** What she has read. It is much, and can wait. */
  MARKS
}
