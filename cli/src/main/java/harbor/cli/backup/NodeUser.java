package harbor.cli.backup;

import harbor.node.folder.LagFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.stream.Stream;

/**
 * Only its owner can read what a restore writes, so a node without privileges cannot use root's.
 */
final class NodeUser {
  private NodeUser() {}

  /** A data folder that root has made goes to the owner of the folder that it is to lie in. */
  static void adopt(Path made, Path parent) throws IOException {
    if (!isRoots(made)) return;
    PosixFileAttributes wanted = Files.readAttributes(parent, PosixFileAttributes.class);
    try (Stream<Path> files = Files.walk(made)) {
      for (Path each : files.toList()) {
        PosixFileAttributeView view =
            Files.getFileAttributeView(each, PosixFileAttributeView.class);
        view.setOwner(wanted.owner());
        view.setGroup(wanted.group());
      }
    }
  }

  /**
   * Refuses root in the folder of another user's node.
   *
   * @param made anything that this process has made
   */
  static void require(Path made, Path data) throws IOException {
    Path nodes = Files.exists(data.resolve(LagFile.NAME)) ? data.resolve(LagFile.NAME) : data;
    if (isRoots(made) && Files.exists(nodes) && !isRoots(nodes))
      throw new IOException(
          "the node could not read root's files, so nothing was changed: put 'runuser -u %s --' before this command"
              .formatted(Files.getOwner(nodes).getName()));
  }

  private static boolean isRoots(Path path) throws IOException {
    return Files.getAttribute(path, "unix:uid").equals(0);
  }
}
