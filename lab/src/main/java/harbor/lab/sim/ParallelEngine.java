package harbor.lab.sim;

import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Goes through time in short windows, and through each window three times: first the world, then
 * all the halls side by side, then all the nodes side by side. What a node does takes effect one
 * window later, so nothing within a window depends on another node, and effects are taken in the
 * order of the nodes. The number of threads thus changes nothing.
 *
 * <p>The air takes the lag off each frame's flight, so a frame is heard when it would have been.
 */
final class ParallelEngine implements Engine {
  /** Just under the shortest flight on Wi-Fi. A shorter flight is stretched to this. */
  private static final long WINDOW_MICROS = 8 * Micros.MILLISECOND;

  /** Waking a thread costs about as much as this many nodes do in a window. */
  private static final int NODES_WORTH_A_THREAD = 8;

  private static final Comparator<Timed> BY_TIME = Comparator.comparingLong(Timed::micros);

  private record Timed(long micros, Runnable task) {}

  private final Agenda world;
  private final Crew crew;
  private final List<Hall> halls = new ArrayList<>();
  private final List<Cabin> cabins = new ArrayList<>();

  // By cabin. These are read for every node in every window, so they lie apart from the cabins.
  private long[] dueMicros = {};
  private boolean[] hasWorldEffects = {};
  private boolean[] hasHallEffects = {};

  private int[] hallNumbers = {};
  private boolean hallsAreRunning;
  private long alignedMicros = Long.MIN_VALUE;

  ParallelEngine(Agenda world, int threads) {
    this.world = world;
    this.crew = new Crew(threads);
  }

  @Override
  public Agenda world() {
    return world;
  }

  @Override
  public Agenda newHall() {
    Hall hall = new Hall();
    halls.add(hall);
    hallNumbers = IntStream.range(0, halls.size()).toArray();
    return hall.agenda;
  }

  @Override
  public void alignHalls() {
    long now = world.nowMicros();
    if (alignedMicros != now) runHalls(agenda -> agenda.runUpTo(now));
    alignedMicros = now;
  }

  @Override
  public Berth berth(Agenda radios) {
    int number = cabins.size();
    Cabin cabin = new Cabin(number, radios);
    cabins.add(cabin);
    for (Hall hall : halls) if (hall.agenda.equals(radios)) hall.admit(number);
    dueMicros = Arrays.copyOf(dueMicros, number + 1);
    dueMicros[number] = Micros.NEVER;
    hasWorldEffects = Arrays.copyOf(hasWorldEffects, number + 1);
    hasHallEffects = Arrays.copyOf(hasHallEffects, number + 1);
    return cabin;
  }

  @Override
  public long lagMicros() {
    return WINDOW_MICROS;
  }

  @Override
  public void runUntil(long micros) {
    do runWindow(Math.min(world.nowMicros() + WINDOW_MICROS, micros));
    while (world.nowMicros() < micros);
  }

  private void runWindow(long endMicros) {
    world.runUntil(endMicros);
    runHalls(agenda -> agenda.runUntil(endMicros));
    int[] due = dueBy(endMicros);
    crew.forEach(due, NODES_WORTH_A_THREAD, number -> cabins.get(number).runUntil(endMicros));
    for (int number : due) {
      if (hasWorldEffects[number]) handOver(cabins.get(number).worldEffects, world);
      hasWorldEffects[number] = false;
    }
  }

  private void runHalls(Consumer<Agenda> run) {
    hallsAreRunning = true;
    crew.forEach(
        hallNumbers,
        1,
        number -> {
          halls.get(number).takeEffects();
          run.accept(halls.get(number).agenda);
        });
    hallsAreRunning = false;
  }

  private int[] dueBy(long micros) {
    int[] due = new int[dueMicros.length];
    int count = 0;
    for (int i = 0; i < due.length; i++) if (dueMicros[i] <= micros) due[count++] = i;
    return Arrays.copyOf(due, count);
  }

  private static void handOver(List<Timed> effects, Agenda agenda) {
    for (Timed effect : effects) agenda.at(effect.micros, effect.task);
    effects.clear();
  }

  @Override
  public void close() {
    crew.close();
  }

  private final class Hall {
    final Agenda agenda = new Agenda(world.nowMicros());
    private int[] members = {};

    void admit(int cabin) {
      members = Arrays.copyOf(members, members.length + 1);
      members[members.length - 1] = cabin;
    }

    void takeEffects() {
      for (int number : members) {
        if (!hasHallEffects[number]) continue;
        hasHallEffects[number] = false;
        handOver(cabins.get(number).hallEffects, agenda);
      }
    }
  }

  private final class Cabin implements Berth {
    private final int number;
    private final Agenda radios;
    private final Agenda own = new Agenda(world.nowMicros());
    private final List<Timed> inputs = new ArrayList<>();
    final List<Timed> worldEffects = new ArrayList<>();
    final List<Timed> hallEffects = new ArrayList<>();
    private boolean hasWorldInputs;

    Cabin(int number, Agenda radios) {
      this.number = number;
      this.radios = radios;
    }

    @Override
    public Agenda agenda() {
      return own;
    }

    @Override
    public void toNode(Runnable input) {
      if (!hallsAreRunning) hasWorldInputs = true;
      long now = (hallsAreRunning ? radios : world).nowMicros();
      dueMicros[number] = now;
      inputs.add(new Timed(now, input));
    }

    @Override
    public void toWorld(Runnable effect) {
      hasWorldEffects[number] = true;
      worldEffects.add(new Timed(own.nowMicros() + WINDOW_MICROS, effect));
    }

    @Override
    public void toHall(Runnable effect) {
      if (radios.equals(world)) {
        toWorld(effect);
        return;
      }
      hasHallEffects[number] = true;
      hallEffects.add(new Timed(own.nowMicros() + WINDOW_MICROS, effect));
    }

    void runUntil(long endMicros) {
      // The world went through the window before the hall did.
      if (hasWorldInputs) inputs.sort(BY_TIME);
      hasWorldInputs = false;
      for (Timed input : inputs) {
        own.runUntil(input.micros);
        input.task.run();
      }
      inputs.clear();
      own.runUntil(endMicros);
      dueMicros[number] = own.nextMicros();
    }
  }
}
