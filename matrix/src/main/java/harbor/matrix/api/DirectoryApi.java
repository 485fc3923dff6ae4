package harbor.matrix.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.Folding;
import harbor.matrix.view.Ids;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists of rooms. */
final class DirectoryApi {
  private static final int PAGE_MAX = 100;

  private record Listing(
      EventId id,
      @Nullable String name,
      @Nullable String topic,
      int joined,
      boolean official,
      boolean byVenue,
      boolean archived) {
    /** The term has no case or accents. */
    boolean mentions(String term) {
      String text = Objects.toString(name, "") + "\n" + Objects.toString(topic, "");
      return term.isEmpty() || Folding.plain(text).contains(term);
    }
  }

  private DirectoryApi() {}

  static void addTo(Api api) {
    api.add("GET", "/publicRooms", DirectoryApi::list);
    api.add("POST", "/publicRooms", DirectoryApi::search);
    api.add("GET", "/joined_rooms", DirectoryApi::joined);
    api.addExtension("GET", "/announcements", DirectoryApi::announcements);
  }

  private static CompletableFuture<JsonNode> announcements(Exchange exchange) {
    return exchange.read(
        replica -> {
          for (Room room : replica.history().directory()) {
            if (RoomView.isAnnouncements(room, replica)) return room.id();
          }
          throw Refusals.unknownRoom();
        },
        id -> Json.object().put("room_id", Ids.room(id)));
  }

  private static CompletableFuture<JsonNode> list(Exchange exchange) {
    Call call = exchange.call();
    return page(exchange, "", call.query("since"), call.count("limit", PAGE_MAX, PAGE_MAX));
  }

  private static CompletableFuture<JsonNode> search(Exchange exchange) {
    Fields body = exchange.call().body();
    String term = body.object("filter").text("generic_search_term", "");
    if (body.has("third_party_instance_id"))
      throw MatrixError.invalid("Harbor has no third-party networks.");
    // Every room is an ordinary one, whose type is null.
    JsonNode types = body.object("filter").copy().path("room_types");
    boolean ordinary = types.isEmpty();
    for (JsonNode type : types) ordinary |= type.isNull();
    if (!ordinary) return completedFuture(json(new ArrayList<>(), term, 0, PAGE_MAX));
    String since = body.has("since") ? body.text("since") : null;
    return page(exchange, term, since, body.number("limit", PAGE_MAX));
  }

  private static CompletableFuture<JsonNode> page(
      Exchange exchange, String term, @Nullable String since, int limit) {
    exchange.call().choice("server", Ids.SERVER);
    if (since != null && !since.matches("[0-9]{1,9}")) {
      throw MatrixError.invalid("That is not a place in the directory.");
    }
    int start = since == null ? 0 : Integer.parseInt(since);
    int size = limit < 1 ? PAGE_MAX : Math.min(limit, PAGE_MAX);
    return exchange.read(DirectoryApi::listings, all -> json(all, term, start, size));
  }

  private static List<Listing> listings(Replica replica) {
    List<Listing> listings = new ArrayList<>();
    for (Room room : replica.history().directory()) {
      String name = room.shownSetting(Body.Setting.NAME);
      String topic = room.shownSetting(Body.Setting.TOPIC);
      listings.add(
          new Listing(
              room.id(),
              name,
              topic,
              room.joinedCount(),
              RoomView.isOfficial(room, replica),
              room.creation().roomEvent().sender().isVenue(),
              "true".equals(room.setting(Body.Setting.ARCHIVED))));
    }
    return listings;
  }

  private static JsonNode json(List<Listing> listings, String term, int start, int size) {
    String wanted = Folding.plain(term);
    listings.removeIf(listing -> !listing.mentions(wanted));
    ObjectNode json = Json.object().put("total_room_count_estimate", listings.size());
    ArrayNode chunk = json.putArray("chunk");
    for (int i = start; i < Math.min(start + size, listings.size()); i++) {
      Listing listing = listings.get(i);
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
      if (listing.name() != null) room.put("name", listing.name());
      if (listing.topic() != null) room.put("topic", listing.topic());
    }
    if (start > 0) json.put("prev_batch", Integer.toString(Math.max(0, start - size)));
    if (start + size < listings.size()) json.put("next_batch", Integer.toString(start + size));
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
    for (EventId id : replica.history().roomsConcerning(user)) {
      Room room = requireNonNull(replica.room(id));
      if (room.membership(user) == Membership.JOINED) joined.add(id);
    }
    return joined;
  }
}
