package harbor.node.signing;

import harbor.node.commit.Request;
import harbor.node.commit.Write;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.identity.DeviceId;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Clients' requests, until they may be signed. All but browsers' talk wait just after a start. An
 * act with a cut also waits for its proof, since that mostly comes in a second and a refusal would
 * send its author away for nothing.
 */
public final class RequestQueue {
  private static final long WAIT_MILLIS_MAX = 8_000;
  private static final long REVIEW_MILLIS = 100;

  private record Entry(Request request, Write write, long since) {
    /** A browser brings its own past, and says how late its talk must be ordered. */
    boolean needsNoRecall() {
      return write instanceof Drafting && request.action().isPost();
    }

    boolean isTalk() {
      return request.action().isPost() || request.action() instanceof Action.Redact;
    }
  }

  private final Readiness readiness;
  private final Clock clock;
  private final List<Entry> entries = new ArrayList<>();
  private long dueAt = Timers.NEVER;

  public RequestQueue(Readiness readiness, Clock clock) {
    this.readiness = readiness;
    this.clock = clock;
  }

  public void add(Request request, Write write) {
    entries.add(new Entry(request, write, clock.steadyMillis()));
    dueAt = clock.steadyMillis();
  }

  public long dueAt() {
    return dueAt;
  }

  /** Each device's come in the order given, except that talk passes what has no bearing on it. */
  public List<Write> take() {
    if (entries.isEmpty()) return List.of();
    boolean isHolding = readiness.state.isHolding();
    if (isHolding && !readiness.state.wasOnlyRestarted()) return takeWhatSignsNothing();
    List<Write> taken = new ArrayList<>();
    Map<DeviceId, List<Request>> waiting = new HashMap<>();
    List<Entry> all = List.copyOf(entries);
    entries.clear();
    for (Entry entry : all) {
      DeviceId author = entry.request().author().id();
      boolean mayWait = clock.steadyMillis() - entry.since() < WAIT_MILLIS_MAX;
      List<Request> ahead = waiting.computeIfAbsent(author, same -> new ArrayList<>());
      if ((awaitsProof(entry) && mayWait)
          || (isHolding && !entry.needsNoRecall())
          || ahead.stream()
              .anyMatch(each -> !entry.isTalk() || readiness.mustFollow(entry.request(), each))) {
        ahead.add(entry.request());
        entries.add(entry);
      } else {
        taken.add(entry.write());
      }
    }
    // What waits for the hold is due at its very end.
    dueAt =
        entries.isEmpty() ? Timers.NEVER : clock.steadyMillis() + (isHolding ? 0 : REVIEW_MILLIS);
    return taken;
  }

  /** A new phone opens the announcements first, and its other rooms would wait behind those. */
  private List<Write> takeWhatSignsNothing() {
    List<Write> taken = new ArrayList<>();
    while (!entries.isEmpty()
        && entries.get(0).write() instanceof Submission first
        && first.signsNothing()) taken.add(entries.remove(0).write());
    if (entries.isEmpty()) dueAt = Timers.NEVER;
    return taken;
  }

  private boolean awaitsProof(Entry entry) {
    boolean awaitsChain =
        !(entry.write() instanceof Drafting)
            && readiness.awaitsChain(entry.request(), entry.since());
    return readiness.awaitsProof(entry.request(), entry.since()) || awaitsChain;
  }
}
