package harbor.lab.bench.clients;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Which of several home servers a client uses. As the app does, it signs in at a spare beforehand,
 * and when its host fails asks that and the spare at once, and the rest later. On the client's
 * loop, once it has signed in.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A try that fails is made again.
final class Roaming {
  static final long SILENCE_MILLIS = 1_600;
  private static final long HEAD_START_MILLIS = 3_000;
  private static final long RETRY_MILLIS = 500;

  /** A server, and the client's token there. */
  static final class Host {
    final Caller caller;
    volatile String token = "";

    Host(Caller caller) {
      this.caller = caller;
    }

    CompletableFuture<Caller.Reply> describe() {
      return call("GET", Guest.HARBOR + "/host", "");
    }

    CompletableFuture<Caller.Reply> call(String method, String path, String body) {
      return caller.call(method, path, token, body);
    }
  }

  /** What the client does at a host. */
  interface Client {
    CompletableFuture<?> signIn(Host host);

    /** Gives it the events that it may lack. */
    CompletableFuture<?> uploadTo(Host host);
  }

  private final List<Host> hosts;
  private final Client client;
  private volatile Host current;
  private CompletableFuture<Host> search;
  private boolean isJoining;

  /**
   * @param callers in the order in which the client prefers their servers
   */
  Roaming(List<Caller> callers, Client client) {
    this.hosts = callers.stream().map(Host::new).toList();
    this.client = client;
    current = hosts.get(0);
    search = CompletableFuture.completedFuture(current);
  }

  Host current() {
    return current;
  }

  void askForGzip() {
    hosts.forEach(host -> host.caller.askForGzip());
  }

  boolean canMove() {
    return hosts.size() > 1;
  }

  CompletableFuture<?> signInAtSpare() {
    return canMove()
        ? client
            .signIn(spare())
            .thenCompose(done -> spare().describe())
            .thenRun(spare().caller::hangUp)
        : search;
  }

  private Host spare() {
    return hosts.get(current.equals(hosts.get(0)) ? 1 : 0);
  }

  /** Makes a request, and makes it again at the next host for as long as hosts fail. */
  CompletableFuture<Caller.Reply> call(String method, String path, String body) {
    return CompletableFuture.supplyAsync(() -> search, current.caller.loop)
        .thenCompose(found -> found)
        .thenCompose(
            host ->
                host.call(method, path, body)
                    .thenCompose(
                        reply -> {
                          if (!canMove() || !reply.isHostsFailure())
                            return CompletableFuture.completedFuture(reply);
                          return leave(host).thenCompose(next -> call(method, path, body));
                        }));
  }

  /** Completes with a host that answers, which may be the same. */
  CompletableFuture<Host> leave(Host failed) {
    if (!search.isDone() || !failed.equals(current)) return search;
    search = new CompletableFuture<>();
    for (Host each : hosts)
      knock(each, search, each.equals(current) || each.equals(spare()) ? 0 : HEAD_START_MILLIS);
    return search;
  }

  CompletableFuture<Host> goHome() {
    return CompletableFuture.supplyAsync(
            () -> {
              if (!search.isDone() || current.equals(hosts.get(0))) return search;
              search = new CompletableFuture<>();
              knock(hosts.get(0), search, 0);
              return search;
            },
            current.caller.loop)
        .thenCompose(found -> found);
  }

  private void knock(Host host, CompletableFuture<Host> found, long afterMillis) {
    if (host.caller.loop.isShuttingDown()) return;
    Runnable ask =
        () -> {
          if (found.isDone()) return;
          if (isJoining) knock(host, found, RETRY_MILLIS);
          else host.describe().thenAccept(reply -> join(host, reply, found));
        };
    host.caller.loop.schedule(ask, afterMillis, TimeUnit.MILLISECONDS);
  }

  private void join(Host host, Caller.Reply reply, CompletableFuture<Host> found) {
    if (found.isDone()) return;
    if (isJoining || !(reply.isOk() || reply.status() == Caller.UNAUTHORISED)) {
      knock(host, found, RETRY_MILLIS);
      return;
    }

    isJoining = true;
    (reply.isOk() ? CompletableFuture.completedFuture(host) : client.signIn(host))
        .thenCompose(signedIn -> client.uploadTo(host))
        .thenCompose(uploaded -> host.describe())
        .whenComplete(
            (done, failure) -> {
              isJoining = false;
              if (failure == null) arrive(host, found);
              else knock(host, found, RETRY_MILLIS);
            });
  }

  private void arrive(Host host, CompletableFuture<Host> found) {
    current = host;
    for (Host each : hosts) if (!each.equals(host)) each.caller.hangUp();
    found.complete(host);
  }
}
