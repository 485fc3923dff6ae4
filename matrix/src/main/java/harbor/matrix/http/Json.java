package harbor.matrix.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** JSON trees to and from bytes, without the time and memory that an ObjectMapper takes to load. */
public final class Json {
  private static final int DEPTH_MAX = 32;
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final JsonFactory STREAMS =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(DEPTH_MAX).build())
          .build();

  private Json() {}

  public static ObjectNode object() {
    return NODES.objectNode();
  }

  public static ArrayNode array() {
    return NODES.arrayNode();
  }

  /** Reads one object from a client. */
  public static Fields parse(byte[] bytes) {
    try (JsonParser in = STREAMS.createParser(bytes)) {
      // The parser would put U+FFFD in place of bytes that are not UTF-8.
      var unused = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
      JsonNode value = read(in, in.nextToken());
      if (in.nextToken() != null) throw new IOException("more than one value");
      return Fields.of(value, "The body");
    } catch (IOException e) {
      throw new MatrixError(400, "M_NOT_JSON", "That is not JSON.");
    }
  }

  private static JsonNode read(JsonParser in, @Nullable JsonToken token) throws IOException {
    if (token == null) throw new IOException("no value");
    return switch (token) {
      case START_OBJECT -> readObject(in);
      case START_ARRAY -> readArray(in);
      case VALUE_STRING -> NODES.textNode(in.getText());
      case VALUE_NUMBER_INT -> NODES.numberNode(in.getBigIntegerValue());
      case VALUE_NUMBER_FLOAT -> NODES.numberNode(finite(in.getDoubleValue()));
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(in.getBooleanValue());
      default -> NODES.nullNode();
    };
  }

  private static double finite(double number) throws IOException {
    if (Double.isInfinite(number)) throw new IOException("too large a number");
    return number;
  }

  private static JsonNode readObject(JsonParser in) throws IOException {
    ObjectNode object = object();
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      object.set(name, read(in, in.nextToken()));
    }
    return object;
  }

  private static JsonNode readArray(JsonParser in) throws IOException {
    ArrayNode array = array();
    while (in.nextToken() != JsonToken.END_ARRAY) array.add(read(in, in.currentToken()));
    return array;
  }

  /** Stands for a value that is in bytes already. It can only be written. */
  public static JsonNode written(byte[] bytes) {
    return NODES.binaryNode(bytes);
  }

  public static byte[] bytes(JsonNode value) {
    if (value instanceof BinaryNode written) return written.binaryValue();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = STREAMS.createGenerator(bytes)) {
      write(value, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(JsonNode value, JsonGenerator out) throws IOException {
    switch (value.getNodeType()) {
      case OBJECT -> {
        out.writeStartObject();
        for (Map.Entry<String, JsonNode> field : value.properties()) {
          out.writeFieldName(field.getKey());
          write(field.getValue(), out);
        }
        out.writeEndObject();
      }
      case ARRAY -> {
        out.writeStartArray();
        for (JsonNode item : value) write(item, out);
        out.writeEndArray();
      }
      case BINARY -> {
        out.writeRawValue("");
        out.flush();
        ((OutputStream) out.getOutputTarget()).write(value.binaryValue());
      }
      case STRING -> out.writeString(value.textValue());
      case NUMBER -> out.writeNumber(value.asText());
      case BOOLEAN -> out.writeBoolean(value.booleanValue());
      default -> out.writeNull();
    }
  }
}
