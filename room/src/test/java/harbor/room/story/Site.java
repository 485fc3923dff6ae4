package harbor.room.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.Change;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.event.Version2;
import harbor.room.graph.MemoryEventStore;
import harbor.room.graph.Placed;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One side of a split, and one room: a node at which anybody can act. */
final class Site implements History.Observer {
  final MemoryEventStore store = new MemoryEventStore();
  final History history;
  final EventId roomId;
  final Room room;
  final List<Change> changes = new ArrayList<>();
  int resets;
  private final Conference conference;
  private final List<Event> events = new ArrayList<>();
  private final Map<EventId, Verdict> reported = new HashMap<>();

  private Site(Conference conference, Event creation) {
    this.conference = conference;
    history = new History(conference.venue, store, Notary.PLAIN, this);
    add(creation);
    roomId = creation.id();
    room = requireNonNull(history.room(roomId));
    reported.put(roomId, Verdict.ACCEPTED);
  }

  static Site founding(Conference conference, Device creator, JoinRule rule, PowerLevels levels) {
    Body body = new Body.Create(rule, levels);
    long clock = conference.nowMillis();
    return new Site(
        conference,
        creator.sign(
            new Draft(EventId.VENUE, 0, null, clock, null, Citations.INHERITED, List.of(), body)));
  }

  RoomEvent act(Device author, Action action) throws Refused {
    return actIn(roomId, author, action);
  }

  RoomEvent actAt(long clock, Device author, Action action) throws Refused {
    return add(history.compose(author, roomId, action, clock));
  }

  RoomEvent actIn(EventId where, Device author, Action action) throws Refused {
    return add(history.compose(author, where, action, conference.nowMillis()));
  }

  /** As a node does. Returns the act's kept lists, if it needs any, and then the act. */
  List<RoomEvent> actWithLists(EventId where, Device author, Action action) throws Refused {
    long now = conference.nowMillis();
    RoomEvent alone = history.compose(author, where, action, now);
    List<RoomEvent> signed = new ArrayList<>(history.composeKeptLists(author, alone));
    signed.forEach(this::add);
    List<EventId> lists = signed.stream().map(Event::id).toList();
    signed.add(add(history.compose(author, where, action, now, now, null, lists)));
    return signed;
  }

  RoomEvent post(Device author, String text) throws Refused {
    return act(author, new Action.Post(text, null));
  }

  void join(Device... devices) throws Refused {
    for (Device each : devices) act(each, new Action.Join());
  }

  RoomEvent setLevel(Device author, Device subject, int level) throws Refused {
    return act(author, new Action.SetPower(room.levels().with(subject.user(), level)));
  }

  /**
   * Continues one of the device's chains with whatever it likes, as no honest author would. What it
   * does not cite is as the device's last event has it. What version 3 has no form for, such as
   * talk that rests on no join, is signed in version 2.
   */
  RoomEvent forge(Device author, Citations citations, @Nullable EventId target, Body body) {
    Citations cited = completed(author, citations);
    Placed basis = cited.membership() == null ? null : store.placed(cited.membership());
    boolean hasBasis =
        basis != null
            && basis.room().equals(roomId)
            && basis.id().author().equals(author.user())
            && (basis.kind() == Kind.JOIN || basis.kind() == Kind.CREATE);
    boolean isTalk = body.kind().isTalk();
    if ((isTalk && !hasBasis) || (body instanceof Body.SetPower set && set.replaced() == null))
      return forgeInVersion2(author, citations, target, body);
    Draft draft = new Draft(roomId, 0, null, 0, target, cited, List.of(), body);
    for (Placed end : history.chainEndsOf(roomId, author.id())) {
      if (end.event().version() == Event.VERSION && end.event().isTalk() == isTalk)
        draft = draft.after(end.roomEvent());
    }
    long time = timeAfterLastOf(author);
    if (isTalk) time = Math.max(time, requireNonNull(basis).time() + 1);
    return add(author.sign(draft.advancedBy(time)));
  }

  RoomEvent forgeInVersion2(
      Device author, Citations citations, @Nullable EventId target, Body body) {
    Draft draft =
        new Draft(roomId, 0, null, 0, target, completed(author, citations), List.of(), body);
    for (Placed end : history.chainEndsOf(roomId, author.id()))
      if (end.event().version() < Event.VERSION) draft = draft.after(end.roomEvent());
    return add(Version2.sign(author, draft.advancedBy(timeAfterLastOf(author))));
  }

  RoomEvent forgeServersKeep(Device author, Body keep) {
    long clock = conference.nowMillis();
    return add(
        author.sign(new Draft(roomId, 0, null, clock, null, Citations.INHERITED, List.of(), keep)));
  }

  private long timeAfterLastOf(Device author) {
    Placed last = store.latestOf(roomId, author.id());
    return last == null ? 0 : last.time() + 1;
  }

  private Citations completed(Device author, Citations citations) {
    Placed last = store.latestOf(roomId, author.id());
    if (last == null) return citations;
    return new Citations(
        citations.power() != null ? citations.power() : last.powerHandedOn(),
        citations.membership() != null ? citations.membership() : last.membershipHandedOn(),
        citations.after());
  }

  RoomEvent forge(Device author, Body body) {
    return forge(author, Citations.INHERITED, null, body);
  }

  /** Signs long settings, which need not be accepted anywhere, until the badge is overdrawn. */
  void overdraw(Device device) {
    history.add(device.enrolment());
    Body heavy = new Body.Setting("", "x".repeat(Body.TEXT_BYTES_MAX));
    for (int clock = 0; !history.isOverdrawn(device.enrolment().id()); clock++) {
      history.add(
          device.sign(
              new Draft(
                  EventId.VENUE, 0, null, clock, null, Citations.INHERITED, List.of(), heavy)));
    }
  }

  <E extends Event> E add(E event) {
    conference.enrolments.forEach(history::add);
    Admission admission = history.add(event);
    assertThat(admission).isIn(Admission.STORED, Admission.ALREADY_HELD);
    if (admission == Admission.STORED) events.add(event);
    return event;
  }

  /** Another node that has seen the same so far, and hears no more. */
  Site split() {
    Site other = new Site(conference, events.get(0));
    events.forEach(other::add);
    return other;
  }

  /** Exchanges everything, one way in order and the other way backwards, and must then agree. */
  void meet(Site other) {
    List<Event> backwards = new ArrayList<>(events);
    Collections.reverse(backwards);
    other.events.forEach(this::add);
    backwards.forEach(other::add);
    assertThat(other.timeline()).isEqualTo(timeline());
    assertThat(other.room.stateDigest()).isEqualTo(room.stateDigest());
    checkAgainstRestart();
    other.checkAgainstRestart();
  }

  /** What was kept up to date, what was reported and what a restart finds must be the same. */
  void checkAgainstRestart() {
    History restarted =
        new History(conference.venue, store, Notary.PLAIN, new History.Observer() {});
    Room fresh = requireNonNull(restarted.room(roomId));
    assertThat(fresh.pageAfter(null, Integer.MAX_VALUE)).isEqualTo(timeline());
    assertThat(fresh.members()).isEqualTo(room.members());
    assertThat(fresh.joinedCount()).isEqualTo(room.joinedCount());
    assertThat(fresh.stateDigest()).isEqualTo(room.stateDigest());
    for (Entry each : timeline())
      assertThat(reported).containsEntry(each.placed().id(), each.verdict());
  }

  @Override
  public void changed(Change change) {
    changes.add(change);
    Verdict lastHeard = reported.put(change.placed().id(), change.now());
    assertThat(change.before()).isEqualTo(lastHeard).isNotEqualTo(change.now());
  }

  @Override
  public void reset(EventId id) {
    resets++;
    for (Entry each : timeline()) reported.replace(each.placed().id(), each.verdict());
  }

  Placed placed(Event event) {
    return requireNonNull(history.placed(event.id()));
  }

  Verdict verdict(Event event) {
    return history.verdict(placed(event));
  }

  Membership membership(Device device) {
    return room.membership(device.user());
  }

  List<Entry> timeline() {
    return room.pageAfter(null, Integer.MAX_VALUE);
  }

  /** The accepted messages, as they read now. */
  List<String> texts() {
    List<String> texts = new ArrayList<>();
    for (Entry entry : timeline()) {
      if (entry.placed().kind() != Kind.MESSAGE || !entry.verdict().isAccepted()) continue;
      Placed edit = entry.edit();
      if (entry.redaction() != null) texts.add("(redacted)");
      else if (edit != null) texts.add(((Body.Edit) edit.roomEvent().body()).text());
      else texts.add(((Body.Message) entry.placed().roomEvent().body()).text());
    }
    return texts;
  }
}
