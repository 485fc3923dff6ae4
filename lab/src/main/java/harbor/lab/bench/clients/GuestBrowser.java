package harbor.lab.bench.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs an {@link AppPage} on a guest's connections and thread, and times its requests. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure is a reply, and is counted.
final class GuestBrowser implements AppPage.Browser {
  private final Guest guest;
  private final Ledger ledger;
  private final Supplier<Tally> tally;
  private final AppPage page;

  /**
   * @param shown the room that it goes to once it has its counts; null to stay in the list
   */
  GuestBrowser(Guest guest, @Nullable String shown, Ledger ledger, Supplier<Tally> tally) {
    this.guest = guest;
    this.ledger = ledger;
    this.tally = tally;
    page = new AppPage(Ids.user(guest.badge.badge().user()), this);
    guest.roaming.askForGzip();
    guest.tellOfSyncs(page::take);
    if (shown != null) page.counted.thenRun(() -> page.show(shown));
  }

  void open() {
    guest.loop.execute(() -> page.open(() -> guest.follow(true)));
  }

  /** Completes once it has its counts. The store has a mention of its user in the night's talk. */
  CompletableFuture<?> openAfterANight(String session, long dueNanos, Tally stage) {
    guest.noteAbsenceUntil(dueNanos);
    guest
        .nextFirstSync()
        .thenRun(() -> stage.timesOf("opening, to the first sync").addSince(dueNanos));
    open();
    return page.counted.thenRun(
        () -> {
          stage.timesOf("opening, to whole counts").addSince(dueNanos);
          if (!page.hasRead(session))
            stage.failures.merge("a page opened with no read marks", 1, Integer::sum);
          else if (page.mentions() != 1) ledger.fault("a wrong count of mentions", 1);
        });
  }

  CompletableFuture<Boolean> isLevel() {
    return CompletableFuture.supplyAsync(page::isLevel, guest.loop);
  }

  @Override
  public void ask(AppPage.Request request, Consumer<JsonNode> answered, Runnable refused) {
    if (guest.loop.isShuttingDown()) return;
    Tally stage = tally.get();
    long askedNanos = System.nanoTime();
    guest
        .roaming
        .call(request.method(), request.path(), request.body())
        .thenAcceptAsync(
            reply -> {
              String what = "a page's " + request.what();
              if (reply.isOk()) {
                stage.timesOf(what).addSince(askedNanos);
                answered.accept(reply.json());
              } else {
                stage.failed(what, reply);
                refused.run();
              }
            },
            guest.loop)
        .exceptionally(
            failure -> {
              ledger.fault(failure.toString(), 1);
              return null;
            });
  }

  @Override
  public void after(long millis, Runnable task) {
    if (!guest.loop.isShuttingDown()) guest.loop.schedule(task, millis, MILLISECONDS);
  }

  @Override
  public void loaded(String room, JsonNode events) {
    guest.takePage(room, events);
  }
}
