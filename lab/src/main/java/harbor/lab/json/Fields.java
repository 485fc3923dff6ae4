package harbor.lab.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object, read strictly. A missing or wrong value throws {@link BadFile} with its place,
 * such as {@code steps[3].at}. Keys that nobody asks for are ignored.
 */
public final class Fields {
  private final JsonNode object;
  private final String place;

  /** The place is what errors put before a key: empty, or such as {@code "line 7: "}. */
  public Fields(JsonNode object, String place) {
    this.object = object;
    this.place = place;
    if (!object.isObject()) throw new BadFile(place + "expected a JSON object");
  }

  /** A null counts as absent. */
  public boolean has(String key) {
    return object.hasNonNull(key);
  }

  public List<String> keys() {
    List<String> keys = new ArrayList<>();
    object.fieldNames().forEachRemaining(keys::add);
    return keys;
  }

  public String text(String key) {
    return value(key, JsonNode::isTextual, "a string").textValue();
  }

  public @Nullable String textOrNull(String key) {
    return has(key) ? text(key) : null;
  }

  /** False if absent. */
  public boolean flag(String key) {
    return has(key) && value(key, JsonNode::isBoolean, "true or false").booleanValue();
  }

  public double number(String key) {
    return value(key, v -> v.isNumber() && Double.isFinite(v.doubleValue()), "a number")
        .doubleValue();
  }

  public double number(String key, double min, double max) {
    double number = number(key);
    if (number < min) throw wrong(key, object.get(key) + " is below " + min);
    if (number > max) throw wrong(key, object.get(key) + " is above " + max);
    return number;
  }

  public double atLeast(String key, double min) {
    return number(key, min, Double.MAX_VALUE);
  }

  public long whole(String key) {
    return value(key, v -> v.canConvertToExactIntegral() && v.canConvertToLong(), "a whole number")
        .longValue();
  }

  public int whole(String key, int min, int max) {
    long whole = whole(key);
    if (whole < min || whole > max) throw wrong(key, whole + " is not in " + min + ".." + max);
    return (int) whole;
  }

  public int count(String key) {
    return whole(key, 0, Integer.MAX_VALUE);
  }

  /** One of the constants, written in lower case. */
  public <E extends Enum<E>> E choice(String key, E[] choices) {
    String text = text(key);
    for (E choice : choices) if (nameOf(choice).equals(text)) return choice;
    List<String> known = Arrays.stream(choices).map(Fields::nameOf).toList();
    throw wrong(key, "'" + text + "' is none of " + String.join(", ", known));
  }

  public static String nameOf(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public List<String> texts(String key) {
    return textsOf(key, value(key, JsonNode::isArray, "a list"));
  }

  public List<Double> numbers(String key) {
    List<Double> numbers = new ArrayList<>();
    for (JsonNode item : value(key, JsonNode::isArray, "a list")) {
      if (!item.isNumber()) throw wrong(key, "expected numbers, not " + item);
      numbers.add(item.doubleValue());
    }
    return numbers;
  }

  public List<List<String>> listsOfTexts(String key) {
    List<List<String>> lists = new ArrayList<>();
    for (JsonNode list : value(key, JsonNode::isArray, "a list")) lists.add(textsOf(key, list));
    return lists;
  }

  public Fields object(String key) {
    return new Fields(value(key, JsonNode::isObject, "an object"), place + key + ".");
  }

  public <T> List<T> objects(String key, Function<Fields, T> reader) {
    List<T> items = new ArrayList<>();
    for (JsonNode item : value(key, JsonNode::isArray, "a list")) {
      String indexed = key + "[" + items.size() + "]";
      if (!item.isObject()) throw wrong(indexed, "expected an object");
      items.add(reader.apply(new Fields(item, place + indexed + ".")));
    }
    return items;
  }

  public BadFile wrong(String key, String how) {
    return new BadFile(place + key + ": " + how);
  }

  private List<String> textsOf(String key, JsonNode list) {
    if (!list.isArray()) throw wrong(key, "expected a list, not " + list);
    List<String> texts = new ArrayList<>(list.size());
    for (JsonNode item : list) {
      if (!item.isTextual()) throw wrong(key, "expected strings, not " + item);
      texts.add(item.textValue());
    }
    return texts;
  }

  private JsonNode value(String key, Predicate<JsonNode> fits, String expected) {
    if (!has(key)) throw wrong(key, "missing");
    JsonNode value = object.get(key);
    if (fits.test(value)) return value;
    throw wrong(key, "expected " + expected + (value.isValueNode() ? ", not " + value : ""));
  }
}
