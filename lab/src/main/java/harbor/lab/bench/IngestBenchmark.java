package harbor.lab.bench;

import harbor.assembly.Assembly;
import harbor.lab.process.Loner;
import harbor.lab.process.Program;
import harbor.node.Node;
import harbor.node.commit.Request;
import harbor.node.folder.DataFolder;
import harbor.node.folder.Snapshot;
import harbor.node.postgres.DatabaseUrl;
import harbor.node.postgres.Keys;
import harbor.node.postgres.Postgres;
import harbor.node.signing.Answer;
import harbor.node.signing.Upload;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.node.store.StoreLease;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a home server that holds a large {@link Congress} can take in, how soon it starts, and how
 * fast a new gateway copies it. Sends go straight to the node's thread, without HTTP. The starts
 * and the gateway are real processes.
 */
public final class IngestBenchmark {
  public enum Part {
    SENDS,
    START,
    GATEWAY
  }

  private static final int SENDS_AT_ONCE = 256;
  private static final int STARTS = 3;
  private static final double GATEWAY_SECONDS_MAX = 600;
  private static final int COPIED_AT_ONCE = 5_000;
  private static final Pattern WRITTEN = Pattern.compile("write_bytes: (\\d+)");

  private interface Sender {
    CompletableFuture<EventId> send(int number, harbor.node.Replica replica);
  }

  private final Report report;
  private final int people;
  private final int events;
  private final Congress congress;
  private final Device home;

  public IngestBenchmark(PrintStream out, int people, int events) {
    this.report = new Report(out, 1);
    this.people = people;
    this.events = events;
    congress = new Congress(people);
    home = Device.enrol(Congress.badge(people + 1, Role.HOME), SigningKey.generate(new Random(0)));
  }

  /**
   * Returns whether every limit was met.
   *
   * @param folder the history is made there, and kept for later runs
   * @param database if it is given, the sends go there too. It must be empty
   */
  public boolean run(
      Program program, Path folder, Set<Part> parts, int sends, @Nullable DatabaseUrl database)
      throws IOException, InterruptedException, Refused {
    Path kept = keptHistory(folder);
    try (var scratch = harbor.node.folder.Scratch.in(folder)) {
      Path data = scratch.folder().resolve("home");
      Snapshot.copyStore(kept, data);
      try (DataFolder copy = new DataFolder(data)) {
        copy.enrol(home);
        if (database != null) sendToPostgres(copy, database, sends);
        if (parts.contains(Part.SENDS)) sendToSqlite(copy, data, sends);
      }
      if (parts.contains(Part.START)) start(program, data);
      if (parts.contains(Part.GATEWAY)) fillGateway(program, data);
    }
    return report.allMet();
  }

  private Path keptHistory(Path folder) throws IOException, Refused {
    Path kept = folder.resolve("congress-" + people + "-" + events);
    if (Files.exists(kept)) return kept;
    try (var scratch = harbor.node.folder.Scratch.in(folder)) {
      Path draft = scratch.folder().resolve("draft");
      try (DataFolder data = new DataFolder(draft);
          Store store = data.openStore(Sqlite.NO_QUOTA)) {
        new History(Conference.VENUE, store.events(), Notary.PLAIN, new History.Observer() {})
            .add(home.enrolment());
        congress.writeTo(store, events);
      }
      return Files.move(draft, kept);
    }
  }

  private void sendToSqlite(DataFolder copy, Path data, int sends)
      throws IOException, InterruptedException, Refused {
    // Or the first checkpoint would pay for the copying.
    try (FileChannel file = FileChannel.open(data.resolve(DataFolder.DATABASE))) {
      file.force(true);
      report.line("On SQLite, with %,d events in %,d MB", events, file.size() / 1_000_000);
    }
    try (StoreLease storeLease = copy.occupy(Sqlite.NO_QUOTA)) {
      send(storeLease, sends, 3_000);
    }
  }

  private void sendToPostgres(DataFolder copy, DatabaseUrl url, int sends)
      throws IOException, InterruptedException, Refused {
    try (Postgres postgres = new Postgres(url, new Keys(UUID.randomUUID().toString(), ""));
        StoreLease storeLease = Objects.requireNonNull(postgres.claim())) {
      try (Store from = copy.openStore(Sqlite.NO_QUOTA)) {
        int[] copied = {0};
        from.events()
            .forEachEvent(
                event -> {
                  Placed placed = Objects.requireNonNull(from.events().placed(event.id()));
                  storeLease.store().events().putPlaced(placed);
                  if (++copied[0] % COPIED_AT_ONCE == 0) storeLease.store().commit();
                });
        storeLease.store().commit();
      }
      report.line("On PostgreSQL, with %,d events", events);
      send(storeLease, sends, 1_500);
    }
  }

  /** The first third also pays for opening the rooms and for validating the keys. */
  private void send(StoreLease storeLease, int sends, int perSecondMin)
      throws IOException, InterruptedException, Refused {
    Random random = new Random();
    int third = sends / 3;
    List<RoomEvent> signed = congress.signMore(storeLease.store(), 2 * third, random);
    List<Request> requests =
        Stream.generate(() -> congress.nextMessage(random)).limit(third).toList();
    try (Assembly server = new Assembly(home, false, storeLease, harbor.node.time.Clock.SYSTEM)) {
      server.start();
      Node node = server.node();
      while (node.ask(replica -> replica.isStarting()).join()) Thread.sleep(100);
      measure("signed by browsers, at first", node, third, 0, (i, to) -> upload(signed.get(i), to));
      measure(
          "signed by browsers",
          node,
          third,
          perSecondMin,
          (i, to) -> upload(signed.get(third + i), to));
      measure("signed by the server", node, third, 0, (i, to) -> submit(requests.get(i), to));
    }
  }

  private static CompletableFuture<EventId> upload(RoomEvent event, harbor.node.Replica replica) {
    CompletableFuture<Upload.Outcome> outcome = new CompletableFuture<>();
    RoomEvent received = (RoomEvent) Event.decode(event.bytes());
    replica.upload(new Upload(received, event.device() + " " + event.id(), List.of(), outcome));
    return outcome.thenApply(durable -> event.id());
  }

  private static CompletableFuture<EventId> submit(Request request, harbor.node.Replica replica) {
    CompletableFuture<RoomEvent> answer = new CompletableFuture<>();
    replica.submit(request, Answer.completing(answer));
    return answer.thenApply(Event::id);
  }

  private void measure(String label, Node node, int count, int perSecondMin, Sender sender)
      throws IOException, InterruptedException {
    Semaphore room = new Semaphore(SENDS_AT_ONCE);
    List<CompletableFuture<EventId>> answers = new ArrayList<>();
    long bytesBefore = writtenBytes();
    long startNanos = System.nanoTime();
    for (int i = 0; i < count; i++) {
      room.acquire();
      int number = i;
      CompletableFuture<harbor.node.Replica> turn = new CompletableFuture<>();
      answers.add(
          turn.thenCompose(replica -> sender.send(number, replica))
              .whenComplete((id, failure) -> room.release()));
      node.tell(turn::complete);
    }
    List<EventId> ids = answers.stream().map(CompletableFuture::join).toList();
    report.rate(label, perSecondMin, count / secondsSince(startNanos));
    long bytes = writtenBytes() - bytesBefore;
    if (bytes > count)
      report.figure("  written for each", " kB", Report.NO_LIMIT, bytes / 1e3 / count);
    if (!node.ask(replica -> areAccepted(ids, replica.history())).join())
      throw new IllegalStateException("a message that was confirmed is not accepted");
  }

  private static boolean areAccepted(List<EventId> ids, History history) {
    return ids.stream()
        .map(history::placed)
        .allMatch(placed -> placed != null && history.verdict(placed).isAccepted());
  }

  /** What this process has sent to a disk. */
  private static long writtenBytes() throws IOException {
    Matcher found = WRITTEN.matcher(Files.readString(Path.of("/proc/self/io")));
    return found.find() ? Long.parseLong(found.group(1)) : 0;
  }

  private void start(Program program, Path data) throws IOException, InterruptedException {
    double[] seconds = new double[STARTS];
    long peakBytes = 0;
    for (int i = 0; i < STARTS; i++) {
      long startNanos = System.nanoTime();
      try (Loner server = new Loner(program, "home", data, "--listen", "127.0.0.1:0")) {
        server.client.roomsAtFirstSight();
        seconds[i] = secondsSince(startNanos);
        if (server.client.status().eventsHeld() < events)
          throw new IOException("events are missing");
        peakBytes = Math.max(peakBytes, server.peakBytes());
      }
    }
    report.line("Starts after a kill: %s s, in %,d MiB", Report.spread(seconds), peakBytes >> 20);
    report.figure("until the first sync", " s", 5, Report.median(seconds));
  }

  private void fillGateway(Program program, Path data) throws IOException, InterruptedException {
    Path badge = data.resolveSibling("gateway.badge");
    Files.writeString(badge, Congress.badge(people + 2, Role.GATEWAY).code());
    try (Loner server = new Loner(program, "home", data, "--listen", "127.0.0.1:0");
        Loner gateway =
            new Loner(
                program,
                "gateway",
                data.resolveSibling("gateway"),
                "--badge=" + badge,
                "--home=" + server.address())) {
      long startNanos = System.nanoTime();
      long held = 0;
      while (held < events && secondsSince(startNanos) < GATEWAY_SECONDS_MAX) {
        Thread.sleep(200);
        held = gateway.client.status().eventsHeld();
      }
      double seconds = secondsSince(startNanos);
      report.line(
          "A new gateway: %,d events in %.0f s, and %d s of processor time. The home server took %d s",
          held, seconds, gateway.cpu().toSeconds(), server.cpu().toSeconds());
      report.rate("events that it stores", 10_000, held / seconds);
    }
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
