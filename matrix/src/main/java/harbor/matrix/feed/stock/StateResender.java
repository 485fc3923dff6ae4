package harbor.matrix.feed.stock;

import static java.util.Objects.requireNonNull;

import harbor.matrix.feed.RoomBatch;
import harbor.matrix.feed.SyncToken;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.RoomView;
import harbor.matrix.view.StateKey;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives a stock client a room's state once more, after a timeline that may have set it back. Where
 * a timeline has a state event and then its successor, and matrix-js-sdk knows the successor
 * already, it applies only the first.
 */
final class StateResender {
  private final StockSync sync;

  StateResender(StockSync sync) {
    this.sync = sync;
  }

  /** The names of the rooms whose state this sync may set back. */
  Set<String> setBack() {
    Set<String> names = new TreeSet<>();
    for (RoomBatch news : sync.given) {
      // A limited timeline makes the SDK drop all that comes before an event that it knows.
      if (sync.query.since() == null || (news.limited() && news.membership() == Membership.JOINED))
        continue;
      boolean mayRepeat = news.wholeState() || sync.cursor.followedOtherDisk();
      Set<StateKey> slots = new HashSet<>();
      for (ClientEvent line : news.timeline()) {
        // What the client may know is given as state too.
        if (line.slot() != null && !slots.add(line.slot()) && (mayRepeat || isInState(line, news)))
          names.add(SyncToken.nameOf(news.id()));
      }
    }
    return names;
  }

  private static boolean isInState(ClientEvent line, RoomBatch news) {
    return news.state().stream().anyMatch(event -> event.id().equals(line.id()));
  }

  /** Gives the state once more where the last sync may have set it back. */
  void restate() {
    Set<String> names = sync.token.setBack();
    if (names.isEmpty()) return;
    for (EventId id : sync.replica.followers().roomsOf(sync.query.user())) {
      boolean isNamed = SyncToken.names(names, id);
      if (!isNamed || !sync.query.filter().rooms().passesRoom(id) || sync.isInvited(sync.room(id)))
        continue;
      RoomView view = sync.readable(sync.room(id));
      Map<StateKey, ClientEvent> state = new LinkedHashMap<>();
      for (ClientEvent event : view.state()) {
        // Most of a large room's state is first joins, which have replaced nothing.
        boolean isFirstJoin = event.placed().kind() == Kind.JOIN && event.previous() == null;
        if (!isFirstJoin && sync.query.filter().state().passes(event))
          state.put(requireNonNull(event.slot()), event);
      }
      if (state.isEmpty()) continue;
      RoomBatch news = sync.takeBack(id);
      for (ClientEvent event : news.state()) state.put(requireNonNull(event.slot()), event);
      sync.given.add(news.with(new ArrayList<>(state.values()), news.timeline()));
    }
  }
}
