package harbor.node;

import harbor.room.History;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.held.Highlights;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Makes one choice of {@link Highlights}: what a person who has just arrived wants first. */
final class Highlighter {
  private static final int ROOMS_MAX = 128;

  /** Its creator names a room at once. A later setting may need much of the room's talk. */
  private static final int OPENING_EVENTS = 8;

  /** As many as the app shows when it opens a room. */
  private static final int NEWEST_MESSAGES = 50;

  private static final int SCANNED_MAX = 5_000;

  private final EventStore store;
  private final History history;
  private final List<EventId> chosen = new ArrayList<>();
  private int reads;

  Highlighter(EventStore store, History history) {
    this.store = store;
    this.history = history;
  }

  /**
   * The directory, the organisers' rooms first. Then the user's own memberships and name, and what
   * the device said last, without which it may not sign.
   */
  Highlights ofVenue(DeviceId visitor, List<Event> itsLatest) {
    List<Placed> creations = read(store.creations());
    creations.sort(Comparator.comparing(this::isByAttendee).thenComparing(Placed::key));
    for (Placed creation : creations.subList(0, Math.min(ROOMS_MAX, creations.size()))) {
      UserId creator = creation.roomEvent().sender();
      for (Placed each : read(store.pageOfSender(creation.id(), creator, null, OPENING_EVENTS)))
        if (shapesRoom(each.kind())) choose(each.event());
    }
    for (Placed each : read(store.about(visitor.user()))) choose(each.event());
    itsLatest.forEach(this::choose);
    return new Highlights(chosen, reads);
  }

  /** Permissions and settings, so that talk is judged rightly from the first; then the talk. */
  Highlights ofRoom(int hint) {
    for (Placed creation : read(store.placedWithHint(hint))) {
      if (creation.kind() != Kind.CREATE) continue;
      for (Placed each : read(store.stateEvents(creation.id())))
        if (shapesRoom(each.kind())) choose(each.event());
      chooseNewestTalk(creation.id());
    }
    // Last, since their cuts may need the talk of any room.
    for (Placed each : read(store.revocations())) choose(each.event());
    return new Highlights(chosen, reads);
  }

  /** The newest first, so that an edit or a redaction comes no later than what it changes. */
  private void chooseNewestTalk(EventId room) {
    OrderKey before = null;
    for (int messages = 0, scanned = 0; scanned < SCANNED_MAX; scanned += NEWEST_MESSAGES) {
      List<Placed> page = read(store.pageBefore(room, before, NEWEST_MESSAGES));
      if (page.isEmpty()) return;
      for (Placed each : page) {
        before = each.key();
        if (each.kind().isState() || !choose(each.event())) continue;
        if (each.kind() == Kind.MESSAGE && ++messages == NEWEST_MESSAGES) return;
      }
    }
  }

  private static boolean shapesRoom(Kind kind) {
    return kind.governs() || kind == Kind.SETTING;
  }

  private boolean isByAttendee(Placed creation) {
    return history.enrolments(creation.roomEvent().device()).stream()
        .allMatch(each -> each.badge().role() == Role.ATTENDEE);
  }

  private boolean choose(Event event) {
    return !history.isVoid(event.id()) && chosen.add(event.id());
  }

  private List<Placed> read(List<Placed> events) {
    reads += 1 + events.size();
    return new ArrayList<>(events);
  }
}
