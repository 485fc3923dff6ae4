package harbor.matrix.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A client's JSON object. Null counts as absent, and a value of the wrong type is an error. */
public final class Fields {
  private final JsonNode object;

  private Fields(JsonNode object) {
    this.object = object;
  }

  public static Fields none() {
    return new Fields(Json.object());
  }

  public static Fields of(JsonNode value, String what) {
    if (!value.isObject()) throw wrongType(what, "an object");
    return new Fields(value);
  }

  /** For what is kept without being understood. */
  public ObjectNode copy() {
    return object.deepCopy();
  }

  public boolean has(String name) {
    return object.hasNonNull(name);
  }

  public List<String> names() {
    List<String> names = new ArrayList<>();
    object.fieldNames().forEachRemaining(names::add);
    return names;
  }

  public String text(String name) {
    return textOf(object.path(name), name);
  }

  public String text(String name, String otherwise) {
    return has(name) ? text(name) : otherwise;
  }

  public int number(String name, int otherwise) {
    if (!has(name)) return otherwise;
    JsonNode value = object.path(name);
    if (!value.isIntegralNumber() || !value.canConvertToInt()) throw wrongType(name, "an integer");
    return value.intValue();
  }

  public boolean flag(String name) {
    if (has(name) && !object.path(name).isBoolean()) throw wrongType(name, "true or false");
    return object.path(name).booleanValue();
  }

  /** Empty if absent. */
  public Fields object(String name) {
    return has(name) ? of(object.path(name), name) : none();
  }

  public List<String> texts(String name) {
    return list(name, item -> textOf(item, "Each of " + name));
  }

  public List<Fields> objects(String name) {
    return list(name, item -> of(item, "Each of " + name));
  }

  private <T> List<T> list(String name, Function<JsonNode, T> read) {
    if (has(name) && !object.path(name).isArray()) throw wrongType(name, "an array");
    List<T> items = new ArrayList<>();
    for (JsonNode item : object.path(name)) items.add(read.apply(item));
    return items;
  }

  private static String textOf(JsonNode value, String what) {
    if (!value.isTextual()) throw wrongType(what, "a string");
    return value.textValue();
  }

  private static MatrixError wrongType(String what, String type) {
    return MatrixError.badJson(what + " must be " + type + ".");
  }
}
