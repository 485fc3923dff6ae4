package harbor.node.folder;

import static java.util.stream.Collectors.toSet;

import harbor.room.identity.UserId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateways that a node hears, for whoever reads its store from outside: one number a line. */
public final class GatewaysFile {
  private static final Logger LOG = LoggerFactory.getLogger(GatewaysFile.class);
  private static final String NAME = "gateways-heard";

  private final Path file;
  private @Nullable Set<UserId> written;

  public GatewaysFile(Path data) {
    file = data.resolve(NAME);
  }

  /** None, unless the node is running. */
  public static Set<UserId> read(Path data) throws IOException {
    Path file = data.resolve(NAME);
    if (!Files.exists(file) || LagFile.read(data) == LagFile.Lag.STOPPED) return Set.of();
    return Files.readAllLines(file).stream()
        .filter(line -> line.matches("[0-9]{1,5}"))
        .map(line -> new UserId(Integer.parseInt(line)))
        .collect(toSet());
  }

  public void say(Set<UserId> gateways) {
    if (gateways.equals(written)) return;
    StringJoiner lines = new StringJoiner("\n");
    for (UserId each : gateways) lines.add(Integer.toString(each.number()));
    try {
      Files.write(file, lines.toString().getBytes(StandardCharsets.UTF_8));
      written = gateways;
    } catch (IOException e) {
      LOG.debug("Cannot write {}, and will try again", file, e);
    }
  }
}
