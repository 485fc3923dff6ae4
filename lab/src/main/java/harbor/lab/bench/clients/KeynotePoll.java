package harbor.lab.bench.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.lab.bench.ChatText;
import harbor.matrix.http.Json;
import harbor.matrix.poll.Poll;
import harbor.matrix.poll.Tags;
import harbor.matrix.view.Ids;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Everyone in the keynote's room votes within ten seconds, with the list of its questions and polls
 * open. Each server has a hall's screen.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure is a reply, and is counted.
final class KeynotePoll {
  static final int SECONDS = 10;
  static final int SCREEN_MILLIS_MAX = 2_000;
  static final int TALK_P99_MILLIS_MAX = 1_000;

  private static final int SCREEN_GAP_MILLIS = 500;
  private static final int QUESTIONS = 60;
  private static final int QUESTION_BYTES = 100;
  private static final int PATIENCE_SECONDS = 60;
  private static final List<String> CHOICES = List.of("Tea", "Coffee", "Water", "Mate");

  private final Crowd crowd;
  private final String room;
  private final List<Guest> voters;
  private final int[] counts = new int[CHOICES.size()];
  private final Latencies confirmations = new Latencies();
  private final Latencies readings = new Latencies();
  private final List<CompletableFuture<Long>> screensRightAt = new ArrayList<>();
  private long lastDueNanos;
  private volatile boolean isOver;

  KeynotePoll(Crowd crowd, String room, int voters) {
    this.crowd = crowd;
    this.room = room;
    this.voters = crowd.here.subList(0, voters);
  }

  /** Returns once the poll is asked. */
  void begin(List<Caller> screens, Random random) {
    for (Guest each : voters.subList(0, Math.min(voters.size(), QUESTIONS)))
      post(each, "❓ " + ChatText.ofSize(QUESTION_BYTES, random));
    post(crowd.organiser, new Poll("What shall we drink?", CHOICES, Tags.NONE).text());
    String poll = "";
    for (Caller each : screens) poll = awaitPoll(each);
    long start = System.nanoTime();
    for (Guest each : voters) {
      int choice = (int) (CHOICES.size() * Math.pow(random.nextDouble(), 2));
      counts[choice]++;
      int millis = random.nextInt(1_000 * SECONDS);
      long dueNanos = start + millis * 1_000_000L;
      lastDueNanos = Math.max(lastDueNanos, dueNanos);
      String ballot =
          "{\"m.relates_to\":{\"event_id\":\"%s\",\"key\":\"%s\"}}"
              .formatted(poll, Poll.keycapOf(choice));
      after(millis, each.loop, () -> vote(each, ballot, dueNanos));
      keepReading(each, 1, new Random(random.nextLong()));
    }
    for (Caller each : screens) screensRightAt.add(watch(each));
  }

  private void post(Guest author, String text) {
    String content = Json.object().put("msgtype", "m.text").put("body", text).toString();
    Caller.Reply reply = author.put(room, "m.room.message", "stage", content).join();
    if (!reply.isOk()) throw new IllegalStateException("a question: " + reply.complaint());
  }

  private String awaitPoll(Caller screen) {
    JsonNode id = look(screen).join().path("event_id");
    if (id.isTextual()) return id.asText();
    return after(SCREEN_GAP_MILLIS, screen.loop, () -> CompletableFuture.completedFuture(screen))
        .thenApplyAsync(this::awaitPoll)
        .join();
  }

  /** As the app's outbox does, it tries again for as long as it is told to. */
  private CompletableFuture<Void> vote(Guest voter, String ballot, long dueNanos) {
    return voter
        .put(room, "m.reaction", "ballot", ballot)
        .thenAccept(
            reply -> {
              if (reply.retryMillis() > 0)
                after(reply.retryMillis(), voter.loop, () -> vote(voter, ballot, dueNanos));
              else if (!reply.isOk()) crowd.ledger.fault("a vote: " + reply.complaint(), 1);
              else confirmations.addSince(dueNanos);
            });
  }

  /**
   * At the pace of the app's {@code useStage}: soon after a new poll, and then as questions come.
   */
  private void keepReading(Guest reader, int millisPerMember, Random random) {
    double gapMillis = millisPerMember * Math.min(4_000, voters.size());
    if (!isOver)
      after(300 + (long) (gapMillis * (0.5 + random.nextDouble())), reader.loop, () -> read(reader))
          .thenRun(() -> keepReading(reader, 4, random));
  }

  private CompletableFuture<Void> read(Guest reader) {
    long start = System.nanoTime();
    return reader
        .roaming
        .call("GET", Guest.HARBOR + "/rooms/" + room + "/stage", "")
        .thenAccept(
            reply -> {
              if (reply.isOk()) readings.addSince(start);
            });
  }

  private CompletableFuture<JsonNode> look(Caller screen) {
    return screen
        .call(
            "POST",
            Guest.HARBOR + "/screen",
            "",
            "{\"link\":\"" + Premises.linkOf(Ids.parseRoom(room)) + "\"}")
        .thenApply(reply -> reply.json().path("poll"));
  }

  private CompletableFuture<Long> watch(Caller screen) {
    String expected = Arrays.toString(counts).replace(" ", "");
    return look(screen)
        .thenCompose(
            poll ->
                isOver || poll.path("counts").toString().equals(expected)
                    ? CompletableFuture.completedFuture(System.nanoTime())
                    : after(SCREEN_GAP_MILLIS, screen.loop, () -> watch(screen)));
  }

  private static <T> CompletableFuture<T> after(
      long millis, Executor loop, Supplier<CompletableFuture<T>> step) {
    Executor later = CompletableFuture.delayedExecutor(millis, MILLISECONDS, loop);
    return CompletableFuture.supplyAsync(step, later).thenCompose(result -> result);
  }

  /** Waits for the screens. Returns how long the last took, from when the last vote was due. */
  long finish(PrintWriter out) {
    long lastRightAt = lastDueNanos;
    for (CompletableFuture<Long> each : screensRightAt) {
      Long at = each.completeOnTimeout(null, 1_000L * PATIENCE_SECONDS, MILLISECONDS).join();
      if (at == null) crowd.ledger.fault("a screen never had the right result", 1);
      lastRightAt = Math.max(lastRightAt, at == null ? System.nanoTime() : at);
    }
    isOver = true;
    long millis = (lastRightAt - lastDueNanos) / 1_000_000;
    out.printf("  votes were confirmed in: %s%n", confirmations);
    out.printf("  the list was read in: %s%n", readings);
    out.printf("  every screen was right %d ms after the last vote%n", millis);
    return millis;
  }
}
