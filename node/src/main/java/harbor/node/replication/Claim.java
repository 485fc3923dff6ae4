package harbor.node.replication;

/** What a gateway tells a neighbour of its own history. The ordinal is sent. */
public enum Claim {
  /** It knows of no loss. It is all that is said to a home server, and by one. */
  WHOLE,
  /** It may have lost events, and reads its neighbours' logs for that reason. */
  OWES,
  /** It is whole, and holds all that an unbroken home server had when the exchange began. */
  LEVEL_WITH_HOME,
  /** It is whole, and reads its neighbours' logs for a home server that has lost events. */
  RELAYS;

  boolean asks() {
    return this == OWES || this == RELAYS;
  }
}
