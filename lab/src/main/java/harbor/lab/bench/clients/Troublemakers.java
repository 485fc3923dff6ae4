package harbor.lab.bench.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import harbor.matrix.view.Ids;
import java.util.List;
import java.util.Set;

/** Makes a workload's {@link Workload.Trouble}s, from one address, until its loop is shut down. */
@SuppressWarnings("FutureReturnValueIgnored") // What becomes of them does not matter.
final class Troublemakers {
  private static final int SLOW_CONNECTIONS = 100;
  private static final int GREEDY_CONNECTIONS = 200;
  private static final int FORGED_CONNECTIONS = 50;
  static final int BAN_GAP_SECONDS = 5;

  private final Guest rogue;
  private final Guest organiser;
  private final Caller caller;
  private final String everything = Guest.Style.EXTENDED.syncPath(true, false);
  private int bans;

  Troublemakers(Guest rogue, Guest organiser) {
    this.rogue = rogue;
    this.organiser = organiser;
    this.caller = rogue.roaming.current().caller;
  }

  void start(Set<Workload.Trouble> troubles, List<Guest> bystanders) {
    if (troubles.contains(Workload.Trouble.SLOW)) {
      for (int i = 0; i < SLOW_CONNECTIONS; i++)
        caller.askWithoutReading(everything, rogue.token());
    }
    if (troubles.contains(Workload.Trouble.GREEDY)) {
      for (int i = 0; i < GREEDY_CONNECTIONS; i++) repeat(everything, rogue.token());
    }
    if (troubles.contains(Workload.Trouble.FORGED)) {
      String token = rogue.badge.badge().user() + "_made-up";
      for (int i = 0; i < FORGED_CONNECTIONS; i++) repeat("/v3/account/whoami", token);
    }
    if (troubles.contains(Workload.Trouble.BANS)) {
      caller.loop.scheduleAtFixedRate(() -> banOneOf(bystanders), 1, BAN_GAP_SECONDS, SECONDS);
    }
  }

  /** It heeds no refusal, and pauses only as long as a network would make it. */
  private void repeat(String path, String token) {
    caller
        .call("GET", path, token, "")
        .thenRun(() -> caller.loop.schedule(() -> repeat(path, token), 10, MILLISECONDS));
  }

  private void banOneOf(List<Guest> bystanders) {
    String user = Ids.user(bystanders.get(bans++).badge.badge().user());
    String path = "/v3/rooms/" + organiser.rooms.get(0) + "/ban";
    organiser.insist(path, "{\"user_id\":\"" + user + "\"}");
  }
}
