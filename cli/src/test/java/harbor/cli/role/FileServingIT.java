package harbor.cli.role;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients' files, on real servers. */
class FileServingIT {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String GATEWAY = SmallVenue.GATEWAY + " --import v/venue.events";
  private static final String DOWNLOAD = "/_matrix/media/v3/download/";

  @TempDir Path folder;
  private final HttpClient client = HttpClient.newHttpClient();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Random random = new Random(1);
  private SmallVenue venue;

  @BeforeEach
  void makeVenue() throws Exception {
    venue = new SmallVenue(folder);
  }

  @AfterEach
  void killAll() throws Exception {
    threads.shutdownNow();
    venue.killAll();
  }

  /** They would need 3.2 GB if each had a copy. A machine of 2 GiB has eight times this heap. */
  @Test
  void fourHundredReadersOfOneLargeFileAllGetItFromASmallHeap() throws Exception {
    Shell small = new Shell(folder, List.of("env", "HARBOR_JAVA_OPTS=-Xmx128m"));
    RunningNode gateway = joined(venue.start(small, GATEWAY + " --no-lan"));
    byte[] slides = draw(8_000_001);
    String address = upload(gateway, slides);
    send(gateway, address, "slides");
    String request = "GET " + address.replace("mxc://", DOWNLOAD) + " HTTP/1.1\r\n\r\n";
    List<Future<Boolean>> results = new ArrayList<>();
    List<Socket> readers = new ArrayList<>();

    for (int i = 0; i < 400; i++) {
      Socket reader = new Socket();
      reader.setReceiveBufferSize(64 << 10);
      reader.connect(
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), URI.create(gateway.url()).getPort()));
      reader.getOutputStream().write(request.getBytes(ISO_8859_1));
      readers.add(reader);
    }
    for (Socket reader : readers) results.add(threads.submit(() -> receives(reader, slides)));

    for (Future<Boolean> result : results) assertThat(result.get()).isTrue();
  }

  @Test
  void ofSixFilesThatAreSentAtOnceOnlyTheOneThatFitsIsConfirmedAndSoIsItsRepeat() throws Exception {
    RunningNode gateway = joined(venue.start(GATEWAY));
    String large = upload(gateway, draw(8_000_000));
    for (int i = 0; i < 12; i++) send(gateway, large, "old" + i);
    List<Callable<JsonNode>> sends = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      String address = upload(gateway, draw(8_000_000));
      String transaction = "new" + i;
      sends.add(() -> tryToSend(gateway, address, transaction));
    }

    List<JsonNode> answers = new ArrayList<>();
    for (Future<JsonNode> each : threads.invokeAll(sends)) answers.add(each.get());

    assertThat(answers).filteredOn(each -> each.has("event_id")).hasSize(1);
    for (int i = 0; i < 6; i++) assertThat(sends.get(i).call()).isEqualTo(answers.get(i));
  }

  @Test
  void aPictureKeepsItsKindAndItsNameAndIsNotServedOnceItIsDeleted() throws Exception {
    RunningNode gateway = joined(venue.start(GATEWAY));
    String address = upload(gateway, "GIF89a".getBytes(ISO_8859_1));
    String event = send(gateway, address, "map");

    assertThat(eventAt(gateway, event).at("/content/msgtype").asText()).isEqualTo("m.image");
    assertThat(download(gateway, address + "/K%C3%B6ln%22.gif").headers().map())
        .containsEntry("content-type", List.of("image/gif"))
        .containsEntry(
            "content-disposition", List.of("attachment; filename*=utf-8''K%C3%B6ln%22.gif"));
    assertThat(download(gateway, upload(gateway, new byte[0])).body()).isEmpty();

    gateway.call("PUT", roomPath() + "/redact/" + event + "/1", "{}");
    assertThat(download(gateway, address).statusCode()).isEqualTo(404);
    gateway.kill();
    assertThat(download(venue.start(GATEWAY), address).statusCode()).isEqualTo(404);
  }

  @Test
  void backupsWorkWhileFilesAreHandedOverAndBringThemToARunningNode() throws Exception {
    RunningNode home = venue.startHome();
    RunningNode gateway =
        joined(venue.start(GATEWAY + " --home 127.0.0.1:" + SmallVenue.portOf(home)));
    byte[] first = draw(500_000);
    String address = upload(gateway, first);
    send(gateway, address, "first");
    AtomicBoolean isOver = new AtomicBoolean();
    Future<Boolean> sender =
        threads.submit(
            () -> {
              for (int i = 0; i < 1_000 && !isOver.get(); i++)
                send(gateway, upload(gateway, draw(2_000)), "t" + i);
              return true;
            });

    for (int i = 0; i < 8; i++) venue.shell.runHarbor("backup gateway saved" + i + ".zip");
    isOver.set(true);
    sender.get();
    venue.killAll();

    RunningNode afresh = venue.start(GATEWAY.replace("--data gateway", "--data afresh"));
    afresh.status();
    venue.shell.runHarbor("restore saved7.zip afresh");
    Shell.await("it has the file", () -> Arrays.equals(download(afresh, address).body(), first));
  }

  @Test
  void aRepeatIsConfirmedAfterAFailoverAndTheStandbyErasesItsFiles() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(folder);
        HomeServer first = new HomeServer("a", venue, database);
        HomeServer second = new HomeServer("b", venue, database)) {
      RunningNode holder =
          joined(first.start(" --badge v/badges/u1.badge --import v/venue.events"));
      String address = upload(holder, draw(1_000));
      String event = send(holder, address, "once");
      send(holder, upload(holder, draw(1_000)), "other");
      Files.createDirectory(folder.resolve("b"));
      venue.shell.run("cp", "-a", "a/keys", "b");
      holder.stop();
      RunningNode next = joined(second.start(" --erase-after 1"));
      first.start("");

      assertThat(send(next, address, "once")).isEqualTo(event);

      next.call("PUT", roomPath() + "/redact/" + event + "/1", "{}");
      Shell.await("one blob and its pin are left", () -> fileCountOf("a") == 2);
      venue.shell.answer("venue end v", "y", "end the event");
      venue.start(GATEWAY + " --home 127.0.0.1:" + SmallVenue.portOf(next));
      Shell.await("none is left", () -> fileCountOf("a") == 0);
    }
  }

  @Test
  void aStandbyGivesTheHolderTheFilesThatNoOtherNodeHas() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(folder);
        HomeServer first = new HomeServer("a", venue, database);
        HomeServer second = new HomeServer("b", venue, database)) {
      RunningNode holder =
          joined(first.start(" --badge v/badges/u1.badge --import v/venue.events"));
      Map<String, byte[]> files = new HashMap<>();
      for (int size : List.of(0, 1_000, 5_000_000, 8_000_000, 8 << 20)) {
        byte[] file = draw(size);
        String address = upload(holder, file);
        send(holder, address, "t" + size);
        files.put(address, file);
      }
      Files.createDirectory(folder.resolve("b"));
      venue.shell.run("cp", "-a", "a/keys", "b");
      holder.stop();
      RunningNode next = joined(second.start(""));

      first.start("");

      Shell.await("it has each blob and its pin", () -> fileCountOf("b") == 2L * files.size());
      for (String address : files.keySet())
        assertThat(download(next, address).body()).isEqualTo(files.get(address));
    }
  }

  private long fileCountOf(String data) throws IOException {
    Path blobs = folder.resolve(data).resolve("files");
    if (!Files.exists(blobs)) return 0;
    try (Stream<Path> files = Files.list(blobs)) {
      return files.count();
    }
  }

  private static boolean receives(Socket reader, byte[] file) throws IOException {
    try (InputStream in = new BufferedInputStream(reader.getInputStream())) {
      StringBuilder head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0 && head.length() < 2_000) head.append((char) in.read());
      assertThat(head).startsWith("HTTP/1.1 200");
      for (int at = 0; at < file.length; ) {
        byte[] part = in.readNBytes(Math.min(32 << 10, file.length - at));
        if (part.length == 0 || !Arrays.equals(part, 0, part.length, file, at, at + part.length))
          return false;
        at += part.length;
      }
      return true;
    }
  }

  private RunningNode joined(RunningNode node) throws Exception {
    node.join(venue.room);
    return node;
  }

  private byte[] draw(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return bytes;
  }

  private String roomPath() {
    return "v3/rooms/" + RunningNode.id(venue.room);
  }

  private JsonNode eventAt(RunningNode node, String event) throws Exception {
    return node.call("GET", roomPath() + "/event/" + event, "");
  }

  private String send(RunningNode node, String address, String transaction) throws Exception {
    JsonNode answer = tryToSend(node, address, transaction);
    assertThat(answer.has("event_id")).as("%s", answer).isTrue();
    return answer.path("event_id").asText();
  }

  private JsonNode tryToSend(RunningNode node, String address, String transaction)
      throws Exception {
    Map<String, String> content = Map.of("msgtype", "m.image", "body", "picture", "url", address);
    String path = "/_matrix/client/" + roomPath() + "/send/m.room.message/" + transaction;
    return JSON.readTree(request(node, "PUT", path, JSON.writeValueAsBytes(content)).body());
  }

  private String upload(RunningNode node, byte[] file) throws Exception {
    byte[] answer = request(node, "POST", "/_matrix/media/v3/upload", file).body();
    return JSON.readTree(answer).required("content_uri").asText();
  }

  private HttpResponse<byte[]> download(RunningNode node, String address) throws Exception {
    return request(node, "GET", address.replace("mxc://", DOWNLOAD), new byte[0]);
  }

  /** It is repeated for as long as the node says to try again, as a client's would be. */
  private HttpResponse<byte[]> request(RunningNode node, String method, String path, byte[] body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(node.url() + path))
            .header("Authorization", "Bearer " + node.password())
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    List<HttpResponse<byte[]>> answers = new ArrayList<>();
    Shell.await(
        "the node takes " + path,
        () -> {
          answers.add(0, client.send(request, HttpResponse.BodyHandlers.ofByteArray()));
          return !List.of(429, 503).contains(answers.get(0).statusCode());
        });
    return answers.get(0);
  }
}
