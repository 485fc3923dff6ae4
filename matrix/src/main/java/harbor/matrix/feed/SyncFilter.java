package harbor.matrix.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.matrix.account.Receipts;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.AccountData;
import harbor.matrix.view.EventFilter;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Page;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The filter of a sync. Its id is its own JSON in base64, so the node stores nothing, and an id
 * holds on every node and after a lost disk.
 *
 * @param rooms only its rooms count
 */
public record SyncFilter(
    EventFilter rooms,
    EventFilter timeline,
    EventFilter state,
    EventFilter ephemeral,
    EventFilter roomAccountData,
    EventFilter accountData,
    int timelineLimit,
    boolean includeLeave,
    boolean countsByThread) {
  private static final int USUAL_LIMIT = 20;

  /** An id must fit into a request's first line, beside a token. */
  private static final int BYTES_MAX = 4_096;

  /** {@code event_fields} is not heeded, as Matrix allows. There is no presence to filter. */
  public static SyncFilter of(Fields filter) {
    if (!filter.text("event_format", "client").equals("client")) {
      throw MatrixError.invalid("Harbor gives events only in the client format.");
    }
    filter.texts("event_fields");
    filter.object("presence");
    Fields room = filter.object("room");
    EventFilter timeline = part(room, "timeline");
    return new SyncFilter(
        new EventFilter(room),
        timeline,
        part(room, "state"),
        part(room, "ephemeral"),
        part(room, "account_data"),
        part(filter, "account_data"),
        Math.min(timeline.limitOr(USUAL_LIMIT), Page.LINES_MAX),
        room.flag("include_leave"),
        room.object("timeline").flag("unread_thread_notifications"));
  }

  private static EventFilter part(Fields filter, String name) {
    return filter.has(name) ? new EventFilter(filter.object(name)) : EventFilter.ALL;
  }

  /** From the query of a sync: an id, or JSON. */
  public static SyncFilter parse(String text) {
    return of(text.startsWith("{") ? Json.parse(text.getBytes(UTF_8)) : withId(text));
  }

  public static String idOf(Fields filter) {
    of(filter);
    byte[] json = Json.bytes(filter.copy());
    if (json.length > BYTES_MAX) throw MatrixError.tooLarge("The filter is too large.");
    return Base64.getUrlEncoder().withoutPadding().encodeToString(json);
  }

  public static Fields withId(String id) {
    try {
      return Json.parse(Base64.getUrlDecoder().decode(id));
    } catch (IllegalArgumentException | MatrixError e) {
      throw MatrixError.notFound("There is no such filter.");
    }
  }

  boolean lazyMembers() {
    return state.lazyMembers();
  }

  SyncFilter forTheLast(int lines) {
    return new SyncFilter(
        rooms,
        timeline,
        state,
        ephemeral,
        roomAccountData,
        accountData,
        lines,
        false,
        countsByThread);
  }

  /** Those of a user's items that the client wants. */
  List<AccountData.Item> select(List<AccountData.Item> items, UserId user) {
    List<AccountData.Item> wanted = new ArrayList<>();
    Map<String, Integer> counts = new HashMap<>();
    for (AccountData.Item item : items) {
      boolean global = item.room().equals(AccountData.GLOBAL);
      boolean receipt = item.type().equals(Receipts.TYPE);
      EventFilter filter = global ? accountData : receipt ? ephemeral : roomAccountData;
      if (!global && !rooms.passesRoom(Ids.parseRoom(item.room()))) continue;
      if (!filter.passes(item.room(), Ids.user(user), item.type())) continue;
      if (counts.merge(item.room() + receipt, 1, Integer::sum) <= filter.limit()) wanted.add(item);
    }
    return wanted;
  }
}
