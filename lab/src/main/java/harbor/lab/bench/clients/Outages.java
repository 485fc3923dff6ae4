package harbor.lab.bench.clients;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Takes home servers away from a crowd that goes on talking, and times how soon all is well. */
record Outages(Crowd crowd, List<Server> homes, PrintWriter out) {
  private static final long CALM_MILLIS = 3_000;
  private static final long FREEZE_MILLIS = 10_000;
  private static final int PATIENCE_SECONDS = 120;

  void make(Workload.Trouble trouble) throws IOException, InterruptedException {
    for (Server home : trouble == Workload.Trouble.ROLL ? homes : homes.subList(0, 1)) {
      Thread.sleep(CALM_MILLIS);
      takeAway(home, trouble);
      bringBack(home, trouble);
    }
    Thread.sleep(CALM_MILLIS);
  }

  private void takeAway(Server home, Workload.Trouble trouble)
      throws IOException, InterruptedException {
    Latencies back = new Latencies();
    List<Guest> guests = crowd.roamersAt(home);
    long start = System.nanoTime();
    List<CompletableFuture<Void>> moves =
        guests.stream()
            .map(guest -> guest.nextFirstSync().thenRun(() -> back.addSince(start)))
            .toList();

    switch (trouble) {
      case FREEZE -> home.signal("STOP");
      case ROLL -> home.stop();
      default -> home.close();
    }
    moves.forEach(move -> move.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join());
    out.printf("%s: %d clients read at another server after %s%n", trouble, guests.size(), back);
  }

  private void bringBack(Server home, Workload.Trouble trouble)
      throws IOException, InterruptedException {
    if (trouble == Workload.Trouble.FREEZE) Thread.sleep(FREEZE_MILLIS);
    if (trouble == Workload.Trouble.WIPE) home.loseDisk();

    long start = System.nanoTime();
    if (trouble == Workload.Trouble.FREEZE) home.signal("CONT");
    else home.restart();
    crowd.awaitService(home);
    out.printf("  it served %.1f s after its return%n", (System.nanoTime() - start) / 1e9);
  }
}
