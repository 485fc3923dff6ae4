package harbor.cli.role;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import picocli.CommandLine.IVersionProvider;

/** The version, with the start of the jar's SHA-256, which tells two builds of it apart. */
public final class Version implements IVersionProvider {
  @Override
  public String[] getVersion() throws Exception {
    return new String[] {"harbor " + ofThisBuild()};
  }

  static String ofThisBuild() throws IOException, URISyntaxException, NoSuchAlgorithmException {
    Path jar = Path.of(Version.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    if (Files.isDirectory(jar)) return "unpackaged";
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    try (InputStream in = new DigestInputStream(Files.newInputStream(jar), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return Version.class.getPackage().getImplementationVersion()
        + "-"
        + HexFormat.of().formatHex(digest.digest(), 0, 4);
  }
}
