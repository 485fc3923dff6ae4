package harbor.cli.browser;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Real servers on the worst link. How long things may take there is FileTransferTest's matter. */
class FileBacklogIT extends BrowserTest {
  private static final int PICTURE_BYTES = Integer.getInteger("picture.bytes", 30_000);

  @Test
  void twentyPicturesAllArriveAndSoDoesTalkMeanwhile() throws Exception {
    List<Host> gateways = startGateways();
    Host east = gateways.get(0);
    for (Host each : gateways) each.node().join(venue.room);
    hall.makeWorst();
    List<String> backlog = new ArrayList<>();
    for (int i = 0; i < 20; i++) backlog.add(sendPicture(east, "picture" + i));

    List<String> said = new ArrayList<>();
    List<Long> delays = new ArrayList<>();
    for (int line = 0; !backlog.isEmpty(); line++) {
      said.add("line " + line);
      gateways.get(line % 2).node().say(venue.room, "line " + line);
      long saidAt = System.nanoTime();
      gateways.get(1 - line % 2).awaitText(venue.room, "line " + line);
      if (line % 2 == 0) delays.add((System.nanoTime() - saidAt) / 1_000_000);
      while (!backlog.isEmpty() && hasLeft(east, backlog.get(0))) backlog.remove(0);
    }

    assertThat(folder.resolve("west/files").toFile().list()).as("blobs and pins").hasSize(40);
    for (Host each : gateways) {
      String history = "v3/rooms/!" + venue.room + ":harbor/messages?dir=f&limit=1000";
      assertThat(each.node().call("GET", history, "").findValuesAsText("body"))
          .filteredOn(text -> text.startsWith("line "))
          .containsExactlyElementsOf(said);
    }
    // Talk that waited behind the pictures would cross once or twice in all.
    assertThat(delays).as("lines that went the pictures' way").hasSizeGreaterThan(3);
    // Only the median is sure to hold through a run of losses, or on a busy machine.
    delays.sort(null);
    System.out.println("Talk crossed in these milliseconds: " + delays);
    assertThat(delays.get(delays.size() / 2)).isLessThan(10_000);
  }

  private String sendPicture(Host host, String name) throws Exception {
    byte[] uploaded = FilesIT.request(host, FilesIT.UPLOAD, new byte[PICTURE_BYTES]).body();
    String address = new ObjectMapper().readTree(uploaded).required("content_uri").asText();
    String path = "rooms/!" + venue.room + ":harbor/send/m.room.message/" + name;
    return host.call("PUT", path, Map.of("msgtype", "m.image", "body", name, "url", address))
        .required("event_id")
        .asText();
  }

  private static boolean hasLeft(Host host, String event) throws Exception {
    return host.node()
        .call("GET", "unstable/chat.harbor/files/" + event, "")
        .path("delivery")
        .asText()
        .equals("left_this_device");
  }
}
