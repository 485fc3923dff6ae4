package harbor.web;

import harbor.matrix.http.MatrixError;
import harbor.node.replication.Siblings;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Sends clients on to the other home servers while this one catches up with them. When it is about
 * to stop, it sends on newcomers first, and then everyone. Without its history it would give wrong
 * answers, and end sessions.
 */
public final class HomeGate {
  private static final String HARBOR = "/_matrix/client/unstable/chat.harbor";
  private static final long RETRY_MILLIS = 1_000;
  private static final String READY = "/health/ready";
  private static final Set<String> FOR_WATCHING =
      Set.of(HARBOR + "/status", HARBOR + "/overview", HARBOR + "/host/fitness");
  private static final Set<String> FOR_ARRIVING = Set.of(READY, HARBOR + "/host", HARBOR + "/sync");

  private final Supplier<Siblings.State> state;

  public HomeGate(Supplier<Siblings.State> state) {
    this.state = state;
  }

  /**
   * @throws MatrixError if the request is to go elsewhere, or come later
   */
  public void admit(String path) {
    Siblings.State now = state.get();
    boolean isForClients = path.startsWith("/_matrix/") && !FOR_WATCHING.contains(path);
    if ((now.isStopping() && FOR_ARRIVING.contains(path))
        || (now == Siblings.State.CLOSED && isForClients))
      throw refusal("This home server is about to stop.");

    if (now == Siblings.State.JOINING && (isForClients || path.equals(READY)))
      throw refusal("This home server is catching up with the others.");
  }

  private static MatrixError refusal(String why) {
    return new MatrixError(503, "CHAT.HARBOR_STANDBY", why).retryAfter(RETRY_MILLIS);
  }
}
