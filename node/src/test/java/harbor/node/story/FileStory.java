package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Replica;
import harbor.node.media.BlobStore;
import harbor.node.media.Media;
import harbor.node.store.Delivery;
import harbor.node.store.MemoryStore;
import harbor.node.story.Line.Quality;
import harbor.room.Action;
import harbor.room.event.Attachment;
import harbor.room.event.BlobId;
import harbor.room.event.MessageOptions;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;

/** Nodes in virtual time, each with a folder of files. */
abstract class FileStory {
  @TempDir Path folder;

  Conference conference = new Conference(1);

  /** The size of a node's disk, if it is small. It holds nothing but files. */
  final Map<Peer, Long> diskBytes = new HashMap<>();

  /** These nodes neither write nor check any file. */
  final Set<Peer> stalledWriters = new HashSet<>();

  final List<Line> lines = new ArrayList<>();

  private final Map<Peer, Media> media = new HashMap<>();
  private final Map<Peer, Replica> runs = new HashMap<>();

  final long millisToFetch(Peer reader, byte[] blob, boolean tapped) {
    long since = conference.steadyMillis();
    BlobId id = BlobId.of(blob);
    conference.within(
        600_000,
        () -> {
          var unused = of(reader).want(id, "reader", tapped, 0);
          return of(reader).store.has(id);
        });
    return conference.steadyMillis() - since;
  }

  final CompletableFuture<Integer> want(Peer reader, byte[] blob, boolean tapped) {
    return of(reader).want(BlobId.of(blob), "reader", tapped, 0);
  }

  final void tap(Peer reader, byte[] blob) {
    var unused = want(reader, blob, true);
  }

  final RoomEvent send(Peer author, byte[] blob) {
    RoomEvent message = announce(author, blob);
    of(author).add(blob, message.id()).join();
    return message;
  }

  /** Sends the message alone. */
  final RoomEvent announce(Peer author, byte[] blob) {
    Attachment file = new Attachment(BlobId.of(blob), "image/jpeg", "00".repeat(16), 4, 3, "", "");
    var options = new MessageOptions(MessageOptions.Type.TEXT, null, List.of(), false, file);
    return author.act(new Action.Post("slide.jpg", null, options));
  }

  final @Nullable Delivery deliveryAt(Peer peer, RoomEvent message) {
    return of(peer).deliveryOf(message.id());
  }

  final boolean keeps(Peer peer, RoomEvent message) {
    return deliveryAt(peer, message) != null;
  }

  final byte @Nullable [] readAt(Peer peer, byte[] blob) {
    return of(peer).inspect(BlobId.of(blob), bytes -> bytes).join().orElse(null);
  }

  final byte[] draw(int size) {
    byte[] bytes = new byte[size];
    conference.random.nextBytes(bytes);
    return bytes;
  }

  final Media of(Peer peer) {
    return requireNonNull(media.get(peer));
  }

  final Path folderOf(Peer peer) {
    return folder.resolve(peer.toString());
  }

  final List<File> filesOf(Peer peer) {
    File[] files = folderOf(peer).toFile().listFiles(File::isFile);
    return files == null ? List.of() : List.of(files);
  }

  /** To be called after each start. */
  final Peer open(Peer peer) {
    Executor writer =
        task -> {
          if (!stalledWriters.contains(peer)) task.run();
        };
    Replica run = peer.replica();
    runs.put(peer, run);
    Executor node =
        task ->
            conference.after(
                0,
                () -> {
                  if (runs.get(peer) == run)
                    peer.tell(each -> each.sideChannel().timers.alarm(task).after(0));
                });
    try {
      BlobStore store =
          new BlobStore(folderOf(peer), 1L << 30, peer::wallMillis, () -> freeBytesOf(peer));
      media.put(peer, new Media(run, store, writer, node, new Random(1)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    peer.tell(each -> {});
    return peer;
  }

  final Peer home(String name) {
    return open(new Peer(conference, conference.enrol(name, Role.HOME)));
  }

  final Peer dialling(Peer peer, Peer server) {
    lines.add(new Line(conference, peer, server, Quality.GOOD));
    conference.pass(60_000);
    return peer;
  }

  final RoomEvent sendHome(Peer author, byte[] blob) {
    RoomEvent message = send(author, blob);
    conference.within(90_000, () -> deliveryAt(author, message) == Delivery.REACHED_HOME);
    return message;
  }

  final void kill(Peer peer) {
    restart(peer, peer.disk.copy());
  }

  final void loseDisk(Peer peer) {
    filesOf(peer).forEach(file -> assertThat(file.delete()).isTrue());
    restart(peer, new MemoryStore());
  }

  private void restart(Peer peer, MemoryStore disk) {
    peer.switchOff();
    for (Line line : lines) if (line.touches(peer)) line.reset();
    conference.pass(0);
    peer.restartProcessWith(disk);
    open(peer);
  }

  final void backUp(Peer peer, Path backup) throws IOException {
    for (File each : filesOf(peer))
      Files.copy(
          each.toPath(), backup.resolve(each.getName()), StandardCopyOption.REPLACE_EXISTING);
  }

  final void eraseAfter(long millis, Peer peer) {
    peer.tell(replica -> replica.eraser().setDelay(millis));
  }

  private long freeBytesOf(Peer peer) {
    Long size = diskBytes.get(peer);
    return size == null ? 1L << 40 : size - filesOf(peer).stream().mapToLong(File::length).sum();
  }
}
