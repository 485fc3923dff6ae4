package harbor.room.event;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.room.identity.Badge;
import harbor.room.identity.EdgeSignature;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.UserId;
import harbor.room.identity.VerifyingKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;

/** What docs/vectors.json holds, as this code sees it. */
final class VectorFile {
  static final ObjectMapper JSON = mapper();

  private VectorFile() {}

  static ObjectNode contents() {
    ObjectNode file = JSON.createObjectNode();
    file.putObject("seeds")
        .putPOJO("organiser", Samples.ORGANISER.seed())
        .putPOJO("badge", Samples.PRINTED.secret().seed())
        .putPOJO("device", Samples.DEVICE.key().seed());
    file.putPOJO("venue", Samples.VENUE.key()).put("printedBadge", Samples.PRINTED.code());
    ArrayNode events = file.putArray("events");
    for (Samples.Sample sample : Samples.all()) describe(sample, events.addObject());
    file.putPOJO("invalidEvents", Misfit.events());
    file.putPOJO("invalidBadges", Misfit.badges());
    return file.putPOJO("signatures", EdgeSignature.all());
  }

  private static void describe(Samples.Sample sample, ObjectNode out) {
    Event event = sample.event();
    out.put("name", sample.name()).putPOJO("bytes", event.bytes()).putPOJO("id", event.id());
    out.putPOJO("signedContent", event.signedContent()).putPOJO("kind", event.kind());
    if (event instanceof Enrolment enrolment) {
      out.putObject("fields")
          .putPOJO("badge", enrolment.badge())
          .putPOJO("deviceKey", enrolment.deviceKey())
          .putPOJO("encryptionKey", enrolment.encryptionKey())
          .putPOJO("device", enrolment.device());
    } else if (event instanceof Revocation revocation) {
      out.putObject("fields")
          .put("clock", revocation.clock())
          .putPOJO("user", revocation.user())
          .putPOJO("device", revocation.device())
          .putPOJO("cut", revocation.cut());
    } else if (event instanceof RoomEvent inRoom) {
      out.putPOJO("device", inRoom.device()).set("fields", fieldsOf(sample.draft(), inRoom));
      if (inRoom.isErasable()) out.putPOJO("stub", inRoom.stub().bytes());
    }
  }

  private static ObjectNode fieldsOf(@Nullable Draft draft, RoomEvent event) {
    ObjectNode fields = JSON.valueToTree(draft);
    if (!event.isTalk()) fields.remove("linkAgeMillis");
    return fields;
  }

  private static ObjectMapper mapper() {
    SimpleModule plain = new SimpleModule();
    writeAs(plain, byte[].class, Hex::toHexString);
    writeAs(plain, EventId.class, EventId::toString);
    writeAs(plain, VerifyingKey.class, VerifyingKey::toString);
    writeAs(plain, EncryptionKey.class, EncryptionKey::toString);
    writeAs(plain, ByteBuffer.class, each -> Hex.toHexString(bytesOf(each)));
    writeAs(plain, UserId.class, UserId::number);
    writeAs(plain, Badge.class, VectorFile::fieldsOf);
    writeAs(
        plain,
        Cut.class,
        cut -> cut.talkTips().isEmpty() ? cut.tips() : List.of(cut.tips(), cut.talkTips()));
    // JSON's numbers do not hold 64 bits everywhere.
    writeAs(
        plain,
        Body.HomeReceipt.class,
        receipt -> receipt.prefixes().stream().map("%016x"::formatted).toList());
    return new ObjectMapper().registerModule(plain);
  }

  private static ObjectNode fieldsOf(Badge badge) {
    return JSON.createObjectNode()
        .putPOJO("user", badge.user())
        .putPOJO("role", badge.role())
        .put("name", badge.name())
        .putPOJO("key", badge.key())
        .putPOJO("signature", badge.signature());
  }

  private static byte[] bytesOf(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }

  private static <T> void writeAs(SimpleModule module, Class<T> type, Function<T, Object> simpler) {
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator out, SerializerProvider provider)
              throws IOException {
            provider.defaultSerializeValue(simpler.apply(value), out);
          }
        });
  }
}
