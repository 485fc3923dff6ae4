package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Comparator.comparing;

import harbor.cli.venue.plan.CertificateFolder;
import harbor.cli.venue.print.StartScript;
import harbor.matrix.http.Https;
import harbor.node.folder.DeviceFile;
import harbor.node.folder.PrivateFiles;
import harbor.node.link.badge.BadgeLink;
import harbor.room.identity.Badge;
import harbor.room.wire.Malformed;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * The step of 'harbor install' that puts an unpacked set-up folder in place. Nothing is touched
 * until all is checked and on the disk, and each file is then replaced whole.
 */
@Command(name = "install-files", hidden = true)
public final class InstallFilesCommand implements Callable<Integer> {
  /** 'venue make' leaves these out once the venue has turned them off. */
  private static final List<String> OPTIONAL = List.of(StartScript.POSTER, StartScript.ATTENDEES);

  @Spec CommandSpec spec;

  @Parameters(index = "0", description = "The new files, on the same disk.")
  Path unpacked;

  @Parameters(index = "1", description = "The node's folder.")
  Path target;

  @Override
  public Integer call() throws IOException {
    requireSameBadge();
    if (holdsLaterCertificate()) {
      spec.commandLine().getOut().println("The server's own certificate ends later, so it stays.");
      Files.delete(unpacked.resolve(StartScript.CHAIN));
      Files.delete(unpacked.resolve(StartScript.KEY));
    }
    List<String> dropped =
        OPTIONAL.stream().filter(name -> !Files.exists(unpacked.resolve(name))).toList();
    List<Path> files;
    try (Stream<Path> all = Files.walk(unpacked)) {
      // The script goes last, since it names the others.
      files =
          all.filter(Files::isRegularFile)
              .sorted(comparing(each -> each.endsWith("start")))
              .toList();
    }
    for (Path file : files) {
      try (FileChannel content = FileChannel.open(file)) {
        content.force(true);
      }
    }
    for (Path file : files) {
      Path place = target.resolve(unpacked.relativize(file));
      PrivateFiles.makeFolder(place.resolveSibling(""));
      PrivateFiles.move(file, place);
    }
    for (String name : dropped) Files.deleteIfExists(target.resolve(name));
    return ExitCode.OK;
  }

  /** The data's own key counts first, since an earlier release may have overwritten the badge. */
  private void requireSameBadge() throws IOException {
    Badge given = badgeIn(unpacked);
    if (given == null) throw new IOException("the set-up folder's badge is damaged");
    Path device = target.resolve("data/keys/device");
    Badge installed =
        Files.exists(device) ? DeviceFile.read(device).enrolment().badge() : badgeIn(target);
    if (installed == null || installed.key().equals(given.key())) return;
    throw new IOException(
        (target + " belongs to another venue or another badge, so nothing was changed. To replace")
            + " that node, stop it, move that folder out of "
            + target.getParent()
            + ", and install again");
  }

  /** Null if there is none, or a power cut has emptied it. */
  private static @Nullable Badge badgeIn(Path folder) throws IOException {
    Path file = folder.resolve(StartScript.BADGE);
    try {
      BadgeLink link =
          Files.exists(file) ? BadgeLink.find(Files.readString(file, ISO_8859_1)) : null;
      return link == null ? null : link.printed().badge();
    } catch (Malformed damaged) {
      return null;
    }
  }

  private boolean holdsLaterCertificate() throws IOException {
    if (!Files.exists(unpacked.resolve(StartScript.CHAIN))
        || !Files.exists(unpacked.resolve(StartScript.KEY))) return false;
    X509Certificate given = certificateIn(unpacked);
    try {
      return CertificateFolder.supersedes(certificateIn(target), given);
    } catch (IOException missingOrDamaged) {
      return false;
    }
  }

  private static X509Certificate certificateIn(Path folder) throws IOException {
    return Https.checked(folder.resolve(StartScript.CHAIN), folder.resolve(StartScript.KEY));
  }
}
