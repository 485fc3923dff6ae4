package harbor.sync.reconcile;

import harbor.sync.frame.Range;
import harbor.sync.held.Local;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * One {@link Stocktake} for each medium on which anyone has been heard, and the asking for them.
 */
final class Stocktakes {
  /** A full neighbour never matches, and a liar need not answer. */
  private static final long PATIENCE_MILLIS = 120_000;

  private static final long MAKE_DO_MILLIS = 30_000;

  private final Local local;
  private final BiConsumer<Neighbour, Range> ask;
  private final Map<Link.Medium, Stocktake> byMedium = new EnumMap<>(Link.Medium.class);

  Stocktakes(Local local, BiConsumer<Neighbour, Range> ask) {
    this.local = local;
    this.ask = ask;
  }

  void heard(Neighbour neighbour, boolean mayAsk) {
    Stocktake stocktake = on(neighbour);
    if (mayAsk && local.canStore())
      stocktake
          .question(neighbour.lane.bulkRoundTripMillis())
          .ifPresent(range -> ask.accept(neighbour, range));
  }

  void prove(Neighbour neighbour, Range range, Set<Integer> lacking) {
    on(neighbour).prove(range, lacking);
  }

  void waive(Neighbour neighbour) {
    on(neighbour).waive();
  }

  /**
   * The neighbour holds too little to prove anything. There may be no other, so that has an end.
   */
  void makeDo(Neighbour neighbour) {
    if (on(neighbour).ageMillis() > MAKE_DO_MILLIS) waive(neighbour);
  }

  /** Whether one is done, and none is still worth waiting for. */
  boolean isLevel() {
    return !isPending() && byMedium.values().stream().anyMatch(Stocktake::isDone);
  }

  boolean isPending() {
    return byMedium.values().stream()
        .anyMatch(each -> !each.isDone() && each.ageMillis() < PATIENCE_MILLIS);
  }

  private Stocktake on(Neighbour neighbour) {
    return byMedium.computeIfAbsent(neighbour.lane.link.medium(), medium -> new Stocktake(local));
  }
}
