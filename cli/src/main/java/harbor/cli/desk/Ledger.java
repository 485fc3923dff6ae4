package harbor.cli.desk;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.node.folder.PrivateFiles;
import harbor.room.identity.Issuance;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The badges that this desk has issued. Each is on the disk before it is shown, so no number is
 * used twice.
 */
final class Ledger {
  /** The venue's own badge is never replaced. */
  static final int NONE = 0;

  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * @param replaces the holder's earlier badge, or {@link #NONE}
   * @param pending whether that one has yet to end, or to hand on its bans and levels
   */
  record Line(int badge, String name, String email, int replaces, boolean pending) {
    Issuance.Claims claims(long holderTag) {
      return new Issuance.Claims(
          new UserId(badge), replaces == NONE ? null : new UserId(replaces), holderTag);
    }
  }

  private final Path file;
  private List<Line> lines = List.of();

  Ledger(Path file) throws IOException {
    this.file = file;
    try {
      if (Files.exists(file))
        lines = List.of(JSON.readValue(Files.readAllBytes(file), Line[].class));
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is damaged", e);
    }
  }

  /** The oldest first. */
  List<Line> lines() {
    return lines;
  }

  /** Drops the names and emails on these lines. Their numbers stay taken. */
  void forget(Collection<Line> erased) throws IOException {
    amend(erased, line -> new Line(line.badge(), "", "", line.replaces(), false));
  }

  void settle(Collection<Line> done) throws IOException {
    amend(done, line -> new Line(line.badge(), line.name(), line.email(), line.replaces(), false));
  }

  void add(Line line) throws IOException {
    save(Stream.concat(lines.stream(), Stream.of(line)).toList());
  }

  private void amend(Collection<Line> some, UnaryOperator<Line> change) throws IOException {
    if (!some.isEmpty())
      save(lines.stream().map(each -> some.contains(each) ? change.apply(each) : each).toList());
  }

  private void save(List<Line> all) throws IOException {
    PrivateFiles.write(file, JSON.writeValueAsBytes(all));
    lines = all;
  }
}
