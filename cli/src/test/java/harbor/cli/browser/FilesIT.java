package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.options.AriaRole;
import com.microsoft.playwright.options.FilePayload;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Pictures and files, over plain HTTP and with no internet. */
class FilesIT extends BrowserTest {
  private static final String PLACE = "GPS 53.5613N 9.9862E";
  private static final String DOWNLOAD = "/_matrix/client/v1/media/download/";
  static final String UPLOAD = "/_matrix/media/v3/upload";

  @Test
  void aPhotoIsShrunkAndStrippedAndShowsInAnotherHall() throws Exception {
    List<Host> gateways = startGateways();
    Chat ana = arrive(gateways.get(0), "u3");
    Chat ben = arrive(gateways.get(1), "u4");
    byte[] photo = photoWithPlace();
    assertThat(photo.length).isGreaterThan(5_000_000);

    long chosenAt = System.nanoTime();
    choose(ana, "IMG_1.JPEG", "image/jpeg", photo);
    ana.page().getByLabel("Caption").fill("The <b>view</b>");
    long preparing = System.nanoTime() - chosenAt;
    ana.tab().audit("file-confirm");
    long sentAt = System.nanoTime();
    confirm(ana);
    Locator picture = ben.message("The <b>view</b>").locator("img");
    ben.tab().awaitTrue("document.querySelector('.picture img')?.naturalWidth === 1600");
    System.out.printf(
        "A photo of %d bytes took %d ms to prepare, and %d ms to show in another hall.%n",
        photo.length, preparing / 1_000_000, (System.nanoTime() - sentAt) / 1_000_000);

    assertThat(ana.message("view")).containsText("File: left this gateway");
    ana.tab().audit("file-sent");
    picture.click();
    ben.tab().audit("file-open");
    byte[] saved = save(ben);
    assertThat(saved.length).isLessThan(1_000_000);
    assertThat(new String(saved, ISO_8859_1)).contains("JFIF").doesNotContain(PLACE);
    gateways.get(1).node().join(venue.room);
    assertThat(download(gateways.get(1), venue.room).body()).isEqualTo(saved);
    ben.page().goBack();
    assertThat(ben.page().locator(".whole-picture")).hasCount(0);
    assertThat(picture).isVisible();
    ben.tab().button("^Back$").click();
    ben.tab().find(AriaRole.LINK, "^Hall").click();
    picture.click();
    ben.page().reload();
    ben.tab().button("^Back$").click();
    assertThat(ben.composer()).isHidden();
  }

  @Test
  void aFileOutlivesItsGatewayAndAReloadInTheBrowserAndEndsInTheHomeServersBackup()
      throws Exception {
    Host home = startHome();
    Cable internet = internetTo(home);
    internet.cut();
    String badge = venue.shell.runHarbor("venue badge v --role gateway West");
    List<Host> gateways =
        startRoamingHosts(
            SmallVenue.GATEWAY,
            "gateway --data west --badge " + badge + " --home 127.0.0.1:" + internet.port());
    Chat ana = arrive(gateways.get(0), "u3");
    gateways.get(0).leaveHall();
    choose(ana, "notes.txt", "text/plain", "my notes".getBytes(ISO_8859_1));
    confirm(ana);
    assertThat(ana.message("notes.txt")).containsText("File: only on this gateway");
    ana.page().reload();
    assertThat(ana.message("notes.txt")).containsText("File: only on this gateway");
    ana.tab().audit("file-stuck");

    gateways.get(0).crash();
    internet.mend();

    assertThat(ana.message("notes.txt")).containsText("File: reached the home server");
    assertThat(download(home, venue.room).body()).asString().isEqualTo("my notes");
    venue.shell.runHarbor("backup home home.zip");
    venue.shell.runHarbor("restore home.zip again");
    assertThat(folder.resolve("again/files").toFile().list())
        .hasSize(2)
        .containsOnly(folder.resolve("home/files").toFile().list());
  }

  @Test
  void inAPrivateRoomAStockClientAndTheAppExchangeFilesThatNoDiskShowsAndNoPageRuns()
      throws Exception {
    Host gateway = startGateways().get(0);
    Host phone = start(SmallVenue.ANA);
    Chat ben = arrive(gateway, "u4");
    ben.send("Here");
    phone.node().join(venue.room);
    phone.awaitText(venue.room, "Here");
    Map<String, ?> creation = Map.of("name", "Den", "invite", List.of("@u4:harbor"));
    String id = phone.call("POST", "createRoom", creation).path("room_id").asText();
    ben.page().evaluate("id => { location.hash = `#/room/${id}` }", id);
    ben.tab().button("Accept").click();
    ben.composer().waitFor();
    byte[] page = "<svg onload='walrus()'/>".getBytes(ISO_8859_1);

    JsonNode uploaded = new ObjectMapper().readTree(request(phone, UPLOAD, page).body());
    phone.call(
        "PUT",
        "rooms/" + id + "/send/m.room.message/1",
        Map.of(
            "msgtype",
            "m.image",
            "body",
            "trap.svg",
            "url",
            uploaded.path("content_uri").asText(),
            "info",
            Map.of("mimetype", "image/svg+xml")));
    ben.tab().button("Fetch 1 kB").click();
    assertThat(save(ben)).isEqualTo(page);
    assertThat(ben.timeline().locator("img")).hasCount(0);
    choose(ben, "back.html", "text/html", "<p>walrus".getBytes(ISO_8859_1));
    confirm(ben);
    String room = id.replaceAll("!|:harbor", "");
    phone.awaitText(room, "back.html");

    HttpResponse<byte[]> back = download(phone, room);
    assertThat(back.body()).asString().isEqualTo("<p>walrus");
    assertThat(back.headers().map())
        .containsEntry("content-type", List.of("application/octet-stream"))
        .containsEntry("content-disposition", List.of("attachment"));
    assertThat(LiveFolder.filesWith(folder, List.of("walrus", "back.html"))).isEmpty();
    assertThat(overheardOnAir() + gateway.toBrowsers().overheard()).doesNotContain("walrus");

    byte[] tooLarge = new byte[(8 << 20) + 1];
    assertThat(request(phone, UPLOAD, tooLarge).statusCode()).isEqualTo(413);
    choose(ben, "film.mp4", "video/mp4", tooLarge);
    ben.tab().awaitNotice("8 MB at most");
    choose(ben, "photo.heic", "", PLACE.getBytes(ISO_8859_1));
    ben.tab().awaitNotice("cannot remove where it was taken");
  }

  @Test
  void filesCanBePastedAndDroppedAndOnesThatAreOutOfReachHoldUpNoOther() throws Exception {
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY).get(0);
    Chat ana = arrive(gateway, "u3");
    Chat ben = arrive(gateway, "u4");
    hand(ana, "drop", List.of("a.txt", "b.txt", "c.txt"), 0);
    for (String name : List.of("a.txt", "b.txt", "c.txt")) {
      assertThat(ana.page().getByRole(DIALOG)).containsText(name);
      confirm(ana);
      assertThat(ben.message(name)).isVisible();
    }

    // As from someone whose upload was cut short.
    gateway.node().join(venue.room);
    for (int i = 1; i <= 4; i++) {
      String address = "mxc://harbor/" + String.valueOf(i).repeat(40) + "-9000_" + "0".repeat(32);
      gateway.call(
          "PUT",
          "rooms/!" + venue.room + ":harbor/send/m.room.message/" + i,
          Map.of(
              "msgtype",
              "m.file",
              "body",
              "slides " + i,
              "url",
              address,
              "chat.harbor.upload_follows",
              true));
      ben.message("slides " + i).getByText("Fetch").click();
    }
    hand(ana, "paste", List.of("largest.bin"), 8 << 20);
    confirm(ana);
    ben.message("largest.bin").getByText("Fetch").click();
    assertThat(save(ben)).hasSize(8 << 20);
    ben.message("a.txt").getByText("Fetch").click();
    assertThat(ben.message("a.txt").getByRole(LINK)).containsText("Save");
  }

  @Test
  void aFileLeavesEveryDiskWithItsMessageAndAllDoAtTheEnd() throws Exception {
    Chat ana = arrive(startRoamingHosts(SmallVenue.GATEWAY + " --erase-after 2").get(0), "u3");
    Chat cy = enter(start(SmallVenue.CY + " --erase-after 2"), venue.room);
    for (String name : List.of("first.txt", "second.txt")) {
      choose(ana, name, "text/plain", name.getBytes(ISO_8859_1));
      confirm(ana);
      cy.message(name).getByText("Fetch").click();
      assertThat(cy.message(name).getByRole(LINK)).containsText("Save");
    }
    assertThat(blobCounts()).containsExactly(2L, 2L);

    ana.choose(ana.message("first.txt"), "Delete");
    ana.tab().button("^Delete$").click();
    Shell.await(
        "the sender's host and a reader have dropped it",
        () -> blobCounts().equals(List.of(1L, 1L)));

    venue.shell.answer("venue end v", "y", "end the event");
    Shell.await("none is left", () -> blobCounts().equals(List.of(0L, 0L)));
  }

  private List<Long> blobCounts() {
    return Stream.of("gateway/files", "cy/files")
        .map(
            each ->
                Stream.of(requireNonNull(folder.resolve(each).toFile().list()))
                    .filter(name -> !name.contains("."))
                    .count())
        .toList();
  }

  static void hand(Chat chat, String how, List<String> names, int size) {
    chat.composer()
        .evaluate(
            """
        (field, [how, names, size]) => {
          const data = new DataTransfer();
          for (const name of names) data.items.add(new File([new Uint8Array(size)], name));
          field.dispatchEvent(how === "paste"
            ? new ClipboardEvent(how, { clipboardData: data })
            : new DragEvent(how, { dataTransfer: data }));
        }
        """,
            List.of(how, names, size));
  }

  static void choose(Chat chat, String name, String type, byte[] bytes) {
    chat.page().locator("input[multiple]").setInputFiles(new FilePayload(name, type, bytes));
  }

  static void confirm(Chat chat) {
    chat.page().getByRole(DIALOG).locator("button.primary").click();
  }

  private static byte[] save(Chat chat) throws IOException {
    return Files.readAllBytes(
        chat.page().waitForDownload(() -> chat.tab().find(LINK, "Save").click()).path());
  }

  /** The room's latest file, as a stock client gets it. */
  private static HttpResponse<byte[]> download(Host host, String room) throws Exception {
    JsonNode page = host.call("GET", "rooms/!" + room + ":harbor/messages?dir=b", Map.of());
    return request(host, page.findPath("url").asText().replace("mxc://", DOWNLOAD), null);
  }

  static HttpResponse<byte[]> request(Host host, String path, byte @Nullable [] body)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + host.apiPort() + path))
            .header("Authorization", "Bearer " + host.node().password());
    if (body != null) request.POST(HttpRequest.BodyPublishers.ofByteArray(body));
    return HttpClient.newHttpClient()
        .send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  /** As from a camera: large, grainy, and with a place in its metadata. */
  private static byte[] photoWithPlace() throws IOException {
    BufferedImage image = new BufferedImage(4_800, 3_600, BufferedImage.TYPE_INT_RGB);
    Random random = new Random(1);
    for (int y = 0; y < image.getHeight(); y++)
      for (int x = 0; x < image.getWidth(); x++)
        image.setRGB(x, y, (x / 30 << 16) + (y / 24 << 8) + 90 + 0x010101 * random.nextInt(80));
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    ImageIO.write(image, "jpeg", plain);
    String comment = "\u00ff\u00fe\0" + (char) (PLACE.length() + 2) + PLACE;
    return new StringBuilder(plain.toString(ISO_8859_1))
        .insert(2, comment)
        .toString()
        .getBytes(ISO_8859_1);
  }
}
