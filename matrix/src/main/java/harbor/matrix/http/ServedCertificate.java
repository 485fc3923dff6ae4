package harbor.matrix.http;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificate that new connections get: the last one whose files were whole and matched. A
 * renewal writes two files, one after the other, and the earlier pair is served in between.
 */
public final class ServedCertificate implements Supplier<SslContext> {
  private static final Logger LOG = LoggerFactory.getLogger(ServedCertificate.class);

  private record Loaded(SslContext context, Instant notAfter, byte[] chain) {}

  private final Path chainFile;
  private final Path keyFile;
  private volatile Loaded loaded;
  private @Nullable String lastComplaint;

  /**
   * @throws IOException with one line that says which file is wrong, and how
   */
  public ServedCertificate(Path chainFile, Path keyFile) throws IOException {
    this.chainFile = chainFile;
    this.keyFile = keyFile;
    loaded = load(chainFile, keyFile);
  }

  @Override
  public SslContext get() {
    return loaded.context();
  }

  public Instant notAfter() {
    return loaded.notAfter();
  }

  /** Takes up a renewed certificate, and logs each thing that is wrong once. */
  public synchronized void poll(Instant now) {
    String complaint;
    try {
      if (!Arrays.equals(Files.readAllBytes(chainFile), loaded.chain())) {
        Loaded next = load(chainFile, keyFile);
        if (next.notAfter().isBefore(now) && next.notAfter().isBefore(notAfter()))
          throw new IOException(chainFile + " expired at " + next.notAfter());
        loaded = next;
        LOG.info("now serving {}, which ends at {}", chainFile, notAfter());
      }
      complaint = Https.complaintAbout(chainFile, now);
    } catch (NoSuchFileException e) {
      complaint = "still serving the earlier certificate: " + e.getFile() + " is missing";
    } catch (IOException e) {
      complaint = "still serving the earlier certificate: " + e.getMessage();
    }
    if (complaint != null && !complaint.equals(lastComplaint)) LOG.warn("{}", complaint);
    lastComplaint = complaint;
  }

  /** The bytes are read first, so that a change during the loading is seen at the next poll. */
  private static Loaded load(Path chainFile, Path keyFile) throws IOException {
    byte[] chain = Files.readAllBytes(chainFile);
    return new Loaded(Https.of(chainFile, keyFile), Https.notAfter(chainFile), chain);
  }
}
