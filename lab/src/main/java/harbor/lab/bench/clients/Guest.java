package harbor.lab.bench.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.json.CompactReader;
import harbor.matrix.session.Secrets;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.WireWriter;
import io.netty.channel.EventLoop;
import java.net.URLEncoder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Someone with a badge and a Matrix client. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure is a reply, and is counted.
final class Guest implements Roaming.Client {
  static final String HARBOR = "/unstable/chat.harbor";
  private static final int SIGNATURE_NEEDED = 428;
  private static final int SCROLLERS_ONE_IN = 25;
  private static final long RETRY_MILLIS = 1_000;
  private static final long LEAVING_MILLIS_MAX = 2_000;

  /** Most lines are the same for a whole room, so each of the crowd's threads parses them once. */
  private static final ThreadLocal<CompactReader.Parsed> PARSED =
      ThreadLocal.withInitial(
          () -> new CompactReader.Parsed(json -> new Caller.Reply(200, json).json()));

  /** How it follows. A stock client has Element's limits, of which Harbor heeds only the first. */
  enum Style {
    /** As the app: it keeps its own key, and reads the stream. */
    APP(0, 0, ""),
    /** As the app, but it reads the stream as lines of JSON. */
    LINES(0, 0, ""),
    /** As the app on a phone, whose node signs. */
    PHONE(0, 0, ""),
    /** It keeps its own key, and polls. */
    EXTENDED(50, 1_000, "&chat.harbor.extensions=true"),
    STOCK(20, 20, "");

    private final int firstLimit;
    private final int laterLimit;
    private final String query;

    Style(int firstLimit, int laterLimit, String query) {
      this.firstLimit = firstLimit;
      this.laterLimit = laterLimit;
      this.query = query;
    }

    String syncPath(boolean first, boolean lazy) {
      String filter =
          "{\"room\":{\"timeline\":{\"limit\":%d},\"state\":{\"lazy_load_members\":%b}}}"
              .formatted(first ? firstLimit : laterLimit, lazy);
      return "/v3/sync?filter=" + URLEncoder.encode(filter, UTF_8) + query;
    }
  }

  final Roaming roaming;
  final EventLoop loop;
  final PrintedBadge badge;
  final List<String> rooms;
  private final Style style;
  private final SigningKey key;
  private String since = "";
  private final Map<String, Reading> readings = new HashMap<>();
  private final Set<String> roomsWithGaps = new HashSet<>();
  private final Set<String> roomsToReadAgain = new HashSet<>();
  private final Supplier<Tally> tally;
  private final Ledger ledger;

  /** By id, what it has signed and no second server is known to hold, as a host takes it. */
  private final Map<String, String> atRisk = new LinkedHashMap<>();

  /** By room, its last talk. A new host is given that too, so that the next links to it. */
  private final Map<String, String> lastTalk = new ConcurrentHashMap<>();

  /** Of the stream, since its last whole line. */
  private int unreportedBytes;

  private long heardAtNanos;
  private Roaming.@Nullable Host lastHeardFrom;
  private boolean hasSynced;
  private Consumer<JsonNode> onSync = sync -> {};
  private volatile int removals;
  private CompletableFuture<?> lastSend = completedFuture(true);
  private volatile CompletableFuture<Integer> afresh = new CompletableFuture<>();

  /**
   * @param timed whether it is on the server under test
   */
  Guest(
      List<Caller> callers,
      PrintedBadge badge,
      Style style,
      List<String> rooms,
      Ledger ledger,
      Supplier<Tally> tally,
      boolean timed) {
    this.roaming = new Roaming(callers, this);
    this.loop = callers.get(0).loop;
    this.badge = badge;
    this.style = style;
    this.key = keyOf(badge);
    this.rooms = rooms;
    this.ledger = ledger;
    this.tally = tally;
    for (String room : rooms) readings.put(room, new Reading(ledger, room, timed));
  }

  private static SigningKey keyOf(PrintedBadge badge) {
    return SigningKey.generate(new Random(badge.badge().user().number()));
  }

  /** As which it signs in, if it keeps its own key. */
  static Device deviceOf(PrintedBadge badge) {
    SigningKey key = keyOf(badge);
    return new Device(badge.venue(), Enrolment.sign(badge, key.verifyingKey()), key);
  }

  /** Before it follows. */
  void tellOfSyncs(Consumer<JsonNode> onSync) {
    this.onSync = onSync;
  }

  /** Before it follows. It is owed what was said meanwhile, which it gets by scrolling. */
  void noteAbsenceUntil(long nanos) {
    readings.values().forEach(reading -> reading.noteAbsenceUntil(nanos));
    loop.execute(() -> roomsToReadAgain.addAll(rooms));
  }

  /** How many bans from the venue and erasures its stream has told of. */
  int removals() {
    return removals;
  }

  String token() {
    return roaming.current().token;
  }

  @Override
  public CompletableFuture<?> signIn(Roaming.Host host) {
    return (style == Style.STOCK || style == Style.PHONE ? proveBadge(host) : proveDevice(host))
        .thenAccept(grant -> host.token = grant.path("access_token").asText())
        // A sign-in that a busy host has put off has spent its challenge, so the app begins anew.
        .exceptionallyCompose(
            failure ->
                String.valueOf(failure.getMessage()).endsWith("STALE_CHALLENGE")
                    ? CompletableFuture.allOf(signIn(host))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<JsonNode> proveDevice(Roaming.Host host) {
    return supplyAsync(() -> Secrets.text(Enrolment.sign(badge, key.verifyingKey()).bytes()), loop)
        .thenCompose(
            enrolment ->
                insist(host, HARBOR + "/device/challenge", "{\"enrolment\":\"" + enrolment + "\"}")
                    .thenCompose(
                        offer ->
                            insist(host, HARBOR + "/device/login", proof(enrolment, offer, key))));
  }

  private CompletableFuture<JsonNode> proveBadge(Roaming.Host host) {
    WireWriter publicHalf = new WireWriter();
    badge.badge().write(publicHalf);
    String question = "{\"badge\":\"" + Secrets.text(publicHalf.toBytes()) + "\"}";
    return insist(host, HARBOR + "/badge/challenge", question)
        .thenCompose(
            offer -> {
              VerifyingKey hosted =
                  new VerifyingKey(Secrets.bytes(offer.path("device_key").asText()));
              String enrolment = Secrets.text(Enrolment.sign(badge, hosted).bytes());
              return insist(host, HARBOR + "/badge/login", proof(enrolment, offer, badge.secret()));
            });
  }

  private String proof(String enrolment, JsonNode offer, SigningKey prover) {
    String challenge = offer.path("challenge").asText();
    byte[] proof = prover.sign(badge.venue().statement("login", Secrets.bytes(challenge)));
    return "{\"enrolment\":\"%s\",\"challenge\":\"%s\",\"proof\":\"%s\"}"
        .formatted(enrolment, challenge, Secrets.text(proof));
  }

  CompletableFuture<?> join(List<String> wanted) {
    CompletableFuture<?> done = completedFuture(true);
    for (String room : wanted) done = done.thenCompose(before -> insist("/v3/join/" + room, "{}"));
    return done;
  }

  /** Unlike {@link #join}, it outlasts the loss of a host. */
  CompletableFuture<Void> joinAnywhere(String room) {
    return roaming
        .call("POST", "/v3/join/" + room, "{}")
        .thenCompose(
            reply ->
                reply.status() == SIGNATURE_NEEDED
                    ? signJoin(room, reply.json())
                    : completedFuture(reply))
        .thenCompose(
            reply -> {
              if (reply.isOk()) return CompletableFuture.allOf();
              tally.get().failed("join", reply);
              Executor later = CompletableFuture.delayedExecutor(RETRY_MILLIS, MILLISECONDS);
              return supplyAsync(() -> room, later).thenCompose(this::joinAnywhere);
            });
  }

  private CompletableFuture<Caller.Reply> signJoin(String room, JsonNode draft) {
    String signature = signatureOf(draft);
    atRisk.put(room, signed(draft, signature, "join"));
    return roaming.call(
        "POST",
        HARBOR + "/drafts/" + draft.path("draft_id").asText(),
        "{\"signature\":\"" + signature + "\"}");
  }

  private static String signed(JsonNode draft, String signature, String transaction) {
    return "{\"draft\":\"%s\",\"signature\":\"%s\",\"transaction_id\":\"%s\"}"
        .formatted(draft.path("draft").asText(), signature, transaction);
  }

  private String signatureOf(JsonNode draft) {
    byte[] content = Secrets.bytes(draft.path("signed_content").asText());
    return Secrets.text(key.sign(badge.venue().statement("event", content)));
  }

  /** Posts again for as long as it is told to come back, and signs what it is asked to. */
  CompletableFuture<JsonNode> insist(String path, String body) {
    return insist(roaming.current(), path, body);
  }

  private CompletableFuture<JsonNode> insist(Roaming.Host host, String path, String body) {
    return host.call("POST", path, body)
        .thenCompose(
            reply -> {
              if (reply.isOk()) return completedFuture(reply.json());
              if (reply.status() == SIGNATURE_NEEDED) {
                JsonNode draft = reply.json();
                return insist(
                    host,
                    HARBOR + "/drafts/" + draft.path("draft_id").asText(),
                    "{\"signature\":\"" + signatureOf(draft) + "\"}");
              }
              if (reply.retryMillis() == 0)
                throw new IllegalStateException(path + ": " + reply.complaint());
              Executor later = CompletableFuture.delayedExecutor(reply.retryMillis(), MILLISECONDS);
              return supplyAsync(() -> path, later).thenCompose(again -> insist(host, again, body));
            });
  }

  /** As in the app's outbox, a message waits for the one before it. */
  CompletableFuture<?> say(Ledger.Message message, Tally stage) {
    lastSend = lastSend.thenCompose(before -> send(message, stage));
    return lastSend;
  }

  /** Once only: a refusal is counted, and the next message is due whatever became of this one. */
  private CompletableFuture<Void> send(Ledger.Message message, Tally stage) {
    String content = "{\"msgtype\":\"m.text\",\"body\":\"" + message.text + "\"}";
    return put(message.room, "m.room.message", String.valueOf(message.serial), content)
        .thenAccept(
            reply -> {
              if (reply.isOk()) stage.confirmations.addSince(message.dueNanos);
              else stage.failed("send", reply);
              if (reply.status() == 0) return;
              message.fate = reply.isOk() ? Ledger.Fate.CONFIRMED : Ledger.Fate.REFUSED;
            });
  }

  CompletableFuture<Caller.Reply> put(
      String room, String type, String transaction, String content) {
    return roaming
        .call("PUT", "/v3/rooms/" + room + "/send/" + type + "/" + transaction, content)
        .thenCompose(
            reply ->
                reply.status() == SIGNATURE_NEEDED
                    ? upload(room, reply.json(), transaction)
                    : completedFuture(reply));
  }

  private CompletableFuture<Caller.Reply> upload(String room, JsonNode draft, String transaction) {
    String event = signed(draft, signatureOf(draft), transaction);
    if (roaming.canMove()) lastTalk.put(room, event);
    return roaming
        .call("POST", HARBOR + "/events", "{\"events\":[" + event + "]}")
        .thenApply(
            reply -> {
              if (reply.isOk() && roaming.canMove())
                atRisk.put(reply.json().at("/events/0/event_id").asText(), event);
              return reply;
            });
  }

  @Override
  public CompletableFuture<?> uploadTo(Roaming.Host host) {
    Set<String> events = new LinkedHashSet<>(atRisk.values());
    events.addAll(lastTalk.values());
    if (events.isEmpty()) return completedFuture(true);
    return insist(host, HARBOR + "/events", "{\"events\":[" + String.join(",", events) + "]}");
  }

  /** Completes with the size of the next sync that starts afresh. */
  CompletableFuture<Integer> nextFirstSync() {
    afresh = new CompletableFuture<>();
    return afresh;
  }

  /** Until its loop is shut down. */
  void follow(boolean lazy) {
    if (style != Style.EXTENDED && style != Style.STOCK) loop.execute(this::stream);
    else poll(style.syncPath(true, lazy), style.syncPath(false, lazy) + "&timeout=25000&since=");
  }

  private void stream() {
    if (loop.isShuttingDown()) return;
    Roaming.Host host = roaming.current();
    CompactReader lines = new CompactReader(PARSED.get(), line -> take(line, unreportedBytes));
    CompletableFuture<Caller.Reply> ended =
        host.caller.stream(
            HARBOR + (style == Style.LINES ? "/sync?since=" : "/sync?compact=1&since=") + since,
            host.token,
            bytes -> takeBytes(host, bytes, lines));
    heardAtNanos = System.nanoTime();
    if (roaming.canMove()) watch(host, ended);
    ended.thenAccept(
        end -> {
          if (loop.isShuttingDown()) return;
          if (roaming.canMove()) {
            roaming.leave(host).thenRun(this::stream);
            return;
          }
          tally.get().failed("stream", end);
          long pauseMillis = ThreadLocalRandom.current().nextLong(2 * RETRY_MILLIS);
          loop.schedule(this::stream, pauseMillis, MILLISECONDS);
        });
  }

  private void watch(Roaming.Host host, CompletableFuture<?> ended) {
    if (ended.isDone() || loop.isShuttingDown()) return;
    long leftMillis = Roaming.SILENCE_MILLIS - (System.nanoTime() - heardAtNanos) / 1_000_000;
    if (leftMillis <= 0) roaming.leave(host);
    loop.schedule(
        () -> watch(host, ended),
        leftMillis > 0 ? leftMillis : Roaming.SILENCE_MILLIS,
        MILLISECONDS);
  }

  private void takeBytes(Roaming.Host host, byte[] bytes, CompactReader lines) {
    if (!host.equals(roaming.current())) return;
    heardAtNanos = System.nanoTime();
    if (lastHeardFrom != null && !host.equals(lastHeardFrom)) {
      readings.values().forEach(Reading::noteMove);
      tally.get().moves.increment();
    }
    lastHeardFrom = host;

    tally.get().bytes.add(bytes.length);
    unreportedBytes += bytes.length;
    lines.read(bytes);
  }

  private void poll(String path, String laterPath) {
    get(
        "sync",
        path,
        sync -> {
          take(sync.json(), sync.body().length);
          poll(laterPath + since, laterPath);
        });
  }

  private void take(JsonNode sync, int bytes) {
    unreportedBytes = 0;
    if (sync.has("rooms")) tally.get().syncs.increment();
    boolean first = sync.path("chat.harbor.afresh").asBoolean();
    sync.path("chat.harbor.delivery").fieldNames().forEachRemaining(atRisk::remove);
    if (sync.path("chat.harbor.host").has("leaving")) {
      Roaming.Host host = roaming.current();
      loop.schedule(
          () -> roaming.leave(host),
          ThreadLocalRandom.current().nextLong(LEAVING_MILLIS_MAX),
          MILLISECONDS);
    }
    for (Map.Entry<String, JsonNode> room : sync.path("rooms").path("join").properties()) {
      JsonNode timeline = room.getValue().path("timeline");
      boolean limited = timeline.path("limited").asBoolean();
      Reading reading = readings.get(room.getKey());
      if (reading == null) continue;
      reading.takeTimeline(timeline.path("events"), limited);
      // Who has only just come has missed nothing, and does not scroll.
      if (limited && (!first || hasSynced)) {
        roomsToReadAgain.add(room.getKey());
        readBack(room.getKey(), timeline.path("prev_batch"));
      }
      noteGap(room.getKey(), room.getValue().path("chat.harbor.gap"), limited);
    }
    if (sync.has("chat.harbor.removals")) removals = sync.get("chat.harbor.removals").size();
    onSync.accept(sync);
    hasSynced |= first;
    if (first) afresh.complete(bytes);
    since = sync.path("next_batch").asText(since);
  }

  /** No sync carries what fills a phone's own gap. So the room is read again when that closes. */
  private void noteGap(String room, JsonNode gap, boolean limited) {
    if (gap.isObject() && roomsWithGaps.add(room))
      tally.get().failures.merge("a phone's room had a gap", 1, Integer::sum);
    if ((gap.isNull() || (limited && gap.isMissingNode())) && roomsWithGaps.remove(room))
      readAgain(room, "");
  }

  /**
   * A limited timeline says that anything before it may have changed, as when a backlog lies among
   * what was read. Where something is missing from such a room, it reads that to its start, once
   * for each such timeline. In a long room only a sample of the guests does, since all together
   * would take minutes.
   */
  void scrollBack(Map<String, BitSet> owed) {
    loop.execute(
        () -> {
          for (String room : List.copyOf(roomsToReadAgain)) {
            Reading reading = requireNonNull(readings.get(room));
            if (reading.isLong() && badge.badge().user().number() % SCROLLERS_ONE_IN != 0)
              reading.leaveHistoryUnread();
            if (reading.countMissing(owed) == 0) continue;
            roomsToReadAgain.remove(room);
            readAgain(room, "");
          }
        });
  }

  /** Events of a room's history, which its page has loaded. */
  void takePage(String room, JsonNode events) {
    Reading reading = readings.get(room);
    if (reading != null) reading.takePage(events);
  }

  private void readAgain(String room, String from) {
    get(
        "messages",
        "/v3/rooms/" + room + HistoryReader.QUERY + from,
        reply -> {
          JsonNode page = reply.json();
          requireNonNull(readings.get(room)).takePage(page.path("chunk"));
          if (page.has("end") && page.path("chunk").valueStream().noneMatch(Premises::isStored))
            readAgain(room, "&from=" + page.get("end").asText());
        });
  }

  /** Fills a gap as clients do: page by page, until one brings nothing new. */
  private void readBack(String room, JsonNode from) {
    if (!from.isTextual()) return;
    get(
        "messages",
        "/v3/rooms/" + room + "/messages?dir=b&limit=30&from=" + from.asText(),
        reply -> {
          JsonNode page = reply.json();
          if (requireNonNull(readings.get(room)).takePage(page.path("chunk")))
            readBack(room, page.path("end"));
        });
  }

  private void get(String what, String path, Consumer<Caller.Reply> reader) {
    if (loop.isShuttingDown()) return;
    roaming
        .call("GET", path, "")
        .thenAccept(
            reply -> {
              tally.get().bytes.add(reply.body().length);
              if (reply.isOk()) {
                reader.accept(reply);
                return;
              }
              tally.get().failed(what, reply);
              long pauseMillis = reply.retryMillis() > 0 ? reply.retryMillis() : RETRY_MILLIS;
              loop.schedule(() -> get(what, path, reader), pauseMillis, MILLISECONDS);
            })
        .exceptionally(
            failure -> {
              ledger.fault(failure.toString(), 1);
              return null;
            });
  }

  boolean holds(Ledger.Message message) {
    return requireNonNull(readings.get(message.room)).holds(message);
  }

  int countMissing(Map<String, BitSet> owed) {
    return readings.values().stream().mapToInt(reading -> reading.countMissing(owed)).sum();
  }
}
