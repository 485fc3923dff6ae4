package harbor.room.model;

import harbor.room.event.Event;
import harbor.room.graph.Placed;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that a node shows, flat, so that a difference between two can be named. */
final class Facts {
  enum Topic {
    HELD,
    PLACEMENT,
    VERDICT,
    RESTORED,
    RESTORABLE,
    ORDER,
    LEVELS,
    JOIN_RULE,
    SETTINGS,
    VALUE,
    MEMBERS,
    JOINED_COUNT,
    DIGEST,
    EDIT,
    REDACTION,
    NAME,
    DIRECTORY
  }

  private record Key(Topic topic, Object of) {}

  private final Map<Key, Object> values = new LinkedHashMap<>();

  void put(Topic topic, Object of, @Nullable Object value) {
    if (value != null) values.put(new Key(topic, of), comparable(value));
  }

  /** What talk has as its previous event depends on the order of arrival, and nothing shows it. */
  private static Object comparable(Object value) {
    if (value instanceof List<?> list) return list.stream().map(Facts::comparable).toList();
    if (!(value instanceof Placed at) || !Needs.isTalk(at.event())) return value;
    return new Placed(
        at.event(), at.room(), at.time(), null, at.target(), at.power(), at.membership());
  }

  /** Of rooms, names and the directory, with the verdicts of the state events. */
  Facts state() {
    Facts state = new Facts();
    values.forEach(
        (key, value) -> {
          boolean isState =
              switch (key.topic) {
                case HELD, RESTORED, RESTORABLE, ORDER, EDIT, REDACTION -> false;
                case PLACEMENT, VERDICT -> !Needs.isTalk(((Event) key.of).kind());
                default -> true;
              };
          if (isState) state.values.put(key, value);
        });
    return state;
  }

  List<String> differencesFrom(Facts expected) {
    if (values.equals(expected.values)) return List.of();
    Set<Key> keys = new LinkedHashSet<>(expected.values.keySet());
    keys.addAll(values.keySet());
    return keys.stream()
        .filter(key -> !Objects.equals(values.get(key), expected.values.get(key)))
        .map(
            key ->
                key.topic
                    + " of "
                    + key.of
                    + " is "
                    + values.get(key)
                    + ", not "
                    + expected.values.get(key))
        .toList();
  }
}
