package harbor.matrix.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.feed.FairScheduler;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.Ids;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.RoomView;
import harbor.matrix.view.Schedule;
import harbor.node.Replica;
import harbor.node.partial.Searches;
import harbor.room.Directory;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lists of rooms. */
final class DirectoryApi {
  private static final int PAGE_MAX = 100;
  private static final long LOOK_MILLIS = 100;
  private static final long WAIT_MILLIS_MAX = 15_000;
  private static final int TERM_LENGTH_MAX = 255;

  private record Listing(
      EventId id,
      @Nullable String name,
      @Nullable String topic,
      int joined,
      boolean official,
      boolean byVenue,
      boolean archived,
      boolean announcements) {}

  private record Found(
      List<Listing> listings, int start, int size, int total, SearchProgress progress) {}

  private final FairScheduler.Timer timer;

  DirectoryApi(FairScheduler.Timer timer) {
    this.timer = timer;
  }

  void addTo(Api api) {
    api.add("GET", "/publicRooms", this::list);
    api.add("POST", "/publicRooms", this::search);
    api.add("GET", "/joined_rooms", DirectoryApi::joined);
    api.addExtension("GET", "/announcements", DirectoryApi::announcements);
  }

  private static CompletableFuture<JsonNode> announcements(Exchange exchange) {
    return exchange.read(
        replica -> {
          List<EventId> rooms = replica.followers().followedByAll();
          if (rooms.isEmpty()) throw Refusals.unknownRoom();
          return announcementsIn(requireNonNull(replica.room(rooms.get(0))));
        },
        json -> json);
  }

  /** With the programme's pointer, of which no sync tells someone who is out of the room. */
  private static JsonNode announcementsIn(Room room) {
    ObjectNode json = Json.object().put("room_id", Ids.room(room.id()));
    Placed pointer = room.settings().get(Schedule.POINTER);
    if (pointer == null) return json;
    json.putObject("programme")
        .put("value", Objects.requireNonNullElse(room.setting(Schedule.POINTER), ""))
        .put("event_id", Ids.event(pointer.id()))
        .put("order", PageTokens.orderKey(pointer.key()));
    return json;
  }

  private CompletableFuture<JsonNode> list(Exchange exchange) {
    Call call = exchange.call();
    return page(exchange, "", call.query("since"), call.count("limit", PAGE_MAX, PAGE_MAX));
  }

  private CompletableFuture<JsonNode> search(Exchange exchange) {
    Fields body = exchange.call().body();
    String term = body.object("filter").text("generic_search_term", "");
    if (body.has("third_party_instance_id"))
      throw MatrixError.invalid("Harbor has no third-party networks.");
    // Every room is an ordinary one, whose type is null.
    JsonNode types = body.object("filter").copy().path("room_types");
    boolean ordinary = types.isEmpty();
    for (JsonNode type : types) ordinary |= type.isNull();
    if (!ordinary)
      return completedFuture(json(new Found(List.of(), 0, PAGE_MAX, 0, SearchProgress.WHOLE)));
    String since = body.has("since") ? body.text("since") : null;
    return page(exchange, term, since, body.number("limit", PAGE_MAX));
  }

  private CompletableFuture<JsonNode> page(
      Exchange exchange, String term, @Nullable String since, int limit) {
    exchange.call().choice("server", Ids.SERVER);
    if (term.length() > TERM_LENGTH_MAX)
      throw MatrixError.invalid("That is too long to search for.");
    if (since != null && !since.matches("[0-9]{1,9}")) {
      throw MatrixError.invalid("That is not a place in the directory.");
    }
    int start = since == null ? 0 : Integer.parseInt(since);
    int size = limit < 1 ? PAGE_MAX : Math.min(limit, PAGE_MAX);
    boolean waits = !"false".equals(exchange.call().query("chat.harbor.wait"));
    return onceSearched(
        exchange,
        replica -> find(exchange, replica, term, start, size),
        waits ? WAIT_MILLIS_MAX : 0);
  }

  /** A stock client asks once, so on a phone it waits for what other nodes have. */
  private CompletableFuture<JsonNode> onceSearched(
      Exchange exchange, Function<Replica, Found> search, long millisLeft) {
    AtomicBoolean isSearching = new AtomicBoolean();
    return exchange
        .read(
            search,
            found -> {
              isSearching.set(found.progress().isSearching());
              return json(found);
            })
        .thenCompose(
            json -> {
              if (millisLeft <= 0 || !isSearching.get()) return completedFuture(json);
              CompletableFuture<Boolean> later = new CompletableFuture<>();
              timer.after(LOOK_MILLIS, () -> later.complete(true));
              return later.thenCompose(
                  due -> onceSearched(exchange, search, millisLeft - LOOK_MILLIS));
            });
  }

  private static Found find(Exchange exchange, Replica replica, String term, int start, int size) {
    Set<String> ignored = exchange.reads().cache.ignoredBy(replica, exchange.session().user());
    Searches.Progress progress = replica.searches().seekRooms(term, start + size + 1);
    List<Directory.Match> matches = replica.searches().rooms(term);
    List<Listing> listings = new ArrayList<>();
    for (int i = start; i < Math.min(start + size, matches.size()); i++)
      listings.add(listingOf(matches.get(i).room(), ignored, replica));
    return new Found(listings, start, size, matches.size(), SearchProgress.of(progress, replica));
  }

  private static Listing listingOf(Room room, Set<String> ignored, Replica replica) {
    return new Listing(
        room.id(),
        unlessIgnored(Body.Setting.NAME, room, ignored),
        unlessIgnored(Body.Setting.TOPIC, room, ignored),
        replica.searches().joinedCount(room),
        RoomView.isOfficial(room, replica),
        room.creation().roomEvent().sender().isVenue(),
        "true".equals(room.setting(Body.Setting.ARCHIVED)),
        RoomView.isAnnouncements(room, replica));
  }

  private static @Nullable String unlessIgnored(String key, Room room, Set<String> ignored) {
    Placed setting = ignored.isEmpty() ? null : room.settings().get(key);
    return setting != null && ignored.contains(Ids.user(setting.roomEvent().sender()))
        ? null
        : room.shownSetting(key);
  }

  private static JsonNode json(Found found) {
    ObjectNode json = Json.object().put("total_room_count_estimate", found.total());
    found.progress().addTo(json);
    ArrayNode chunk = json.putArray("chunk");
    for (Listing listing : found.listings()) {
      ObjectNode room =
          chunk
              .addObject()
              .put("room_id", Ids.room(listing.id()))
              .put("num_joined_members", listing.joined())
              .put("join_rule", "public")
              .put("chat.harbor.official", listing.official())
              .put("world_readable", false)
              .put("guest_can_join", false);
      if (listing.byVenue()) room.put("chat.harbor.by_venue", true);
      if (listing.archived()) room.put("chat.harbor.archived", true);
      if (listing.announcements()) room.put("chat.harbor.announcements", true);
      if (listing.name() != null) room.put("name", listing.name());
      if (listing.topic() != null) room.put("topic", listing.topic());
    }
    int start = found.start();
    int size = found.size();
    if (start > 0) json.put("prev_batch", Integer.toString(Math.max(0, start - size)));
    if (start + size < found.total()) json.put("next_batch", Integer.toString(start + size));
    return json;
  }

  private static CompletableFuture<JsonNode> joined(Exchange exchange) {
    UserId user = exchange.session().user();
    return exchange.read(
        replica -> joinedBy(user, replica),
        joined -> {
          ObjectNode json = Json.object();
          ArrayNode rooms = json.putArray("joined_rooms");
          for (EventId id : joined) rooms.add(Ids.room(id));
          return json;
        });
  }

  static List<EventId> joinedBy(UserId user, Replica replica) {
    List<EventId> joined = new ArrayList<>();
    for (EventId id : replica.followers().roomsOf(user)) {
      Room room = requireNonNull(replica.room(id));
      if (replica.followers().membership(room, user) == Membership.JOINED) joined.add(id);
    }
    return joined;
  }
}
