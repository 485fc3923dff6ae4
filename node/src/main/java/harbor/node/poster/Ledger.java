package harbor.node.poster;

import harbor.node.folder.PrivateFiles;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.identity.Reservation;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a server would have to sign to bring its reservations back. It lies beside its lots and
 * outside its data, so whoever empties or restores the data leaves it alone. If it cannot be read
 * or written, the two stores still remember.
 */
public final class Ledger {
  private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);
  private static final int FILE_VERSION = 1;

  private final Path file;
  private final Device server;
  private final Set<Reservation> steps = new LinkedHashSet<>();
  private boolean isSaved = true;

  public Ledger(Path file, Device server) {
    this.file = file;
    this.server = server;
    try {
      if (Files.exists(file)) steps.addAll(read(new WireReader(Files.readAllBytes(file))));
    } catch (IOException | Malformed e) {
      LOG.warn("{} is damaged or another server's, and is begun afresh: {}", file, e.toString());
    }
  }

  List<Reservation> steps() {
    return List.copyOf(steps);
  }

  void add(Reservation step) {
    if (steps.add(step)) isSaved = false;
  }

  /** After a failure, the next step brings another try. */
  void save() {
    if (isSaved) return;
    isSaved = true;
    WireWriter out = new WireWriter().u8(FILE_VERSION).list(steps, Reservation::write);
    digestOf(steps).write(out);
    try {
      PrivateFiles.write(file, out.toBytes());
    } catch (IOException e) {
      LOG.warn("The poster's ledger is not kept: {}", e.toString());
    }
  }

  private List<Reservation> read(WireReader in) {
    Malformed.unless(in.u8() == FILE_VERSION, Flaw.UNKNOWN_VERSION);
    List<Reservation> read = in.list(Integer.MAX_VALUE, Reservation::read);
    Malformed.unless(EventId.read(in).equals(digestOf(read)), Flaw.BAD_SHAPE);
    in.expectEnd();
    return read;
  }

  /** A damaged release would be signed again, and free numbers that have been given. */
  private EventId digestOf(Collection<Reservation> all) {
    WireWriter out = new WireWriter().bytes(server.venue().key().bytes());
    server.user().write(out);
    return EventId.hashOf(out.list(all, Reservation::write).toBytes());
  }
}
