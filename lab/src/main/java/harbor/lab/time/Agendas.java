package harbor.lab.time;

/**
 * The agendas of a run. The world's has the scenario's steps, the record and the internet. A hall's
 * has its radios and their link code. By default these are all one.
 */
public interface Agendas {
  Agenda world();

  /** For radios that no other hall's ever hear. It may run behind the world's, on any thread. */
  default Agenda newHall() {
    return world();
  }

  /** Brings every hall up to the world's time. A task of the world that touches one calls this. */
  default void alignHalls() {}
}
