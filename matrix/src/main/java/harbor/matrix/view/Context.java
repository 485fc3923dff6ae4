package harbor.matrix.view;

import harbor.room.graph.OrderKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** An event, and the pages that lead away from it on each side. */
public record Context(ClientEvent event, Page before, Page after) {
  public static Context around(ClientEvent event, RoomView view, int countBefore, int countAfter) {
    OrderKey key = event.placed().key();
    int bytesMax = Page.BYTES_MAX / 2;
    return new Context(
        event,
        Page.readUpToGap(
            view, new Page.Query(true, PageTokens.before(key), null, countBefore, bytesMax)),
        Page.readUpToGap(
            view, new Page.Query(false, PageTokens.after(key), null, countAfter, bytesMax)));
  }

  /** All of them, in order. */
  public List<ClientEvent> events() {
    List<ClientEvent> events = new ArrayList<>(before.lines());
    Collections.reverse(events);
    events.add(event);
    events.addAll(after.lines());
    return events;
  }

  /** The token to read backwards from. */
  public String start() {
    return before.next() != null
        ? before.next()
        : PageTokens.tokenBefore(events().get(0).placed().key());
  }

  /** The token to read forwards from. Even at the room's end there is one, since more may come. */
  public String end() {
    List<ClientEvent> events = events();
    return after.next() != null
        ? after.next()
        : PageTokens.tokenAfter(events.get(events.size() - 1).placed().key());
  }
}
