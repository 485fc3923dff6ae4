package harbor.cli.browser;

import harbor.cli.role.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;

/** A certificate for HTTPS, made with the JDK alone. */
public final class SelfSigned {
  private SelfSigned() {}

  /** Returns the options with which a node serves it. */
  static String optionsIn(Shell shell) throws Exception {
    return optionsIn(shell, Browsers.OTHER_MACHINE);
  }

  /** The key store is the file k, with the password "secret". */
  public static String optionsIn(Shell shell, String... hosts) throws Exception {
    return optionsIn(shell, 90, hosts);
  }

  public static String optionsIn(Shell shell, int validDays, String... hosts) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String name = "CN=" + hosts[0];
    shell.run(
        keytool,
        "-genkeypair",
        "-keyalg",
        "EC",
        "-validity",
        String.valueOf(validDays),
        "-dname",
        name,
        "-ext",
        "san=dns:" + String.join(",dns:", hosts),
        "-keystore",
        "k",
        "-storepass",
        "secret");
    char[] password = "secret".toCharArray();
    KeyStore store = KeyStore.getInstance(shell.folder().resolve("k").toFile(), password);
    write(shell, "cert.pem", "CERTIFICATE", store.getCertificate("mykey").getEncoded());
    write(shell, "key.pem", "PRIVATE KEY", store.getKey("mykey", password).getEncoded());
    return " --https-cert cert.pem --https-key key.pem";
  }

  private static void write(Shell shell, String file, String kind, byte[] bytes) throws Exception {
    String text = Base64.getMimeEncoder().encodeToString(bytes);
    Files.writeString(
        shell.folder().resolve(file),
        "-----BEGIN " + kind + "-----\n" + text + "\n-----END " + kind + "-----\n");
  }
}
