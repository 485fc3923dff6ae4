package harbor.matrix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What is signed stands for ever, so text that is not UTF-8 is refused and not altered. */
class TextEncodingTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final String room = ana.createRoom();

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void aBodyInLatin1IsRefused() throws IOException {
    RawHttp.Response response = send("t", "caf\u00e9");

    assertThat(response.status()).isEqualTo(400);
    assertThat(response.body()).contains("M_NOT_JSON");
    assertThat(ana.texts(room)).isEmpty();
  }

  @Test
  void halfASurrogatePairIsRefused() throws IOException {
    assertThat(send("t", "\\ud83d").status()).isEqualTo(400);
    assertThat(ana.texts(room)).isEmpty();
  }

  @Test
  void transactionIdsAreNeverMergedByDecoding() throws IOException {
    assertThat(send("a%E9", "one").status()).isEqualTo(400);
    assertThat(send("a%C3%A9", "two").status()).isEqualTo(200);
    assertThat(send("a%C3%A8", "three").status()).isEqualTo(200);
    assertThat(ana.texts(room)).containsExactly("two", "three");
  }

  private RawHttp.Response send(String transaction, String text) throws IOException {
    String path = Client.V3 + "/rooms/" + room + "/send/m.room.message/" + transaction;
    String body = "{\"msgtype\": \"m.text\", \"body\": \"" + text + "\"}";
    String head = RawHttp.request("PUT", path, " ".repeat(body.length())).stripTrailing();
    try (RawHttp http = new RawHttp(phone.address())) {
      http.write((head + "\r\n\r\n" + body).getBytes(ISO_8859_1));
      return http.read();
    }
  }
}
