package harbor.lab.sim;

import harbor.lab.time.Agenda;

/** The world and every node on one agenda and one thread. Each learns at once what another does. */
record SerialEngine(Agenda agenda) implements Engine, Berth {
  @Override
  public Agenda world() {
    return agenda;
  }

  @Override
  public Berth berth(Agenda hall) {
    return this;
  }

  @Override
  public long lagMicros() {
    return 0;
  }

  @Override
  public void runUntil(long micros) {
    agenda.runUntil(micros);
  }

  @Override
  public void toNode(Runnable input) {
    input.run();
  }

  @Override
  public void toWorld(Runnable effect) {
    effect.run();
  }

  @Override
  public void toHall(Runnable effect) {
    effect.run();
  }
}
