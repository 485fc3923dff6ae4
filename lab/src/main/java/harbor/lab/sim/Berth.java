package harbor.lab.sim;

import harbor.lab.time.Agenda;

/**
 * Where one node runs, and the only way between it and the world: the air, the scenario's steps and
 * the record. Each side's state is touched only by what runs on that side.
 */
interface Berth {
  /** The node's time, for its alarms and its disk. */
  Agenda agenda();

  /** Runs on the node's side, at the world's present time. */
  void toNode(Runnable input);

  /** Runs on the world's side, {@link Engine#lagMicros} after the node's present time. */
  void toWorld(Runnable effect);

  /** As {@link #toWorld}, for what touches nothing but the radios of the node's hall. */
  void toHall(Runnable effect);
}
