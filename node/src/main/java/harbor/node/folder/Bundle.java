package harbor.node.folder;

import harbor.room.event.Event;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Signed events in a file: how the organiser's rooms and revocations get to a first node. It holds
 * no secret and needs no trust, since whoever takes the events in checks each of them.
 */
public record Bundle(Venue venue, List<Event> events) {
  private static final String HEADING = "harbor:events/1\n";

  /** Gives the same events each time that it is asked, and need not hold them. */
  public interface Source {
    void forEach(Consumer<Event> action);
  }

  public static Bundle read(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    return new Bundle(readEach(file, events::add), events);
  }

  /** For a whole history, which no heap need hold. Damage is found only when it is reached. */
  public static Venue readEach(Path file, Consumer<Event> action) throws IOException {
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      WireReader head = new WireReader(bytes(in, HEADING.length() + VerifyingKey.BYTES));
      Malformed.unless(head.text(HEADING.length()).equals(HEADING), Flaw.UNKNOWN_VERSION);
      Venue venue = new Venue(VerifyingKey.read(head));
      for (int left = varint(in); left > 0; left--)
        action.accept(Event.decode(bytes(in, varint(in))));
      Malformed.unless(in.read() < 0, Flaw.BAD_SHAPE);
      return venue;
    } catch (Malformed | EOFException e) {
      throw new IOException(file + " is not a file of events, or is damaged", e);
    }
  }

  private static byte[] bytes(DataInputStream in, int count) throws IOException {
    Malformed.unless(count <= Event.BYTES_MAX, Flaw.OUT_OF_RANGE);
    byte[] bytes = new byte[count];
    in.readFully(bytes);
    return bytes;
  }

  private static int varint(DataInputStream in) throws IOException {
    byte[] bytes = new byte[5];
    for (int i = 0; i < bytes.length && (i == 0 || bytes[i - 1] < 0); i++) bytes[i] = in.readByte();
    return new WireReader(bytes).varint();
  }

  public void write(Path file) throws IOException {
    writeEach(file, venue, events::forEach);
  }

  public static void writeEach(Path file, Venue venue, Source events) throws IOException {
    AtomicInteger count = new AtomicInteger();
    events.forEach(each -> count.incrementAndGet());
    try {
      PrivateFiles.write(
          file,
          raw -> {
            OutputStream out = new BufferedOutputStream(raw);
            put(out, new WireWriter().text(HEADING).bytes(venue.key().bytes()).varint(count.get()));
            events.forEach(
                each -> put(out, new WireWriter().varint(each.bytes().length).bytes(each.bytes())));
            out.flush();
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static void put(OutputStream out, WireWriter part) {
    try {
      out.write(part.toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
