package harbor.cli.venue.plan;

import harbor.matrix.http.Https;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where certbot has left the HTTPS certificate that every server's set-up folder is to get. */
public record CertificateFolder(Place place, Path folder) {
  private static final Integer DNS_NAME = 2;

  static @Nullable CertificateFolder read(Section.Value line, @Nullable URI address)
      throws IOException {
    if (line.text().isEmpty()) return null;
    if (address == null || !address.getScheme().equals("https"))
      throw line.place().mistake("a certificate needs an address like https://chat.example.org");
    return new CertificateFolder(line.place(), line.place().file().resolveSibling(line.text()));
  }

  public Path chain() {
    return folder.resolve("fullchain.pem");
  }

  public Path key() {
    return folder.resolve("privkey.pem");
  }

  /** Its dates only earn a note, since a badge may have to be replaced whatever they are. */
  public void check(List<String> names, Consumer<String> notes) throws IOException {
    if (!Files.isReadable(chain()) || !Files.isReadable(key()))
      throw place.mistake("cannot read fullchain.pem and privkey.pem in the folder " + folder);
    X509Certificate certificate = Https.checked(chain(), key());
    List<String> certified = namesIn(certificate, chain());
    List<String> lacking = names.stream().filter(each -> !covers(certified, each)).toList();
    if (!lacking.isEmpty()) {
      throw place.mistake(
          "the certificate is not for %s: get one for %s and *.%2$s"
              .formatted(String.join(", ", lacking), names.get(0)));
    }
    String complaint = Https.complaintAbout(chain(), Instant.now());
    if (complaint != null) notes.accept(complaint + ".");
  }

  /** Whether one certificate is for all the other's names, and ends later. */
  public static boolean supersedes(X509Certificate one, X509Certificate other) throws IOException {
    List<String> certified = namesIn(one, "the server");
    return one.getNotAfter().toInstant().isAfter(other.getNotAfter().toInstant())
        && namesIn(other, "the set-up folder").stream().allMatch(name -> covers(certified, name));
  }

  private static boolean covers(List<String> certified, String name) {
    String wildcard = "*" + name.substring(Math.max(0, name.indexOf('.')));
    return certified.stream()
        .anyMatch(each -> each.equalsIgnoreCase(name) || each.equalsIgnoreCase(wildcard));
  }

  private static List<String> namesIn(X509Certificate certificate, Object source)
      throws IOException {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      if (names == null) return List.of();
      return names.stream()
          .filter(each -> DNS_NAME.equals(each.get(0)))
          .map(each -> String.valueOf(each.get(1)))
          .toList();
    } catch (CertificateParsingException e) {
      throw new IOException(source + " holds a damaged certificate", e);
    }
  }
}
