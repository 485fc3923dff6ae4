package harbor.room.seal;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.MessageOptions;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.EncryptionKey;
import harbor.room.wire.WireReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The app's sealing.test.ts reads the same file, and must make and open the same bytes. */
class SealedVectorsTest {
  private static final Path COMMITTED = Path.of("../docs/encryption-vectors.json");
  private static final Path PRODUCED = Path.of("target/encryption-vectors.json");
  private static final ObjectMapper JSON = new ObjectMapper();

  @Test
  void theFormatIsStillThatOfThePublishedVectors() throws IOException, Refused {
    String json = JSON.writerWithDefaultPrettyPrinter().writeValueAsString(vectors());
    Files.writeString(PRODUCED, json + "\n");

    assertThat(JSON.readTree(json))
        .as("%s equals %s", PRODUCED, COMMITTED)
        .isEqualTo(JSON.readTree(COMMITTED.toFile()));
  }

  private static ObjectNode vectors() throws Refused {
    Hall.Conference conference = new Hall.Conference(40);
    Device ana = conference.attendee();
    Device hosted = conference.newDeviceOf(conference.attendee().user(), null);
    Device late = conference.attendee();
    Device smallOrder =
        conference.newDeviceOf(ana.user(), EncryptionKey.read(new WireReader(new byte[32])));
    Hall hall = new Hall(conference).found(ana, hosted);
    hall.add(smallOrder.enrolment());
    hall.act(ana, new Action.Invite(late.user()));
    Audience audience = hall.audience();

    RoomEvent first = hall.post(ana, "Grüße, 世界");
    MessageOptions options =
        new MessageOptions(MessageOptions.Type.EMOTE, first.id(), List.of(late.user()), true);
    List<RoomEvent> posts =
        List.of(
            first,
            hall.act(hosted, new Action.Post("waves", first.id(), options)),
            hall.act(ana, new Action.Edit(first.id(), "")),
            hall.act(hosted, new Action.React(first.id(), "👍")),
            hall.add(ana.signWithBody(first, Arrays.copyOf(first.rawBody(), 20))),
            hall.forge(ana, hall.roomId, new Body.Message("plain")));
    hall.act(late, new Action.Join());
    hall.grant(hosted);

    ObjectNode json = JSON.createObjectNode().put("venue", hex(ana.venue().key().bytes()));
    json.put("room", hall.roomId.toString());
    ArrayNode readers = json.putArray("readers");
    for (Device each : List.of(ana, hosted, late)) {
      ObjectNode reader = readers.addObject().put("seed", hex(each.key().seed()));
      reader.put("enrolment", hex(each.enrolment().bytes()));
      reader.put("public_key", hex(Hpke.publicKeyOf(each.enrolment())));
    }
    ObjectNode whom = json.putObject("audience").put("digest", audience.digest().toString());
    for (Enrolment each : audience.devices())
      whom.withArrayProperty("enrolments").add(hex(each.bytes()));
    whom.putArray("invited").add(late.user().number());
    for (Placed each :
        new Invitations(hall.room(), hall.history).proofOf(Set.of(hosted.user(), late.user())))
      whom.withArrayProperty("invitations").add(hex(each.event().bytes()));
    json.put("share", hex(hall.shares().get(0).bytes()));
    json.put("grant", hex(hall.shares().get(1).bytes()));
    for (RoomEvent each : posts) {
      ObjectNode post = json.withArrayProperty("posts").addObject().put("id", each.id().toString());
      post.put("bytes", hex(each.bytes())).put("reads", hall.read(late, each));
    }
    return json;
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
