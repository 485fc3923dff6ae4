package harbor.node.folder;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The stores that an operator has renamed within a data folder, under whatever name. */
public final class StoresSetAside {
  private static final Logger LOG = LoggerFactory.getLogger(StoresSetAside.class);

  private StoresSetAside() {}

  /**
   * It takes only their databases. A node must go on telling of the end, so a failure is logged.
   */
  public static void deleteIn(Path data) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(data)) {
      Path own = data.resolve(DataFolder.STORE);
      for (Path each : entries) {
        boolean isOwn = Files.exists(own) && Files.exists(each) && Files.isSameFile(each, own);
        if (Files.isDirectory(each, NOFOLLOW_LINKS) && !isOwn) deleteDatabaseIn(each);
      }
    }
  }

  private static void deleteDatabaseIn(Path folder) {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "harbor.db*")) {
      for (Path each : files) PrivateFiles.delete(each);
    } catch (IOException e) {
      LOG.warn("If {} holds an old store, delete it by hand: {}", folder, e.toString());
    }
  }
}
