package harbor.matrix.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.room.Entry;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Matrix's {@code RoomEventFilter}: which events a client wants, by room, sender and type. */
public final class EventFilter {
  public static final EventFilter ALL = new EventFilter(Fields.none());

  private static final int TYPES_MAX = 64;

  private final Predicate<String> rooms;
  private final Predicate<String> senders;
  private final Predicate<String> types;
  private final @Nullable Boolean containsUrl;
  private final boolean passesAll;
  private final boolean lazyMembers;
  private final int limit;

  public EventFilter(Fields json) {
    rooms = selection(json, "rooms", name -> oneOf(json.texts(name), "!"));
    senders = selection(json, "senders", name -> oneOf(json.texts(name), "@"));
    types = selection(json, "types", name -> matchesAny(json.texts(name)));
    containsUrl = json.has("contains_url") ? json.flag("contains_url") : null;
    passesAll =
        containsUrl == null
            && json.names().stream()
                .noneMatch(
                    name ->
                        name.endsWith("rooms")
                            || name.endsWith("senders")
                            || name.endsWith("types"));
    lazyMembers = json.flag("lazy_load_members");
    limit = json.number("limit", Integer.MAX_VALUE);
    if (limit < 0) throw MatrixError.badJson("limit must not be negative.");
  }

  /** From a request's query. */
  public static EventFilter parse(@Nullable String json) {
    return json == null ? ALL : new EventFilter(Json.parse(json.getBytes(UTF_8)));
  }

  private static Predicate<String> selection(
      Fields json, String name, Function<String, Predicate<String>> listed) {
    Predicate<String> included = json.has(name) ? listed.apply(name) : value -> true;
    return included.and(listed.apply("not_" + name).negate());
  }

  private static Predicate<String> oneOf(List<String> ids, String sigil) {
    for (String id : ids)
      if (!id.startsWith(sigil)) throw MatrixError.badJson("A filter lists a malformed id.");
    return new HashSet<>(ids)::contains;
  }

  private static Predicate<String> matchesAny(List<String> patterns) {
    if (patterns.size() > TYPES_MAX) throw MatrixError.tooLarge("A filter lists too many types.");
    List<Glob> globs = new ArrayList<>();
    for (String pattern : patterns) globs.add(new Glob(pattern));
    return type -> globs.stream().anyMatch(glob -> glob.matches(type));
  }

  public boolean passesAll() {
    return passesAll;
  }

  public boolean lazyMembers() {
    return lazyMembers;
  }

  /** {@link Integer#MAX_VALUE} if the client has set none. */
  public int limit() {
    return limit;
  }

  public int limitOr(int otherwise) {
    return limit == Integer.MAX_VALUE ? otherwise : limit;
  }

  public boolean passesRoom(EventId room) {
    return passesAll || rooms.test(Ids.room(room));
  }

  /**
   * @param opened the event as the reader is given it. Few filters need that
   */
  public boolean passes(Placed placed, Supplier<Entry> opened) {
    return passesAll || passes(placed, ClientEvent.typeOf(placed, StateKey.of(placed)), opened);
  }

  public boolean passes(ClientEvent event) {
    return passesAll || passes(event.placed(), event.type(), event::entry);
  }

  private boolean passes(Placed placed, String type, Supplier<Entry> opened) {
    return selects(Ids.room(placed.room()), Ids.user(placed.roomEvent().sender()), type)
        && (containsUrl == null || containsUrl == hasUrl(opened.get()));
  }

  /** For what has no URL. */
  public boolean passes(String room, String sender, String type) {
    return !Boolean.TRUE.equals(containsUrl) && selects(room, sender, type);
  }

  private boolean selects(String room, String sender, String type) {
    return rooms.test(room) && senders.test(sender) && types.test(type);
  }

  private static boolean hasUrl(Entry entry) {
    return entry.redaction() == null
        && entry.placed().roomEvent().body() instanceof Body.Message message
        && message.options().attachment() != null;
  }
}
