package harbor.matrix.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.session.Secrets;
import harbor.node.Replica;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One page of the events that a browser's draft needs, directly or through others. The browser
 * keeps them, and brings them to a host that lacks them: its own event could not show without. The
 * links of others' talk count as needs here, and so does what the draft's cut or list is to keep.
 *
 * <p>It is given every need that the home server is not known to hold, since the nodes that have
 * those may all be lost. Of the other needs it is given only the nearest, which is mostly enough
 * for its event to show at once on the far side of a split. The exception is an invitation that a
 * post names: that needs all its inviter's earlier acts, so those are given wherever they are.
 *
 * @param events with their devices' enrolments
 * @param more the needs that the browser must still ask for, unless it has them
 */
record CarriedNeeds(List<Event> events, List<Rest> more) {
  /**
   * @param isWhole whether it is given with all that it needs, even if that is at home
   */
  record Rest(EventId id, boolean isWhole) {}

  static final int PAGE_EVENTS = 64;
  private static final int LATER_PAGE_EVENTS = 256;
  private static final int PAGE_BYTES = 48 << 10;

  /** While the home server is in reach, what came from other nodes is there, or soon will be. */
  private static final int NEAREST_WHILE_ONLINE = 16;

  /** Amendments are few, unless someone makes them many to slow this down. */
  private static final int AMENDMENTS_READ_MAX = 4;

  static CarriedNeeds ofDraft(Replica replica, RoomEvent draft) {
    int nearest = replica.status().online() ? NEAREST_WHILE_ONLINE : PAGE_EVENTS;
    // A ban does not wait for its many tips, so they go after all that it does wait for.
    List<EventId> spared = new ArrayList<>(draft.needs());
    spared.addAll(draft.cut().talkTips());
    if (draft.body() instanceof Body.Keep keep) spared.addAll(keep.talk());
    Set<EventId> whole = new HashSet<>();
    if (draft.kind().isPost())
      for (EventId id : draft.citations().after()) {
        Placed named = replica.history().placed(id);
        if (named != null && named.kind() == Kind.INVITE) whole.add(id);
      }
    return walk(
        replica, draft.device(), draft.blockingNeeds(), spared, whole, nearest, PAGE_EVENTS);
  }

  static CarriedNeeds ofInvitations(Replica replica, DeviceId browser, List<EventId> latestFirst) {
    int recent = Math.min(latestFirst.size(), NEAREST_WHILE_ONLINE);
    return walk(
        replica,
        browser,
        latestFirst.subList(0, recent),
        latestFirst,
        new HashSet<>(),
        PAGE_EVENTS,
        PAGE_EVENTS);
  }

  /**
   * Talk is placed only beside what its link leads to, or a server's {@code KEEP} that lists it.
   */
  private static List<EventId> needsAndLink(History history, Placed placed) {
    RoomEvent event = placed.roomEvent();
    List<EventId> ids = new ArrayList<>(event.needs());
    if (!event.isTalk() || event.link() == null) return ids;
    if (placed.previous() != null) {
      ids.add(placed.previous());
      return ids;
    }
    for (Placed keep : history.related(Relation.KEEP, placed.room())) {
      if (keep.isServersKeep()
          && ((Body.Keep) keep.roomEvent().body()).talk().contains(placed.id())) {
        ids.add(keep.id());
        break;
      }
    }
    return ids;
  }

  /** The page that goes on from some of an earlier page's {@link #more}. */
  static CarriedNeeds from(Replica replica, DeviceId browser, List<Rest> more) {
    List<EventId> ids = new ArrayList<>();
    Set<EventId> whole = new HashSet<>();
    for (Rest each : more) {
      ids.add(each.id());
      if (each.isWhole()) whole.add(each.id());
    }
    return walk(replica, browser, ids, List.of(), whole, 0, LATER_PAGE_EVENTS);
  }

  /** Whether it is at home and on a second node, with all that it needs. */
  static boolean isSafe(Replica replica, Placed placed) {
    return !replica.isUnderway(placed.id()) && replica.isAtHome(placed, true);
  }

  /**
   * @param whole see {@link Rest#isWhole}. Their needs are added to it
   */
  private static CarriedNeeds walk(
      Replica replica,
      DeviceId browser,
      List<EventId> first,
      List<EventId> last,
      Set<EventId> whole,
      int nearest,
      int eventsMax) {
    History history = replica.history();
    List<Event> events = new ArrayList<>();
    List<Rest> more = new ArrayList<>();
    Set<DeviceId> devices = new HashSet<>();
    Set<EventId> met = new HashSet<>(first);
    ArrayDeque<EventId> open =
        new ArrayDeque<>(first.stream().distinct().collect(Collectors.toList()));
    Set<EventId> atHome = new HashSet<>();
    // The events whose successors were searched for a receipt already.
    Set<EventId> passed = new HashSet<>();
    int read = 0;
    int bytes = 0;
    while (true) {
      if (open.isEmpty()) for (EventId each : last) if (met.add(each)) open.add(each);
      EventId id = open.poll();
      if (id == null) return new CarriedNeeds(events, more);
      if (read >= eventsMax || bytes >= PAGE_BYTES) {
        if (whole.contains(id) || !atHome.contains(id) || replica.isUnderway(id))
          more.add(new Rest(id, whole.contains(id)));
        continue;
      }
      read++;
      Placed placed = history.placed(id);
      // The browser has its own events, and what they need.
      if (placed == null || !(placed.event() instanceof RoomEvent event)) continue;
      if (event.device().equals(browser)) continue;
      boolean isAtRisk =
          replica.isUnderway(id)
              || !(atHome.contains(id) || replica.isAtHome(placed, !passed.contains(id)));
      if (!isAtRisk && read > nearest && !whole.contains(id)) continue;
      if (!mayCarry(replica, browser.user(), placed, isAtRisk)) continue;
      if (devices.add(event.device())) events.addAll(history.enrolments(event.device()));
      events.add(event);
      bytes += event.bytes().length;
      List<EventId> needs = needsAndLink(history, placed);
      // One that was met on another way must be read again.
      if (whole.contains(id)) for (EventId need : needs) if (whole.add(need)) met.remove(need);
      if (!isAtRisk) atHome.addAll(needs);
      else if (placed.previous() != null) passed.add(placed.previous());
      for (EventId need : needs) if (met.add(need)) open.add(need);
    }
  }

  /** An event can cite one of any room, so each is judged by its own. */
  private static boolean mayCarry(Replica replica, UserId user, Placed placed, boolean isAtRisk) {
    if (placed.room().equals(EventId.VENUE)) return true;
    Room room = replica.room(placed.room());
    if (room == null) return false;
    Membership membership = room.membership(user);
    boolean isMember = membership == Membership.JOINED || membership == Membership.INVITED;
    boolean mayRead =
        isMember || (room.joinRule() == JoinRule.PUBLIC && membership != Membership.BANNED);
    return mayRead && (isAtRisk || !isHidden(replica.history(), placed));
  }

  /**
   * A text that clients are no longer shown is handed over only if that may save a message. A join
   * can need one, so it is not kept for members.
   */
  private static boolean isHidden(History history, Placed placed) {
    if (!placed.kind().isPost()) return false;
    if (!history.verdict(placed).shows(placed.kind())) return true;
    EventId message = placed.kind() == Kind.EDIT ? placed.target() : placed.id();
    if (message == null) return true;
    int read = 0;
    for (Placed amendment : history.related(Relation.AMENDMENT, message)) {
      if (amendment.kind() == Kind.REDACTION || ++read > AMENDMENTS_READ_MAX) return true;
    }
    return false;
  }

  ObjectNode toJson(Function<Rest, String> cursorOf) {
    ObjectNode json = Json.object();
    ArrayNode needs = json.putArray("needs");
    for (Event event : events) needs.add(Secrets.text(event.bytes()));
    ArrayNode ids = json.putArray("more_needs");
    for (Rest each : more) ids.add(cursorOf.apply(each));
    return json;
  }
}
