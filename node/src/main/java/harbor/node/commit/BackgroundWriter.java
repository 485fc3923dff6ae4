package harbor.node.commit;

import harbor.node.time.Clock;

/** Something that a node writes unasked, such as what a server signs. */
public interface BackgroundWriter {
  /**
   * Adds what is due to the group. Call it once all of the group's other events are added.
   *
   * @param maySign false just after a start, while the node does not know its own past
   */
  void write(boolean maySign);

  /** By {@link Clock#steadyMillis}. */
  long dueAt();

  /** After a failed write, it goes back to what the store says. */
  void reload();
}
