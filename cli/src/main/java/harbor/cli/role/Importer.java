package harbor.cli.role;

import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.folder.Bundle;
import harbor.room.Erasures;
import harbor.room.Refused;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands a node the events in a file, at the start and whenever the file has changed. */
final class Importer {
  private static final Logger LOG = LoggerFactory.getLogger(Importer.class);

  /** The node serves its clients and its links between batches. */
  private static final int BATCH = 200;

  /** Those that {@link Erasures#ordersFirst} moves ahead. */
  private static final Set<Kind> ORDERING_KINDS =
      Set.of(Kind.REVOCATION, Kind.ENROLMENT, Kind.RETIRE, Kind.REDACTION);

  /** A way into the node, such as {@link Replica#publish}. */
  interface Intake {
    void take(Replica replica, Event event, Consumer<@Nullable Refused> whenDurable);
  }

  private final Intake intake;
  private final Path file;
  private final Venue venue;
  private final Node node;
  private final CompletableFuture<?> end;
  private String imported = "";
  private String lastComplaint = "";

  Importer(Path file, Venue venue, Node node, CompletableFuture<?> end) {
    this(file, venue, node, end, Replica::publish);
  }

  /**
   * @param end completes when the node has died, or is to stop
   */
  Importer(Path file, Venue venue, Node node, CompletableFuture<?> end, Intake intake) {
    this.intake = intake;
    this.end = end;
    this.file = file;
    this.venue = venue;
    this.node = node;
  }

  /**
   * A wrong file stops the start of a node that has no rooms. One that has some goes on with them,
   * as it did when the file went wrong: nobody may be there to see that it fails to restart.
   */
  void start() throws IOException {
    try {
      load();
    } catch (IOException e) {
      if (!node.ask(replica -> replica.history().hasRooms()).join()) throw e;
      complain("cannot import: " + e.getMessage());
    }
  }

  /** A full disk is no failure: the node can still be read. */
  private void load() throws IOException {
    String version = version();
    List<Event> first = ordersAheadOfStubs();
    Batches batches = new Batches();
    first.forEach(batches::add);
    Map<UserId, EventId> oneOfEachAuthor = new HashMap<>();
    Bundle.readEach(
        file,
        event -> {
          oneOfEachAuthor.put(event.id().author(), event.id());
          if (first.isEmpty() || !ORDERING_KINDS.contains(event.kind())) batches.add(event);
        });
    if (!batches.finish()) return;
    List<Event> again = ofOverdrawnBadges(oneOfEachAuthor.values());
    if (again != null && publishAll(citingFirst(again))) imported = version;
  }

  /** Publishes events as they are read, since the file may hold a whole history. */
  private final class Batches {
    private final List<Event> batch = new ArrayList<>();
    private boolean hasFailed;

    void add(Event event) {
      batch.add(event);
      if (batch.size() == BATCH) flush();
    }

    private void flush() {
      hasFailed = hasFailed || !publishAll(batch);
      batch.clear();
    }

    /** Returns false if it must be tried again. */
    boolean finish() {
      flush();
      return !hasFailed;
    }
  }

  /** Returns false if it must be tried again. */
  private boolean publishAll(List<Event> events) {
    for (int from = 0; from < events.size(); from += BATCH) {
      for (Refused refusal : publish(events.subList(from, Math.min(events.size(), from + BATCH)))) {
        complain("cannot import " + file + ": " + refusal.getMessage());
        if (mayPass(refusal)) return false;
      }
      if (end.isDone()) return false;
    }
    return true;
  }

  /**
   * A node stores an overdrawn badge's event only once it holds one that retains it, and the file
   * may be the only copy. So these are offered again. Null if the node has stopped.
   */
  private @Nullable List<Event> ofOverdrawnBadges(Collection<EventId> oneOfEachAuthor)
      throws IOException {
    CompletableFuture<Set<UserId>> answer =
        node.ask(
            replica ->
                oneOfEachAuthor.stream()
                    .filter(replica.history()::isOverdrawn)
                    .map(EventId::author)
                    .collect(Collectors.toSet()));
    CompletableFuture.anyOf(answer, end).exceptionally(died -> answer).join();
    if (!answer.isDone() || answer.isCompletedExceptionally()) return null;
    List<Event> events = new ArrayList<>();
    Bundle.readEach(
        file,
        each -> {
          if (answer.join().contains(each.id().author())) events.add(each);
        });
    return events;
  }

  /** Each before those that it would retain, by Kahn's topological sort. */
  private static List<Event> citingFirst(List<Event> events) {
    Map<EventId, Event> byId = new LinkedHashMap<>();
    for (Event event : events) byId.put(event.id(), event);
    Map<EventId, Integer> citations = new HashMap<>();
    for (Event event : byId.values()) {
      for (EventId id : event.ownAuthEvents()) citations.merge(id, 1, Integer::sum);
    }
    List<Event> sorted = new ArrayList<>(byId.values());
    sorted.removeIf(event -> citations.containsKey(event.id()));
    for (int i = 0; i < sorted.size(); i++) {
      for (EventId id : sorted.get(i).ownAuthEvents()) {
        Event cited = byId.get(id);
        if (citations.merge(id, -1, Integer::sum) == 0 && cited != null) sorted.add(cited);
      }
    }
    return sorted;
  }

  /** Nothing stops a running node: what fails is tried again at the next call. */
  void poll() {
    try {
      if (!version().equals(imported)) load();
    } catch (IOException e) {
      complain("cannot import: " + e.getMessage());
    }
  }

  /** For a file that comes and goes: it is deleted once all of it is durable. */
  void consume() {
    if (!Files.exists(file)) return;
    poll();
    try {
      if (version().equals(imported)) {
        Files.delete(file);
        imported = "";
      }
    } catch (IOException e) {
      complain("cannot delete " + file + ": " + e.getMessage());
    }
  }

  private String version() throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    return attributes.size() + " " + attributes.lastModifiedTime();
  }

  /** Checks the whole file. Empty if it has no stub. */
  private List<Event> ordersAheadOfStubs() throws IOException {
    List<Event> events = new ArrayList<>();
    AtomicBoolean hasStub = new AtomicBoolean();
    Venue theirs =
        Bundle.readEach(
            file,
            each -> {
              boolean isFirstStub = each.isStub() && !hasStub.getAndSet(true);
              if (isFirstStub || ORDERING_KINDS.contains(each.kind())) events.add(each);
            });
    if (!theirs.equals(venue)) throw new IOException(file + " is of another venue");
    return Erasures.ordersFirst(events).stream()
        .filter(each -> hasStub.get() && ORDERING_KINDS.contains(each.kind()))
        .toList();
  }

  /** Waits until all are durable, and returns the refusals. */
  private List<Refused> publish(List<Event> events) {
    List<CompletableFuture<@Nullable Refused>> answers = new ArrayList<>();
    for (Event event : events) {
      CompletableFuture<@Nullable Refused> answer = new CompletableFuture<>();
      answers.add(answer);
      node.tell(replica -> intake.take(replica, event, answer::complete));
    }
    CompletableFuture<?> all = CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new));
    CompletableFuture.anyOf(all, end).exceptionally(died -> all).join();
    return answers.stream().map(each -> each.getNow(null)).filter(Objects::nonNull).toList();
  }

  private static boolean mayPass(Refused refusal) {
    return refusal.reason() == Refused.Reason.STORAGE_FULL
        || refusal.reason() == Refused.Reason.STORAGE_FAILED;
  }

  private void complain(String complaint) {
    if (!complaint.equals(lastComplaint)) LOG.warn("{}", complaint);
    lastComplaint = complaint;
  }
}
