package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.UUID;

/** Small files of text, which one user of a node sends and fetches. */
record Attachments(Shell shell, RunningNode node, String token) {
  /** The file holds its own name. Returns its address. */
  String send(String room, String name) throws Exception {
    JsonNode upload = new ObjectMapper().readTree(call("POST", "/_matrix/media/v3/upload", name));
    String address = upload.required("content_uri").asText();
    JsonNode answer =
        node.callAs(
            token,
            "PUT",
            "v3/rooms/" + RunningNode.id(room) + "/send/m.room.message/" + UUID.randomUUID(),
            "{\"msgtype\": \"m.file\", \"body\": \"%s\", \"url\": \"%s\"}"
                .formatted(name, address));
    assertThat(answer.has("event_id")).as("%s", answer).isTrue();
    return address;
  }

  String fetch(String address) throws Exception {
    return call("GET", address.replace("mxc://", "/_matrix/client/v1/media/download/"), "");
  }

  private String call(String method, String path, String body) throws Exception {
    String header = "Authorization: Bearer " + token;
    return shell.run(
        "curl", "-sS", "--noproxy", "*", "-X", method, "-H", header, "-d", body, node.url() + path);
  }
}
