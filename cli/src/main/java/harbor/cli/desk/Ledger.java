package harbor.cli.desk;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.node.folder.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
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
   * @param pending whether an organiser has yet to retire that one
   */
  record Line(int badge, String name, String email, int replaces, boolean pending) {}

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

  Optional<Line> replacementOf(int badge) {
    return lines.stream().filter(each -> badge != NONE && each.replaces() == badge).findFirst();
  }

  /** This one, those that it replaces, and those that replace it. */
  List<Integer> badgesOfHolder(int badge) {
    List<Integer> badges = new ArrayList<>(List.of(badge));
    for (int i = lines.size() - 1; i >= 0; i--) {
      Line line = lines.get(i);
      if (line.replaces() != NONE && badges.contains(line.badge())) badges.add(line.replaces());
    }
    for (Line line : lines)
      if (badges.contains(line.replaces()) && !badges.contains(line.badge()))
        badges.add(line.badge());
    return badges;
  }

  /** Drops the names and emails on these lines. Their numbers stay taken. */
  void forget(Collection<Line> erased) throws IOException {
    if (!erased.isEmpty())
      save(
          lines.stream()
              .map(
                  each ->
                      erased.contains(each) ? new Line(each.badge(), "", "", NONE, false) : each)
              .toList());
  }

  void add(Line line) throws IOException {
    save(Stream.concat(lines.stream(), Stream.of(line)).toList());
  }

  void amend(int badge, UnaryOperator<Line> change) throws IOException {
    save(lines.stream().map(each -> each.badge() == badge ? change.apply(each) : each).toList());
  }

  private void save(List<Line> all) throws IOException {
    PrivateFiles.write(file, JSON.writeValueAsBytes(all));
    lines = all;
  }
}
