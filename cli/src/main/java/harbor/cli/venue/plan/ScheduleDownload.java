package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.node.folder.PrivateFiles;
import harbor.room.event.EventId;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Fetches a schedule from its address. The last good one is kept beside the venue file, since a
 * venue must be made again on a day with no internet too.
 */
final class ScheduleDownload {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration CONNECTING = Duration.ofSeconds(10);

  private ScheduleDownload() {}

  /** Returns the file that holds it. */
  static Path fetch(Section.Value line, Consumer<String> notes) throws IOException {
    URI address = addressIn(line);
    String tag = EventId.hashOf(line.text().getBytes(UTF_8)).toString().substring(0, 8);
    Path copy = line.place().file().resolveSibling("programme-" + tag + ".copy");
    byte[] bytes;
    try {
      bytes = download(address);
      if (ScheduleFile.parse(Path.of("the answer"), bytes).slots().isEmpty())
        throw new IOException("the answer is no schedule of pretalx or frab, or has no talks");
    } catch (IOException e) {
      String failure = "the programme could not be fetched: " + e.getMessage();
      if (!Files.exists(copy)) throw line.place().mistake(failure);
      notes.accept(
          "%s: %s. The copy of %s is used."
              .formatted(
                  line.place(),
                  failure,
                  Files.getLastModifiedTime(copy).toInstant().truncatedTo(ChronoUnit.SECONDS)));
      return copy;
    }
    PrivateFiles.write(copy, bytes);
    return copy;
  }

  private static URI addressIn(Section.Value line) throws IOException {
    try {
      URI address = new URI(line.text());
      if (line.text().matches("https?://.*") && address.getHost() != null) return address;
    } catch (URISyntaxException e) {
      // The same complaint serves.
    }
    throw line.place()
        .mistake("that should be a file, or look like https://pretalx.example/schedule.xml");
  }

  private static byte[] download(URI address) throws IOException {
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .connectTimeout(CONNECTING)
            .build();
    // A client's own timeout ends with the headers, and an answer may trickle for ever.
    FutureTask<byte[]> reading = new FutureTask<>(() -> read(client, address));
    Thread reader = new Thread(reading, "harbor-programme");
    reader.setDaemon(true);
    reader.start();
    try {
      return reading.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      String why = e.getCause() == null ? null : e.getCause().getMessage();
      throw new IOException(why != null ? why : address.getHost() + " cannot be reached", e);
    } catch (TimeoutException | InterruptedException e) {
      reading.cancel(true);
      throw new IOException("it did not come within " + PATIENCE.toSeconds() + " s", e);
    }
  }

  private static byte[] read(HttpClient client, URI address)
      throws IOException, InterruptedException {
    HttpResponse<InputStream> answer =
        client.send(
            HttpRequest.newBuilder(address).build(), HttpResponse.BodyHandlers.ofInputStream());
    try (InputStream body = answer.body()) {
      if (answer.statusCode() != 200)
        throw new IOException("the server answered " + answer.statusCode());
      byte[] bytes = body.readNBytes(Place.FILE_MEGABYTES_MAX * 1_000_000);
      if (body.read() < 0) return bytes;
      throw new IOException("it is larger than " + Place.FILE_MEGABYTES_MAX + " MB");
    }
  }
}
