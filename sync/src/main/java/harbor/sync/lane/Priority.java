package harbor.sync.lane;

/** The order in which a lane spends its air. */
public enum Priority {
  CONTROL,
  LIVE,
  RECONCILIATION,
  BULK;

  /** Whether it is about the past, so that nobody is waiting for it this very second. */
  boolean isCatchUp() {
    return this == RECONCILIATION || this == BULK;
  }
}
