package harbor.room;

import harbor.room.event.Body;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Links;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.graph.SignOuts;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Verdict;
import harbor.room.window.LooseEnds;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The events of one {@link Page}: those that were chosen, and what it takes to judge them. */
final class PageContents {
  /** An event that needs more goes alone, and waits at the asker until the rest has come. */
  private static final int NEEDS_MAX = 256;

  /** For what no event needs, but a verdict depends on. Honest rooms have next to none. */
  private static final int EVIDENCE_MAX = 256;

  /** A room with more power events than this gets no window, and is fetched in order. */
  private static final int EVENTS_MAX = 4_096;

  private static final int READS_MAX = 16_384;

  private final EventStore store;
  private final History history;
  private final LiveRoom room;
  private final Map<EventId, Event> events = new LinkedHashMap<>();
  private final Set<DeviceId> devices = new LinkedHashSet<>();

  /** The talk whose evidence is still to be added. */
  private final Deque<Placed> talk = new ArrayDeque<>();

  /** What was found to need too much, so that the next reply to it is given up at once. */
  private final Set<EventId> costly = new HashSet<>();

  private @Nullable Map<EventId, List<Placed>> keepsByListed;
  private long bytes;
  private int reads;

  PageContents(EventStore store, History history, LiveRoom room) {
    this.store = store;
    this.history = history;
    this.room = room;
  }

  long bytes() {
    return bytes;
  }

  boolean isFull() {
    return events.size() >= EVENTS_MAX;
  }

  /** Returns whether they fit. */
  boolean addPowerAndSettings() {
    add(room.creation());
    for (Placed each : room.state().contenders())
      if (isFull() || !addWithNeeds(each, EVENTS_MAX)) return false;
    for (Placed each : room.state().keepsOfJoins())
      if (isFull() || !addWithNeeds(each, EVENTS_MAX)) return false;
    for (Placed setting : room.state().settings().values()) {
      if (isFull()) return false;
      add(setting);
      addAmendmentsOf(setting);
    }
    return !room.isSealed() || addAudience();
  }

  /**
   * Whoever writes in a sealed room must know every device to seal to. Their revocations follow.
   */
  private boolean addAudience() {
    for (Placed each : room.state().stateEvents()) {
      if (each.subject() == null || !room.state().verdict(each).isAccepted()) continue;
      if (isFull() || !addWithNeeds(each, EVENTS_MAX)) return false;
    }
    for (Member member : room.members()) {
      reads++;
      for (Enrolment each : store.enrolmentsOf(member.user())) {
        devices.add(each.device());
        put(each);
      }
      for (RoomEvent each : new SignOuts(store).of(member.user())) put(each);
      if (isFull()) return false;
    }
    return true;
  }

  void add(Placed placed) {
    if (!addWithNeeds(placed, NEEDS_MAX)) put(placed.event());
  }

  /** Adds all of them or none. */
  private boolean addWithNeeds(Placed first, int needsMax) {
    record Step(Placed event, Iterator<EventId> needs) {}
    if (events.containsKey(first.id())) return true;
    List<Placed> found = new ArrayList<>();
    Set<EventId> seen = new HashSet<>();
    Deque<Step> path = new ArrayDeque<>();
    path.push(new Step(first, first.event().needs().iterator()));
    while (!path.isEmpty()) {
      if (!path.element().needs().hasNext()) {
        found.add(path.pop().event());
        continue;
      }
      EventId id = path.element().needs().next();
      if (costly.contains(id) || seen.size() > needsMax || reads > READS_MAX) {
        for (Step step : path) if (step.event().kind().isTalk()) costly.add(step.event().id());
        return false;
      }
      if (events.containsKey(id) || !seen.add(id) || history.isVoid(id)) continue;
      reads++;
      Placed need = store.placed(id);
      if (need != null) path.push(new Step(need, need.event().needs().iterator()));
    }
    for (Placed each : found) {
      put(each.event());
      if (each.kind().isTalk() && each.room().equals(room.id())) talk.add(each);
    }
    return true;
  }

  private void put(Event event) {
    if (event instanceof RoomEvent signed && devices.add(signed.device())) {
      reads++;
      history.keysOf(signed.device()).forEach(this::put);
    }
    if (events.put(event.id(), event) == null) bytes += event.bytes().length;
  }

  /** For a page that is no stretch of the room. */
  Page toPage(int scanned) {
    return new Page(
        List.copyOf(events.values()), PageEnd.at(room.creation().key()), reads + scanned);
  }

  Page toPage(PageEnd end, int scanned) {
    addParents(end.start());
    addEvidence(end.start());
    return toPageWithNames(end, scanned);
  }

  Page toPageWithNames(PageEnd end, int scanned) {
    for (DeviceId device : List.copyOf(devices)) addNameOf(device.user());
    return new Page(List.copyOf(events.values()), end, reads + scanned);
  }

  private void addNameOf(UserId user) {
    Placed profile = history.profileOf(user);
    if (profile != null) addWithNeeds(profile, NEEDS_MAX);
  }

  /** Without them the asker could not tell that nothing is missing: see {@link LooseEnds}. */
  private void addParents(OrderKey start) {
    Set<Integer> hints = new HashSet<>();
    for (EventId id : events.keySet()) hints.add(id.hint());
    int eventsMax = events.size() + EVIDENCE_MAX;
    for (Placed each : List.copyOf(talk)) {
      List<Integer> parents = LooseEnds.parentsOf(each.roomEvent());
      if (events.size() < eventsMax
          && each.key().compareTo(start) > 0
          && !hints.containsAll(parents)
          && room.state().verdict(each).isAccepted()) addCited(parents);
    }
  }

  void addCited(List<Integer> hints) {
    for (int hint : hints) {
      reads++;
      for (Placed parent : store.placedWithHint(hint))
        if (parent.room().equals(room.id()) && !history.isVoid(parent.id())) add(parent);
    }
  }

  private void addEvidence(OrderKey start) {
    List<Placed> sanctions = history.venueSanctions();
    reads += sanctions.size();
    Set<EventId> tips = new HashSet<>();
    for (Placed each : sanctions) tips.addAll(each.event().cut().talkTips());
    for (Placed each : room.state().contenders()) tips.addAll(each.event().cut().talkTips());
    tips.remove(room.id());
    Set<UserId> cutAuthors = new HashSet<>();
    for (EventId tip : tips) cutAuthors.add(tip.author());
    int eventsMax = events.size() + EVIDENCE_MAX;
    for (Placed each; events.size() < eventsMax && (each = talk.poll()) != null; ) {
      if (each.key().compareTo(start) < 0) addAmendmentsOf(each);
      else addLinkOf(each, start);
      boolean isRestored = room.state().isRestored(each);
      if (isRestored) addKeepsOf(each);
      if (isRestored || room.state().verdict(each) == Verdict.UNWITNESSED) {
        Placed admission = room.state().readmissionOf(each.id().author());
        if (admission != null) add(admission);
        addUnwitnessedAmendmentsOf(each);
      } else if (cutAuthors.contains(each.id().author())) {
        addUnwitnessedAmendmentsOf(each);
      }
      if (each.event().isStub()) addOrderOf(each);
      if (cutAuthors.contains(each.id().author()) && !tips.contains(each.id()))
        addTalkLinkingTo(each, start);
    }
    for (Placed each : sanctions) if (concernsAnAuthor(each)) add(each);
  }

  private boolean concernsAnAuthor(Placed sanction) {
    return devices.stream()
        .anyMatch(
            device ->
                sanction.event() instanceof Revocation revocation
                    ? revocation.covers(device)
                    : device.user().equals(sanction.subject()));
  }

  /** Those of talk inside the window come later in the order, and so are in it too. */
  private void addAmendmentsOf(Placed placed) {
    reads++;
    Entry entry = room.entry(placed);
    if (entry.edit() != null) add(entry.edit());
    if (entry.redaction() != null) add(entry.redaction());
  }

  /** Those are no lines of the timeline, so no window has them by itself. */
  private void addUnwitnessedAmendmentsOf(Placed placed) {
    reads++;
    Entry entry = room.entry(placed);
    for (Placed each : Arrays.asList(entry.edit(), entry.redaction(), entry.foldedEdit()))
      if (each != null && room.state().verdict(each) == Verdict.UNWITNESSED) add(each);
  }

  /** Nobody stores a stub without its order, which need not be the redaction that hides it. */
  private void addOrderOf(Placed stub) {
    reads++;
    Placed order = history.erasures().redactionOrdering(stub.id());
    if (order != null) add(order);
  }

  /** Talk waits for a link that its age does not rule out of the window, even a rejected one. */
  private void addLinkOf(Placed placed, OrderKey start) {
    RoomEvent event = placed.roomEvent();
    if (event.link() == null || events.containsKey(placed.previous())) return;
    reads++;
    Placed before = Links.follow(store, event, placed.time(), room.id()::equals);
    if (before == null) addKeepsOf(placed);
    else if (before.time() >= start.time() || event.linkTimeBound() > start.time()) add(before);
  }

  /** A cut keeps talk by way of the later talk that links to it, whatever its verdict. */
  private void addTalkLinkingTo(Placed placed, OrderKey start) {
    EventId link = placed.id().asLink();
    for (Placed later : store.pageOfSender(room.id(), placed.id().author(), placed.key(), 16)) {
      reads++;
      if (!link.equals(later.roomEvent().link()) || history.isVoid(later.id())) continue;
      if (later.key().compareTo(start) < 0 || !room.state().verdict(later).isAccepted()) add(later);
    }
  }

  private void addKeepsOf(Placed placed) {
    if (keepsByListed == null) {
      keepsByListed = new HashMap<>();
      for (Placed keep : Pages.related(store, Relation.KEEP, room.id())) {
        if (++reads > READS_MAX) break;
        boolean counts =
            keep.isServersKeep()
                ? history.isServer(keep.roomEvent().device())
                : room.state().verdict(keep).isAccepted();
        if (!counts || history.isVoid(keep.id())) continue;
        for (EventId id : ((Body.Keep) keep.roomEvent().body()).talk())
          keepsByListed.computeIfAbsent(id, same -> new ArrayList<>(1)).add(keep);
      }
    }
    keepsByListed.getOrDefault(placed.id(), List.of()).forEach(this::add);
  }
}
