package harbor.cli.role;

import harbor.assembly.Assembly;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.folder.Bundle;
import harbor.node.folder.Scratch;
import harbor.node.monitor.Chore;
import harbor.node.recovery.DebtLedger;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Salvage;
import harbor.node.store.Sqlite;
import harbor.node.store.StorageException;
import harbor.node.store.Store;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes in the other stores of its venue in a data folder, as a restore would. They are the
 * operator's, so they stay until the event's end, and the status page names them. Only the store
 * that {@link StoreMove} has copied whole is deleted.
 */
final class OtherStores {
  private static final Logger LOG = LoggerFactory.getLogger(OtherStores.class);

  private static final String SCRATCH = ".harbor-taking-in";

  /** By its folder, the version of a store that stays, and need not be read again. */
  private static final Note<String> NOTE = new Note<>("other-store/", Codec.TEXT);

  /** Before the version, if every row of that store is in this one. */
  private static final String MOVED = "moved ";

  /** A copy, the files that hand it over, and its events in the node's own store. */
  private static final int DISK_PER_BYTE = 3;

  /** The indexes of a store take less than a third of its size. */
  private static final int BYTES_PER_HEAP_BYTE = 3;

  private static final int CHECKED_AT_ONCE = 512;
  private static final long RETRY_MILLIS = 1_000;

  /** A node is assembled anew after the end, and the last one's thread may still be reading. */
  private static final Object TURN = new Object();

  private final Path data;
  private final Assembly assembly;
  private final CompletableFuture<?> end;
  private final List<StoreAside> passedOver = new ArrayList<>();

  private OtherStores(Path data, Assembly assembly, CompletableFuture<?> end) {
    this.data = data;
    this.assembly = assembly;
    this.end = end;
  }

  /** Tells the node of any store that it has yet to read. It must know that before it serves. */
  static void declareDebt(Path data, Node node) {
    try {
      for (StoreAside store : StoreAside.allIn(data, unreadable -> {})) {
        Note<String> note = noteOn(store, data);
        String version = store.version();
        node.tell(
            replica -> {
              String noted = note.readOr(replica, "");
              if (!noted.equals(version) && !noted.equals(MOVED + version))
                replica.debts().setTakingIn(OtherStores.class, true);
            });
      }
    } catch (IOException e) {
      node.tell(replica -> replica.debts().setTakingIn(OtherStores.class, true));
    }
  }

  /**
   * In the background, since a large store takes minutes. It may be cut short at any point.
   *
   * @param end completes when the node has died, or is to stop
   */
  static void takeIn(Path data, Assembly assembly, CompletableFuture<?> end) {
    Thread thread = new Thread(new OtherStores(data, assembly, end)::run, "harbor-other-stores");
    thread.setDaemon(true);
    thread.start();
  }

  /** For the event's end. */
  static void deleteAll(Path data, Device device) {
    forEach(
        data,
        store -> {
          if (store.isOfTheVenueOf(device)) store.delete();
        },
        (folder, why) -> LOG.warn("The store in {} is yours to delete: {}", folder, why));
  }

  /** Writes into the store that is about to be moved, so the note comes with the move's commit. */
  static void noteMove(Store source, Path data, StoreAside store) throws IOException {
    noteOn(store, data).write(source, MOVED + store.version());
  }

  private static Note<String> noteOn(StoreAside store, Path data) throws IOException {
    return NOTE.of(data.toRealPath().relativize(store.folder()));
  }

  private interface Task {
    void run(StoreAside store) throws IOException;
  }

  private static void forEach(Path data, Task task, BiConsumer<Path, String> passOver) {
    synchronized (TURN) {
      try {
        Scratch.deleteIfLeft(data.resolve(SCRATCH));
        for (StoreAside store :
            StoreAside.allIn(data, each -> passOver.accept(each, "the node may not read it"))) {
          try {
            if (!store.isInUse()) task.run(store);
          } catch (IOException | UncheckedIOException | StorageException e) {
            passOver.accept(store.folder(), String.valueOf(e.getMessage()));
          }
        }
      } catch (IOException e) {
        LOG.warn("Cannot look for other stores in {}: {}", data, e.getMessage());
      }
    }
  }

  private void run() {
    try {
      if (ask(replica -> replica.history().end() != null)) deleteAll(data, assembly.device());
      else forEach(data, this::review, this::passOver);
      awaitThosePassedOver();
    } catch (CancellationException stopped) {
      LOG.debug("The node has stopped, so its next start goes on with the other stores");
    } finally {
      if (!end.isDone())
        assembly.node().tell(replica -> replica.debts().setTakingIn(OtherStores.class, false));
    }
  }

  /** They may hold what the node has lost, as a gateway may that is switched off. */
  private void awaitThosePassedOver() {
    for (long waited = 0; waited < DebtLedger.WAIT_MILLIS_MAX; waited += RETRY_MILLIS) {
      passedOver.removeIf(store -> !Files.exists(store.database()));
      if (passedOver.isEmpty() || !ask(replica -> replica.debts().hasLostEvents())) return;
      pause();
    }
  }

  private void pause() {
    await(new CompletableFuture<>().completeOnTimeout(true, RETRY_MILLIS, TimeUnit.MILLISECONDS));
  }

  private void passOver(Path folder, String why) {
    passedOver.add(new StoreAside(folder));
    LOG.warn("The store in {} stays for now: {}", folder, why);
    remind(
        folder,
        "The node has not taken in " + folder + ", since " + why + ".",
        "Mend that and restart the node, or move the folder elsewhere. No erasure reaches it.");
  }

  private void review(StoreAside store) throws IOException {
    Note<String> note = noteOn(store, data);
    String version = store.version();
    String noted = ask(replica -> String.valueOf(note.read(replica)));
    if (noted.equals(MOVED + version)) {
      store.leaveReceipt();
      store.delete();
      LOG.info("Moved all of the store in {}, and deleted it", store.folder());
      return;
    }
    if (!store.isOfTheVenueOf(assembly.device())) return;
    if (!noted.equals(version)) {
      boolean isWhole = takeInWhole(store);
      assembly.node().tell(replica -> replica.putNote(note, version, refusal -> {}));
      LOG.warn(
          "Took in {} of the store in {}. No erasure reaches it before the event's end, so delete"
              + " it once you no longer need it",
          isWhole ? "all" : "what could be read",
          store.folder());
      if (isWhole && Files.isWritable(store.folder())) store.leaveReceipt();
    }
    remind(
        store.folder(),
        "There is a copy of the store in " + store.folder() + ", which no erasure reaches.",
        "Delete it once you no longer need it. The node does so at the event's end.");
  }

  private void remind(Path folder, String what, String remedy) {
    Chore chore = new Chore(what, remedy);
    assembly
        .monitor()
        .watch(
            () ->
                Optional.of(chore)
                    .filter(unused -> !Files.notExists(new StoreAside(folder).database())));
  }

  /** Returns whether it is undamaged, and the node's commits hold all of it. */
  private boolean takeInWhole(StoreAside store) throws IOException {
    requireRoomFor(store.bytes());
    try (Scratch scratch = Scratch.at(data.resolve(SCRATCH))) {
      // To open a store changes its files.
      Path copy = store.copyTo(scratch.folder().resolve("copy")).database();
      try (Store whole = Sqlite.open(copy, Sqlite.NO_QUOTA)) {
        whole.verify();
        Handover handover = handoverIn(scratch);
        handover.give(whole, true);
        consume(handover);
        if (!holdsAll(whole.events()::forEachEvent)) return false;
        long logEnd = whole.events().latestArrival();
        assembly.node().tell(replica -> replica.debts().noteTakenIn(logEnd));
        return true;
      } catch (StorageException unreadable) {
        try (SpilledEvents events = new SpilledEvents(scratch.folder().resolve("events"));
            SpilledNotes notes = new SpilledNotes(scratch.folder().resolve("notes"))) {
          Handover handover = handoverIn(scratch);
          handover.give(Salvage.of(store.database(), events, notes::add), notes, true);
          consume(handover);
        }
        return false;
      }
    }
  }

  private Handover handoverIn(Scratch scratch) {
    return new Handover(scratch.folder(), assembly.device().venue());
  }

  /** The node's own work comes first. */
  private void requireRoomFor(long bytes) throws IOException {
    if (data.toFile().getUsableSpace() < DISK_PER_BYTE * bytes)
      throw new IOException("the disk has too little room to take it in");
    Runtime jvm = Runtime.getRuntime();
    if (jvm.maxMemory() - jvm.totalMemory() + jvm.freeMemory() < bytes / BYTES_PER_HEAP_BYTE)
      throw new IOException("this node has too little memory for it, so use 'harbor restore'");
  }

  private void consume(Handover handover) throws IOException {
    Restorer restorer = new Restorer(handover, assembly, end);
    for (restorer.consume(); handover.isWaiting(); restorer.consume()) {
      if (ask(replica -> replica.status().storageFull())) throw new IOException("the node is full");
      pause();
    }
  }

  private boolean holdsAll(Bundle.Source events) {
    List<EventId> batch = new ArrayList<>();
    List<Boolean> answers = new ArrayList<>();
    events.forEach(
        event -> {
          batch.add(event.id());
          if (batch.size() < CHECKED_AT_ONCE) return;
          answers.add(holdsAll(List.copyOf(batch)));
          batch.clear();
        });
    return holdsAll(batch) && !answers.contains(false);
  }

  /** No node keeps what a badge has signed beyond its allowance. */
  private boolean holdsAll(List<EventId> ids) {
    return ask(
        replica ->
            ids.stream()
                .allMatch(id -> replica.eraser().reaches(id) || replica.history().isVoid(id)));
  }

  private <T> T ask(Function<Replica, T> question) {
    return await(assembly.node().ask(question));
  }

  /**
   * @throws CancellationException if the node has stopped
   */
  private <T> T await(CompletableFuture<T> answer) {
    CompletableFuture.anyOf(answer, end).exceptionally(died -> answer).join();
    if (end.isDone() || answer.isCompletedExceptionally()) throw new CancellationException();
    return answer.join();
  }
}
