package harbor.lab.setup;

import harbor.lab.json.BadFile;
import harbor.lab.record.Line;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.RoomSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.node.delivery.HeldAtHome;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.seal.Sealing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * All that happened before a scenario's clock reads zero: enrolments, rooms, joins, and the chat
 * steps with a negative time. It is made once, into one store, and each node that is on at zero
 * starts on a copy of that store.
 */
public final class Setup {
  /** The Unix time at which a scenario's clock reads zero. */
  private final long zeroMillis;

  private final Cast cast;
  private final History history;
  private final Map<String, Long> skewMillis = new HashMap<>();
  private final Map<String, EventId> rooms = new LinkedHashMap<>();
  private final Map<String, Set<EventId>> roomsByNode = new HashMap<>();
  private final Map<String, RoomSpec> specs = new HashMap<>();
  private final Map<String, Set<EventId>> followedByNode = new HashMap<>();
  private final Map<String, EventId> messages = new HashMap<>();
  private final List<Event> events = new ArrayList<>();
  private final List<Line.Sent> sent = new ArrayList<>();

  /** How many events there were before the first step at each time. */
  private final NavigableMap<Double, Integer> eventsBefore = new TreeMap<>();

  /**
   * Fills the store, and commits it.
   *
   * @throws BadFile if the rules of a room do not allow one of the steps
   */
  public Setup(Scenario scenario, long zeroMillis, Store store, Notary notary) {
    this.zeroMillis = zeroMillis;
    cast = new Cast(scenario.nodes(), new Random(scenario.seed()));
    history = new History(cast.venue(), store.events(), notary, new History.Observer() {});
    for (NodeSpec node : scenario.nodes()) {
      skewMillis.put(node.id(), Math.round(node.clockSkewSeconds() * 1000));
      if (!node.fresh()) keep(cast.device(node.id()).enrolment());
    }
    List<Step.Chat> steps =
        scenario.steps(Step.Chat.class).stream().filter(step -> step.at() < 0).toList();
    // An hour before anyone talks, and a second apart: two rooms must not be the same event.
    double founded = (steps.isEmpty() ? 0 : steps.get(0).at()) - 3_600 - scenario.rooms().size();
    for (RoomSpec room : scenario.rooms()) found(room, scenario, founded++);
    eventsBefore.put(Double.NEGATIVE_INFINITY, 0);
    steps.forEach(this::perform);
    eventsBefore.put(0.0, events.size());
    HeldAtHome.noteAllOf(store);
    store.commit();
  }

  public Cast cast() {
    return cast;
  }

  public EventId room(String name) {
    return Objects.requireNonNull(rooms.get(name), name);
  }

  /** The rooms that a node's user has had to do with. */
  public Set<EventId> roomsOf(String node) {
    return new LinkedHashSet<>(roomsByNode.getOrDefault(node, Set.of()));
  }

  /** Those of them that it follows. No event says so, so each node is told when it starts. */
  public Set<EventId> followedBy(String node) {
    return new LinkedHashSet<>(followedByNode.getOrDefault(node, Set.of()));
  }

  /** Whether the step is a reader's join, which means to follow. */
  public boolean follows(Step.Chat step) {
    return step.deed() instanceof Deed.Join
        && Objects.requireNonNull(specs.get(step.room())).isReader(step.node());
  }

  /** The set-up's messages, in order. */
  public List<Line.Sent> sent() {
    return List.copyOf(sent);
  }

  /** All its events, in the order that they were made. */
  public List<Event> events() {
    return List.copyOf(events);
  }

  public int eventCount() {
    return events.size();
  }

  /**
   * Adds to a store what the set-up did from one time to before another, and commits it. The rooms
   * and their first members come before any finite time.
   */
  public void replay(double fromSeconds, double toSeconds, Store store) {
    History copy =
        new History(cast.venue(), store.events(), new CredulousNotary(), new History.Observer() {});
    events.subList(countBefore(fromSeconds), countBefore(toSeconds)).forEach(copy::add);
    store.commit();
  }

  private int countBefore(double seconds) {
    return eventsBefore.ceilingEntry(seconds).getValue();
  }

  public EventId eventOf(Line.Sent message) {
    return Objects.requireNonNull(messages.get(message.id()));
  }

  /** What a node's own clock reads when the scenario's reads zero. */
  public long wallAtZeroMillis(String node) {
    return zeroMillis + Objects.requireNonNull(skewMillis.get(node), node);
  }

  /** The Unix time at which the scenario's clock reads zero. */
  public long zeroMillis() {
    return zeroMillis;
  }

  /** What the scenario's clock reads at a Unix time. */
  public double secondsAt(long unixMillis) {
    return (unixMillis - zeroMillis) / 1000.0;
  }

  private void found(RoomSpec room, Scenario scenario, double at) {
    PowerLevels levels = PowerLevels.USUAL;

    if (room.followed()) levels = levels.requiring(Right.POST, RoomSpec.MODERATOR_LEVEL);
    for (String moderator : room.moderators()) {
      if (moderator.equals(room.creator())) continue;
      levels = levels.with(cast.user(moderator), RoomSpec.MODERATOR_LEVEL);
    }
    Action create =
        new Action.Create(room.sealed() ? JoinRule.INVITE : JoinRule.PUBLIC, levels, room.sealed());
    EventId id = add(room.creator(), EventId.VENUE, create, at).id();
    rooms.put(room.id(), id);
    specs.put(room.id(), room);
    if (room.sealed()) inviteAll(room, scenario, at);
    for (String member : room.founders()) {
      if (room.isReader(member)) follow(member, id);
      else if (!member.equals(room.creator())) add(member, id, new Action.Join(), at + 1);
      involve(member, id);
    }
  }

  private void inviteAll(RoomSpec room, Scenario scenario, double at) {
    Set<String> guests = room.founders();
    for (Step.Chat step : scenario.steps(Step.Chat.class))
      if (step.room().equals(room.id())) guests.add(step.node());
    guests.remove(room.creator());
    for (String guest : guests) {
      keep(cast.device(guest).enrolment());
      add(room.creator(), room(room.id()), new Action.Invite(cast.user(guest)), at);
    }
  }

  private void perform(Step.Chat step) {
    eventsBefore.putIfAbsent(step.at(), events.size());
    EventId room = room(step.room());
    boolean hasSignedNothing =
        Objects.requireNonNull(history.room(room)).member(cast.user(step.node())) == null;
    if (follows(step)) follow(step.node(), room);
    if (hasSignedNothing && follows(step)) return;
    if (hasSignedNothing && followedBy(step.node()).contains(room))
      add(step.node(), room, new Action.Join(), step.at());
    EventId replyTo = step.deed() instanceof Deed.Send send ? messages.get(send.replyTo()) : null;
    Action action =
        cast.action(
            step.deed(), replyTo, () -> Objects.requireNonNull(history.room(room)).levels());
    RoomEvent event = add(step.node(), room, action, step.at());
    involve(step.node(), room);
    if (step.deed() instanceof Deed.Send send) {
      messages.put(send.id(), event.id());
      String answered = replyTo == null ? null : send.replyTo();
      sent.add(
          new Line.Sent(
              step.at(),
              step.node(),
              send.id(),
              event.bytes().length,
              secondsAt(event.clock()),
              answered));
    }
  }

  private void keep(Event event) {
    if (history.add(event) == Admission.STORED) events.add(event);
  }

  private void follow(String node, EventId room) {
    followedByNode.computeIfAbsent(node, unused -> new LinkedHashSet<>()).add(room);
    involve(node, room);
  }

  private void involve(String node, EventId room) {
    roomsByNode.computeIfAbsent(node, unused -> new LinkedHashSet<>()).add(room);
  }

  private RoomEvent add(String node, EventId room, Action action, double at) {
    Device device = cast.device(node);
    keep(device.enrolment());
    try {
      long nowMillis = wallAtZeroMillis(node) + Math.round(at * 1000);
      Action sealed =
          Sealing.of(history)
              .sealer
              .seal(device, room, action, nowMillis, share -> add(node, room, share, at));
      RoomEvent event = history.compose(device, room, sealed, nowMillis);
      keep(event);
      return event;
    } catch (Refused e) {
      throw new BadFile("the set-up step of " + node + " at " + at + " s: " + e.getMessage());
    }
  }
}
