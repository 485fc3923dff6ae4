package harbor.node.store;

import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;

/** How a {@link Note}'s value is written as text, and read back. */
public record Codec<T>(Function<String, T> reader, Function<T, String> writer) {
  public static final Codec<String> TEXT = new Codec<>(text -> text, text -> text);
  public static final Codec<Integer> INT = new Codec<>(Integer::valueOf, Object::toString);
  public static final Codec<Long> LONG = new Codec<>(Long::valueOf, Object::toString);
  public static final Codec<Boolean> BOOLEAN = new Codec<>(Boolean::valueOf, Object::toString);
  public static final Codec<EventId> ID = new Codec<>(EventId::parse, Object::toString);
  public static final Codec<List<EventId>> IDS = ID.list(" ");

  public T read(String text) {
    return reader.apply(text);
  }

  public String write(T value) {
    return writer.apply(value);
  }

  /** A value of several fields, none of which contains the separator. */
  public static <T> Codec<T> fields(
      String separator, Function<String[], T> reader, Function<T, List<?>> writer) {
    return new Codec<>(
        text -> reader.apply(text.split(separator, -1)),
        value -> {
          StringJoiner text = new StringJoiner(separator);
          for (Object field : writer.apply(value)) text.add(field.toString());
          return text.toString();
        });
  }

  /** A list that is read may be changed. */
  public Codec<List<T>> list(String separator) {
    return new Codec<>(
        text -> {
          List<T> values = new ArrayList<>();
          if (!text.isEmpty()) for (String each : text.split(separator, -1)) values.add(read(each));
          return values;
        },
        values -> {
          StringJoiner text = new StringJoiner(separator);
          for (T each : values) text.add(write(each));
          return text.toString();
        });
  }

  /** A line for each entry, in the map's order: the id, a space and the value. */
  public Codec<Map<EventId, T>> byId() {
    Codec<List<String>> lines = TEXT.list("\n");
    return new Codec<>(
        text -> {
          Map<EventId, T> values = new LinkedHashMap<>();
          for (String line : lines.read(text)) {
            String[] idAndValue = line.split(" ", 2);
            values.put(ID.read(idAndValue[0]), read(idAndValue[1]));
          }
          return values;
        },
        values -> {
          StringJoiner text = new StringJoiner("\n");
          values.forEach((id, value) -> text.add(ID.write(id) + " " + write(value)));
          return text.toString();
        });
  }
}
