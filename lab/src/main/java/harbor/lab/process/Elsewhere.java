package harbor.lab.process;

import harbor.lab.air.Station;
import harbor.lab.drive.Machine;
import harbor.lab.drive.Outcome;
import harbor.lab.drive.RoomSight;
import harbor.lab.drive.Screen;
import harbor.lab.scenario.Step;
import harbor.room.event.EventId;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A device in another machine's share. That machine does its steps, and records what it shows. */
final class Elsewhere implements Machine {
  private final Station station;

  Elsewhere(Station station) {
    this.station = station;
  }

  @Override
  public void start(Screen screen) {}

  @Override
  public void kill() {}

  /** It holds up its connections to the nodes here. */
  @Override
  public void setPaused(boolean paused) {
    station.setPaused(paused);
  }

  @Override
  public void snapshot() {}

  @Override
  public void restore() {}

  @Override
  public void wipe() {}

  @Override
  public void setDiskFull(boolean full) {}

  @Override
  public void act(Step.Chat step, @Nullable EventId replyTo, Outcome outcome) {}

  @Override
  public void look(Consumer<List<RoomSight>> onSeen) {
    onSeen.accept(List.of());
  }
}
