package harbor.lab.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Makes a scenario from a seed: a storm of talk and faults, then healing, time to settle, and a
 * stretch in which the air must be quiet. See docs/scenarios.md.
 */
public final class Generator {
  private static final double SETTLE_SECONDS = 600;
  private static final double QUIET_SECONDS = 120;
  private static final double QUIET_BYTES_PER_NODE_SECOND = 40;

  private Generator() {}

  /** The text of its file. */
  public static String scenario(long seed) {
    return scenario(seed, Set.of());
  }

  public static String scenario(long seed, Set<Extra> extras) {
    Dice dice = new Dice(seed);
    Draft draft = new Draft();
    double stormSeconds = dice.count(40, 240);
    Guests guests = new Guests(dice, draft, extras.stream().anyMatch(Extra::needsAFloor) ? 40 : 20);
    Layout layout = new Layout(dice, draft, guests, extras);
    Talk talk = new Talk(dice, draft, guests);
    Villains villains = new Villains(dice, draft, guests, talk);
    talk.fill(stormSeconds, villains.nodes);
    Weather weather = new Weather(dice, draft, guests, layout, stormSeconds);
    weather.brew();
    if (extras.contains(Extra.OVERLOAD)) weather.overload(talk);
    if (layout.floor != null) {
      if (extras.contains(Extra.WALKERS)) layout.floor.stroll(stormSeconds);
      if (extras.contains(Extra.POCKETS)) layout.floor.pocket(guests.phones(), stormSeconds);
    }
    Mishaps mishaps = new Mishaps(dice, draft, guests, talk, stormSeconds);
    mishaps.strike(villains.nodes);
    List<String> survivors = new ArrayList<>(mishaps.survivors);
    survivors.removeAll(villains.plot(layout, mishaps, stormSeconds));

    Aftercare aftercare = new Aftercare(dice, draft, guests, layout, stormSeconds);
    mishaps.resets.forEach(aftercare::afterResets);
    List<String> envoys = layout.envoys(survivors);
    draft.step(stormSeconds, "enter", "cell", layout.foyer.id(), "nodes", envoys);

    double settled = stormSeconds + SETTLE_SECONDS;
    for (Area area : layout.areas) {
      double limit = QUIET_BYTES_PER_NODE_SECOND * (area.nodes().size() + 1);
      draft.expect(
          "idle",
          "cell",
          area.id(),
          "from",
          settled,
          "to",
          settled + QUIET_SECONDS,
          "max_bytes_per_s",
          limit);
    }
    return draft.toJson(seed, settled + QUIET_SECONDS);
  }
}
