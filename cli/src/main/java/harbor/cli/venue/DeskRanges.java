package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.node.folder.PrivateFiles;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeskCertificate;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that servers may issue, as desks or for the poster. They are given out from the top
 * down, while the register's grow from below, and never twice.
 *
 * @param entries all that have ever been given out, in that order
 */
record DeskRanges(List<Entry> entries) {
  private static final Pattern LINE =
      Pattern.compile("u(\\d{1,5})(?: u(\\d{1,5}) ([1-9]\\d{0,4}))?");

  /**
   * @param witness of a lot of the poster's, or null for a desk
   */
  record Entry(UserId issuer, @Nullable UserId witness, BadgeRange range) {
    String line() {
      return issuer + (witness == null ? "" : " " + witness + " " + range.size()) + "\n";
    }
  }

  static DeskRanges read(Path file) throws IOException {
    DeskRanges ranges = new DeskRanges(new ArrayList<>());
    for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
      Matcher parts = LINE.matcher(line);
      if (!parts.matches()) throw new IOException(file + " is damaged");
      UserId issuer = new UserId(Integer.parseInt(parts.group(1)));
      if (parts.group(2) == null) ranges.add(issuer);
      else
        ranges.take(
            issuer, new UserId(Integer.parseInt(parts.group(2))), Integer.parseInt(parts.group(3)));
    }
    return ranges;
  }

  void write(Path file) throws IOException {
    if (entries.isEmpty()) return;
    PrivateFiles.write(
        file, entries.stream().map(Entry::line).collect(Collectors.joining()).getBytes(UTF_8));
  }

  void add(UserId desk) throws IOException {
    if (of(desk) == null) take(desk, null, DeskCertificate.BADGES_A_DESK);
  }

  /** A lot is known from a desk's range by its size, so it may get one number more. */
  void addLot(UserId issuer, UserId witness, int size) throws IOException {
    take(issuer, witness, size == DeskCertificate.BADGES_A_DESK ? size + 1 : size);
  }

  private void take(UserId issuer, @Nullable UserId witness, int size) throws IOException {
    int end = lowest();
    if (size > end) throw new IOException("no numbers are left for " + issuer + " to issue");
    entries.add(
        new Entry(issuer, witness, new BadgeRange(new UserId(end - size), new UserId(end - 1))));
  }

  /** The gateways' badges that have ever been desks. */
  List<UserId> desks() {
    return entries.stream().filter(each -> each.witness() == null).map(Entry::issuer).toList();
  }

  @Nullable BadgeRange of(UserId desk) {
    return entries.stream()
        .filter(each -> each.witness() == null && each.issuer().equals(desk))
        .map(Entry::range)
        .findFirst()
        .orElse(null);
  }

  /** As a desk, and for the poster. */
  List<BadgeRange> allOf(UserId issuer) {
    return entries.stream().filter(each -> each.issuer().equals(issuer)).map(Entry::range).toList();
  }

  /** The register's numbers must stay below it. */
  int lowest() {
    return entries.isEmpty()
        ? UserId.RESERVED_FROM
        : entries.get(entries.size() - 1).range().first().number();
  }

  boolean contain(UserId user) {
    return user.number() >= lowest() && !user.isVenue();
  }
}
