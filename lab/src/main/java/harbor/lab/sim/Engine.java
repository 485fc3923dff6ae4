package harbor.lab.sim;

import harbor.lab.time.Agenda;
import harbor.lab.time.Agendas;

/** Moves the world and its nodes through time. */
interface Engine extends Agendas, AutoCloseable {
  /** A place for one more node, whose radios are on that agenda. */
  Berth berth(Agenda hall);

  /** How long after a node does something the world learns of it. */
  long lagMicros();

  void runUntil(long micros);

  @Override
  default void close() {}
}
