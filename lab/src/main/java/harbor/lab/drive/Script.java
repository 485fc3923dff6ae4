package harbor.lab.drive;

import harbor.lab.record.Line;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.lab.setup.Setup;
import harbor.room.event.EventId;
import harbor.room.wire.Sha256;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Translates between what nodes show and the names that a scenario and its record use. */
final class Script {
  /** Numbered from zero, so that what a node shows fits in a bit set. */
  static final class Message {
    final int number;
    final String id;

    /** Null if no step sends it. */
    final Deed.@Nullable Send send;

    /** Known once anyone has shown it. */
    @Nullable EventId event;

    private Message(int number, String id, Deed.@Nullable Send send) {
      this.number = number;
      this.id = id;
      this.send = send;
    }
  }

  private final Setup setup;
  private final Map<String, Message> byText = new HashMap<>();
  private final Map<String, Message> byId = new HashMap<>();
  private final Map<EventId, String> roomNames = new HashMap<>();
  private final Map<EventId, List<Line.Sent>> setUpIn = new HashMap<>();

  Script(Scenario scenario, Setup setup) {
    this.setup = setup;
    scenario.rooms().forEach(room -> roomNames.put(setup.room(room.id()), room.id()));
    Map<String, EventId> rooms = new HashMap<>();
    for (Step.Chat step : scenario.steps(Step.Chat.class)) {
      if (!(step.deed() instanceof Deed.Send send)) continue;
      Message message = new Message(byText.size(), send.id(), send);
      byText.put(send.text(), message);
      byId.put(send.id(), message);
      rooms.put(send.id(), setup.room(step.room()));
    }
    for (Line.Sent sent : setup.sent()) {
      withId(sent.id()).event = setup.eventOf(sent);
      EventId room = Objects.requireNonNull(rooms.get(sent.id()));
      setUpIn.computeIfAbsent(room, unused -> new ArrayList<>()).add(sent);
    }
  }

  /** A message that no step sends is named by its text, so that the record does not hide it. */
  Message withText(String text) {
    return byText.computeIfAbsent(text, unused -> new Message(byText.size(), text, null));
  }

  Message withId(String id) {
    return Objects.requireNonNull(byId.get(id), id);
  }

  /** The messages that the set-up has left in a node's timelines. */
  BitSet heldAtFirst(NodeSpec node) {
    BitSet held = new BitSet();
    for (EventId room : setup.roomsOf(node.id())) {
      for (Line.Sent sent : setUpIn.getOrDefault(room, List.of())) {
        if (sent.t() < node.holdsUntil()) held.set(withId(sent.id()).number);
      }
    }
    return held;
  }

  String nameOf(EventId room) {
    return Objects.requireNonNull(roomNames.get(room));
  }

  Line.View view(double seconds, String node, RoomSight sight) {
    List<String> ids = new ArrayList<>();
    StringBuilder texts = new StringBuilder();
    for (String text : sight.texts()) {
      Message message = withText(text);
      ids.add(message.id);
      if (message.send != null) texts.append(text).append('\n');
    }
    return new Line.View(
        seconds,
        node,
        nameOf(sight.room()),
        ids,
        HexFormat.of().formatHex(Sha256.of(texts.toString().getBytes(StandardCharsets.UTF_8))),
        sight.joined(),
        sight.banned().stream().map(setup.cast()::nodeOf).toList(),
        sight.topic(),
        sight.state());
  }
}
