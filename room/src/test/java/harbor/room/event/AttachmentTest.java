package harbor.room.event;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.UserId;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AttachmentTest {
  @Test
  void aDamagedBodyReadsAsItIsWrittenOrAsUnreadableAndNamesTheBlobThatServersSee() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      BlobId blob = new BlobId(new EventId(i, random.nextLong(), i), 16 + random.nextInt(8 << 20));
      Attachment file =
          new Attachment(blob, "image/jpeg", "0f".repeat(16), i, 3, "LEHV6n", "é.jpg");
      List<UserId> mentions = random.nextBoolean() ? List.of() : List.of(new UserId(i));
      Body body =
          new Body.Message(
              "Look", new MessageOptions(MessageOptions.Type.TEXT, null, mentions, false, file));
      byte[] bytes = BodyCodec.encode(body);
      assertThat(BodyCodec.readErasable(Kind.MESSAGE, null, bytes)).isEqualTo(body);

      bytes[1 + random.nextInt(bytes.length - 1)] = (byte) random.nextInt();
      if (i % 4 == 0) bytes = Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length));
      Body.Message read = (Body.Message) BodyCodec.readErasable(Kind.MESSAGE, null, bytes);

      Attachment left = read.options().attachment();
      if (left == null) {
        assertThat(read.text()).isEqualTo("\uFFFD");
      } else {
        assertThat(BodyCodec.encode(read)).isEqualTo(bytes);
        assertThat(BlobId.prefixOf(bytes)).containsSequence(left.blob().hash().toBytes());
      }
    }
  }
}
