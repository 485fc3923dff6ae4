package harbor.sync.pull;

import harbor.room.identity.Role;
import harbor.sync.frame.Range;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A gateway with no line compares its whole store with another server's, through the phones between
 * them. Partial phones hold too little for their own stores to show what either server lacks.
 */
final class RelayedSweeps implements StoreSweep.Owner {
  private static final long DELAY_MILLIS = 5_000;
  private static final long GAP_MIN_MILLIS = 30_000;
  private static final long GAP_MAX_MILLIS = 600_000;

  private final Round.Means means;
  private final SyncContext context;
  private final ArrayDeque<Neighbour> relays = new ArrayDeque<>();
  private @Nullable StoreSweep sweep;
  private @Nullable Neighbour lastPartial;
  private long dueAt = Timers.NEVER;
  private long begunAt = Timers.LONG_AGO;
  private long provedAt = Timers.LONG_AGO;
  private int provedCount;
  private long gapMillis = GAP_MIN_MILLIS;

  RelayedSweeps(Round.Means means) {
    this.means = means;
    this.context = means.local();
  }

  /** A partial phone is new here, or has given a sign that talk has passed it by. */
  void hasten(Neighbour partial) {
    if (context.device.enrolment().badge().role() != Role.GATEWAY) return;
    lastPartial = partial;
    repeatSoon();
  }

  private void repeatSoon() {
    gapMillis = GAP_MIN_MILLIS;
    dueAt = Math.min(dueAt, Math.max(context.timers.now() + DELAY_MILLIS, begunAt + gapMillis));
  }

  boolean isBusy() {
    return sweep != null || !relays.isEmpty() || dueAt <= context.timers.now();
  }

  void advance() {
    if (sweep != null && !sweep.advance()) return;
    if (relays.isEmpty() && dueAt <= context.timers.now()) {
      begunAt = context.timers.now();
      gapMillis = Math.min(2 * gapMillis, GAP_MAX_MILLIS);
      dueAt = begunAt + gapMillis;
      Neighbour up = means.routes().upstream();
      if (context.canStore() && (up == null || !up.lane.isStream())) relays.addAll(chooseRelays());
    }
    sweep = relays.isEmpty() ? null : StoreSweep.through(means, relays.remove(), this);
  }

  /** Only broadcasts tell who is online. */
  private Set<Neighbour> chooseRelays() {
    Set<Neighbour> chosen = new LinkedHashSet<>();
    for (Neighbour peer : means.routes().peers())
      chosen.addAll(peer.lane.neighbourTable.latest(1, Neighbour::saysOnline));
    if (chosen.isEmpty()) {
      if (lastPartial != null) chosen.add(lastPartial);
      chosen.addAll(means.routes().fewPeers());
    }
    chosen.removeIf(each -> each.saysServer() || each.lane.channel.wasLatelyFull());
    return chosen;
  }

  @Override
  public boolean counted(Range range, int count) {
    return true;
  }

  @Override
  public boolean admits(int lacking, int surplus) {
    return true;
  }

  @Override
  public boolean named(int hint) {
    if (sweep != null) means.host().noteGap(hint, sweep.source);
    return false;
  }

  @Override
  public void ended(StoreSweep last) {
    boolean hasFoundServer = last.sourceCount() > 0;
    if (!hasFoundServer) return;
    if (last.hasProved() && last.isVouchedFor()) {
      provedAt = last.beganAt();
      provedCount = last.sourceCount();
    } else {
      repeatSoon();
    }
  }

  /** Whether one that began since then has brought all of a store of so many events, or more. */
  boolean hasProvedSince(long millis, long count) {
    return provedAt >= millis && provedCount >= count;
  }
}
