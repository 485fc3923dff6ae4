package harbor.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import picocli.CommandLine.IVersionProvider;

/** The version, with the start of the jar's SHA-256, which tells two builds of it apart. */
final class Version implements IVersionProvider {
  @Override
  public String[] getVersion() throws Exception {
    Path jar = Path.of(Version.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(jar));
    String version = Version.class.getPackage().getImplementationVersion();
    return new String[] {"harbor " + version + "-" + HexFormat.of().formatHex(digest, 0, 4)};
  }
}
