package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.node.folder.PrivateFiles;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that each desk may issue. They are given out from the top down, while the register's
 * grow from below, and never twice.
 *
 * @param desks the gateways' badges that have ever been desks, in that order
 */
record DeskRanges(List<UserId> desks) {
  private static final int BADGES_A_DESK = 1_000;

  static DeskRanges read(Path file) throws IOException {
    List<UserId> desks = new ArrayList<>();
    for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
      if (!line.matches("u\\d{1,5}")) throw new IOException(file + " is damaged");
      desks.add(new UserId(Integer.parseInt(line.substring(1))));
    }
    return new DeskRanges(desks);
  }

  void write(Path file) throws IOException {
    if (desks.isEmpty()) return;
    PrivateFiles.write(
        file,
        desks.stream().map(each -> each + "\n").collect(Collectors.joining()).getBytes(UTF_8));
  }

  void add(UserId desk) {
    if (!desks.contains(desk)) desks.add(desk);
  }

  @Nullable BadgeRange of(UserId desk) {
    int end = UserId.RESERVED_FROM - BADGES_A_DESK * desks.indexOf(desk);
    return desks.contains(desk)
        ? new BadgeRange(new UserId(end - BADGES_A_DESK), new UserId(end - 1))
        : null;
  }

  /** The register's numbers must stay below it. */
  int lowest() {
    return UserId.RESERVED_FROM - BADGES_A_DESK * desks.size();
  }

  boolean contain(UserId user) {
    return user.number() >= lowest() && !user.isVenue();
  }
}
