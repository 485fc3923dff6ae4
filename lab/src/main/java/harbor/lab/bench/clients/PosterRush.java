package harbor.lab.bench.clients;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.lab.process.ReservedPorts;
import harbor.matrix.session.Secrets;
import harbor.node.poster.Lot;
import harbor.node.poster.PosterRules;
import harbor.room.Refused;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.wire.WireWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * People with no badge enter by the poster at two gateways, which reach no home server. Each does
 * what the app does, from the word to her first message, but fetches no page.
 */
final class PosterRush {
  static final int GATEWAYS = 2;

  private static final String WORD = "tulip";
  private static final String PATH = Guest.HARBOR + "/poster";
  private static final double FIRST_GATEWAYS_SHARE = 0.7;
  private static final int ALL_IN_SECONDS_MAX = 120;
  private static final int TALK_P99_MILLIS_MAX = 1_000;

  private final Premises premises;
  private final int visitors;
  private final Random random;
  private final Latencies waits = new Latencies();
  private final Set<UserId> numbers = ConcurrentHashMap.newKeySet();
  private volatile double lastInSeconds;

  PosterRush(Premises premises, int visitors, long seed) {
    this.premises = premises;
    this.visitors = visitors;
    this.random = new Random(seed);
  }

  /**
   * Puts the poster up, at the usual rate. Returns the options of each gateway, which must be the
   * next two to get a badge. Half of their numbers need the home server, and so are of no use.
   */
  List<List<String>> prepare() throws IOException, Refused {
    int cap = Math.max(visitors, PosterRules.USUAL_CAP);
    premises.describe(PosterRules.WORD, WORD);
    premises.describe(PosterRules.CAP, String.valueOf(cap));
    premises.describe(PosterRules.RATE, String.valueOf(PosterRules.USUAL_RATE));
    UserId home = premises.issue(Role.HOME).badge().user();
    List<Integer> ports = List.of(ReservedPorts.next(), ReservedPorts.next());
    List<List<String>> options = new ArrayList<>();
    int end = UserId.RESERVED_FROM;
    for (int i = 0; i < GATEWAYS; i++) {
      List<Lot> lots = new ArrayList<>();
      for (UserId witness : List.of(home, new UserId(home.number() + 2 - i))) {
        BadgeRange range = new BadgeRange(new UserId(end - cap), new UserId(end - 1));
        lots.add(premises.certify(new UserId(home.number() + 1 + i), witness, range));
        end -= cap;
      }
      Path file = premises.folder.resolve("poster" + i);
      Lot.writeAll(file, lots);
      options.add(
          List.of(
              "--poster=" + file,
              "--no-lan=false",
              "--bluetooth=off",
              "--lan=lo",
              "--lan-port=" + ports.get(i),
              "--peer=127.0.0.1:" + ports.get(1 - i)));
    }
    return options;
  }

  /**
   * Returns at once. They come at random moments of that time, and all land in the largest room.
   */
  CompletableFuture<?> enter(Crowd crowd, List<Server> gateways, int seconds) throws IOException {
    long start = System.nanoTime();
    List<CompletableFuture<?>> entries = new ArrayList<>();
    for (int i = 0; i < visitors; i++) {
      Server gateway = gateways.get(random.nextDouble() < FIRST_GATEWAYS_SHARE ? 0 : 1);
      Caller caller = crowd.callerAt(gateway, i);
      SigningKey secret = SigningKey.generate(random);
      String name = "Visitor " + i;
      long dueMillis = random.nextInt(1_000 * seconds);
      entries.add(
          supplyAsync(
                  () -> name,
                  CompletableFuture.delayedExecutor(dueMillis, MILLISECONDS, caller.loop))
              .thenCompose(due -> apply(caller, name, secret))
              .thenCompose(badge -> settle(crowd, caller, badge))
              .thenRun(
                  () -> {
                    waits.addSince(start + dueMillis * 1_000_000);
                    lastInSeconds = (System.nanoTime() - start) / 1e9;
                  })
              .exceptionally(
                  failure -> {
                    crowd.ledger.fault(failure.toString(), 1);
                    return null;
                  }));
    }
    return CompletableFuture.allOf(entries.toArray(new CompletableFuture<?>[0]));
  }

  private static CompletableFuture<PrintedBadge> apply(
      Caller caller, String name, SigningKey secret) {
    String body =
        "{\"word\":\"%s\",\"name\":\"%s\",\"key\":\"%s\"}"
            .formatted(WORD, name, Secrets.text(secret.verifyingKey().bytes()));
    return insist(caller, PATH + "/word", body)
        .thenCompose(accepted -> insist(caller, PATH + "/badge", body))
        .thenApply(
            answer -> {
              byte[] head = Secrets.bytes(answer.path("badge").asText());
              byte[] code = new WireWriter().bytes(head).bytes(secret.seed()).toBytes();
              return PrintedBadge.parse("harbor:badge/1/" + Secrets.text(code));
            });
  }

  private static CompletableFuture<JsonNode> insist(Caller caller, String path, String body) {
    return caller
        .call("POST", path, "", body)
        .thenCompose(
            reply -> {
              if (reply.isOk()) return completedFuture(reply.json());
              if (reply.retryMillis() == 0)
                throw new IllegalStateException(path + ": " + reply.complaint());
              Executor later = CompletableFuture.delayedExecutor(reply.retryMillis(), MILLISECONDS);
              return supplyAsync(() -> path, later)
                  .thenCompose(again -> insist(caller, path, body));
            });
  }

  private CompletableFuture<?> settle(Crowd crowd, Caller caller, PrintedBadge badge) {
    if (!numbers.add(badge.badge().user())) crowd.ledger.fault("a number was given twice", 1);
    return crowd.welcome(caller, badge, List.of(premises.announcements, premises.sessions.get(0)));
  }

  void report(Tally tally, PrintWriter out) {
    out.printf(
        "  %d are in with %d numbers, the last after %.1f s%n",
        waits.count(), numbers.size(), lastInSeconds);
    out.printf("  from the word to the first message: %s%n", waits);
    boolean met =
        waits.count() == visitors
            && lastInSeconds <= ALL_IN_SECONDS_MAX
            && tally.failures.isEmpty()
            && tally.talk.quantileMillis(0.99) <= TALK_P99_MILLIS_MAX;
    out.printf("  the targets are %s%n", met ? "met" : "MISSED");
  }
}
