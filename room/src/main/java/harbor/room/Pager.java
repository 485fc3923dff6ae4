package harbor.room;

import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.window.LooseEnds;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link PageQuery}. It counts only accepted messages, and passes over rejected talk
 * and the joins that no talk needs, so neither a flood nor a crowd holds a page up.
 */
final class Pager {
  /** A message with its author's join and enrolment takes half of this. */
  private static final int BYTES_PER_MESSAGE = 1_200;

  private static final int SCANNED_MAX = 8_192;
  private static final int STEP_EVENTS = 64;
  private static final int LAST_EVENTS = 32;

  private final EventStore store;
  private final LiveRoom room;
  private final PageContents contents;

  /** Where this node's own knowledge of the room starts. */
  private final OrderKey floor;

  private final boolean hasGap;
  private final Deque<Placed> unread = new ArrayDeque<>();
  private @Nullable OrderKey cursor;
  private boolean hasReachedFloor;
  private int scanned;

  Pager(EventStore store, History history, LiveRoom room) {
    this.store = store;
    this.room = room;
    contents = new PageContents(store, history, room);
    OrderKey start = history.windows().get(room.id());
    hasGap = start != null;
    floor = start != null ? start : room.creation().key();
  }

  @Nullable Page answer(PageQuery query) {
    if (query instanceof PageQuery.Newest newest) return newest(newest.messages());
    if (query instanceof PageQuery.Before before) return before(before.event(), before.messages());
    if (hasGap) return null;
    if (query instanceof PageQuery.Members members) return members(members.run());
    return lastOf(((PageQuery.LastOf) query).user());
  }

  private @Nullable Page newest(int messages) {
    if (!contents.addPowerAndSettings()) return null;
    OrderKey start = addTalk(messages);
    List<Integer> beyond = new ArrayList<>();
    long beyondTime = 0;
    for (Placed each; beyond.size() < PageEnd.BEYOND_MAX && (each = next()) != null; ) {
      if (each.kind() != Kind.MESSAGE) continue;
      beyond.add(each.id().hint());
      beyondTime = each.time();
    }
    PageEnd end = new PageEnd(start, beyond, beyondTime, waitingTalk(), 0, PageEnd.Holder.STRANGER);
    return contents.toPage(end, scanned);
  }

  /** The oldest, whose links are the least likely to be on their way. */
  private List<Integer> waitingTalk() {
    TreeSet<OrderKey> oldest = new TreeSet<>();
    store.forEachWaiting(
        event -> {
          scanned++;
          if (event instanceof RoomEvent talk
              && talk.link() != null
              && talk.roomHint() == room.id().hint())
            oldest.add(new OrderKey(talk.clock() + talk.advance(), talk.id()));
          if (oldest.size() > PageEnd.WAITING_MAX) oldest.pollLast();
        });
    return oldest.stream().map(key -> key.id().hint()).collect(Collectors.toList());
  }

  private @Nullable Page before(EventId id, int messages) {
    Placed event = store.placed(id);
    if (event == null || !event.room().equals(room.id()) || event.key().compareTo(floor) <= 0)
      return null;
    cursor = event.key();
    OrderKey start = addTalk(messages);
    if (event.kind().isTalk()) contents.addCited(LooseEnds.parentsAndLinkOf(event.roomEvent()));
    return contents.toPage(PageEnd.at(start), scanned);
  }

  private Page lastOf(UserId user) {
    for (Enrolment enrolment : store.enrolmentsOf(user)) {
      Placed last = store.latestOf(room.id(), enrolment.device());
      if (last != null && !contents.isFull()) contents.add(last);
    }
    for (Placed each : store.lastOfSender(room.id(), user, LAST_EVENTS))
      if (!contents.isFull()) contents.add(each);
    for (Placed act : room.state().stateEvents())
      if (act.id().author().equals(user) && !contents.isFull()) contents.add(act);
    return contents.toPage(scanned);
  }

  private Page members(int run) {
    long first = (long) run * PageQuery.Members.ACTS_PER_RUN;
    Iterator<Placed> acts = room.state().stateEvents().iterator();
    for (long passed = 0; passed < first && acts.hasNext(); passed++) acts.next();
    for (; scanned < PageQuery.Members.ACTS_PER_RUN && acts.hasNext(); scanned++) {
      Placed act = acts.next();
      if (act.subject() != null && room.state().verdict(act).isAccepted() && !contents.isFull())
        contents.add(act);
    }
    OrderKey next = acts.hasNext() ? acts.next().key() : new OrderKey(0, room.id());
    return contents.toPageWithNames(PageEnd.at(next), scanned);
  }

  /** Returns the key from which the page is whole. */
  private OrderKey addTalk(int messagesAsked) {
    int messages = Math.max(1, Math.min(messagesAsked, PageQuery.MESSAGES_MAX));
    long bytesMax = contents.bytes() + (long) BYTES_PER_MESSAGE * messages;
    Placed last = null;
    while (messages > 0 && contents.bytes() < bytesMax) {
      Placed each = next();
      if (each == null) break;
      last = each;
      if (!each.kind().isTalk()) continue;
      contents.add(each);
      if (each.kind() == Kind.MESSAGE) messages--;
    }
    if (last == null || hasReachedFloor) return floor;
    // The next query starts at it, and may go to a node that has only this page.
    contents.add(last);
    return last.key();
  }

  /** The next shown event backwards. Null at the floor, or when enough has been read. */
  private @Nullable Placed next() {
    if (hasReachedFloor || scanned >= SCANNED_MAX) return null;
    if (unread.isEmpty()) unread.addAll(room.timeline().page(true, cursor, STEP_EVENTS));
    Placed next = unread.poll();
    if (next == null || next.key().compareTo(floor) < 0) {
      hasReachedFloor = true;
      return null;
    }
    // The timeline ends a page with a rejected event only when it has read all that it may.
    scanned += unread.isEmpty() && !room.state().verdict(next).shows(next.kind()) ? SCANNED_MAX : 1;
    cursor = next.key();
    return next;
  }
}
