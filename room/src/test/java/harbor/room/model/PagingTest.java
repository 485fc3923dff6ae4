package harbor.room.model;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;

/** A phone reads hostile histories backwards, a page at a time, from a node that has all. */
class PagingTest {
  @Provide
  Arbitrary<Long> seeds() {
    return Storyteller.seeds();
  }

  @Property(tries = 400, seed = "7")
  void everyWindowReadsAsOnTheFullNode(@ForAll("seeds") long seed) {
    Story story = Storyteller.mixed(seed);
    Dice dice = new Dice(~seed);
    Replica full = Replica.of(story);
    for (EventId room : roomsOf(story, full)) {
      Replica phone = new Replica(story.witness);
      PageQuery query = PageQuery.newest(room, 1 + dice.below(4));
      for (Page page; (page = full.history().page(overTheWire(query))) != null; ) {
        OrderKey start = overTheWire(page.end()).start();
        dice.shuffled(page.events()).forEach(phone::offer);
        phone.open(room);
        phone.history().moveWindow(room, start);
        settle(phone, dice);
        assertThat(view(phone, room, start))
            .as(() -> "from " + start + story.told(new Reference(story.events, story.witness)))
            .isEqualTo(view(full, room, start));
        query = new PageQuery.Before(room, start.id(), 1 + dice.below(4));
      }
      assertThat(phone.history().windows()).containsEntry(room, new OrderKey(0, room));
    }
  }

  /** It also hears what the full node keeps waiting, and places some of that. */
  @Property(tries = 400, seed = "8")
  void onceTheGapClosesTheViewIsTheFullNodesWhateverCameMeanwhile(@ForAll("seeds") long seed) {
    Story story = Storyteller.mixed(seed);
    Dice dice = new Dice(~seed);
    List<Event> late = dice.some(story.events.stream().filter(Event::isTalk).toList(), 15);
    List<Event> early = story.events.stream().filter(each -> !late.contains(each)).toList();
    Replica full = new Replica(story.witness);
    early.forEach(full::offer);
    List<EventId> rooms = roomsOf(story, full);
    Replica phone = new Replica(story.witness);
    for (Event event : dice.shuffled(early)) {
      phone.offer(event);
      if (!dice.percent(10)) continue;
      EventId room = dice.pick(rooms);
      phone.open(room);
      phone.history().moveWindow(room, dice.pick(List.copyOf(full.placed.values())).key());
      settle(phone, dice);
    }
    rooms.forEach(phone.history()::closeGap);
    settle(phone, dice);
    assertSameViews(phone, full, rooms, story);
    for (Event event : dice.shuffled(late)) {
      full.offer(event);
      phone.offer(event);
      assertSameViews(phone, full, rooms, story);
    }
  }

  private static void assertSameViews(
      Replica one, Replica other, List<EventId> rooms, Story story) {
    for (EventId room : rooms) {
      OrderKey start = new OrderKey(0, room);
      assertThat(view(one, room, start))
          .as(() -> story.told(new Reference(story.events, story.witness)))
          .isEqualTo(view(other, room, start));
    }
  }

  private static List<EventId> roomsOf(Story story, Replica node) {
    return story.ids(each -> each.kind() == Kind.CREATE && node.placed.containsKey(each.id()));
  }

  private static void settle(Replica phone, Dice dice) {
    History history = phone.history();
    history.settle();
    if (!dice.percent(30)) return;
    phone.restart();
    phone.history().restoreWindows(Map.copyOf(history.windows()), history.doubtsOfLinks());
  }

  private static List<String> view(Replica node, EventId id, OrderKey start) {
    Room room = requireNonNull(node.history().room(id));
    List<String> lines = new ArrayList<>(List.of(room.levels() + " " + room.joinRule()));
    room.settings().keySet().forEach(key -> lines.add(key + "=" + room.shownSetting(key)));
    for (Entry entry : room.acceptedPage(false, null, Integer.MAX_VALUE)) {
      Placed placed = entry.placed();
      if (!placed.kind().isTalk() || placed.key().compareTo(start) < 0) continue;
      lines.add(
          "%s edit %s redaction %s restored %s"
              .formatted(
                  placed.event(),
                  idOf(entry.edit()),
                  idOf(entry.redaction()),
                  node.history().isRestored(placed)));
    }
    return lines;
  }

  private static @Nullable EventId idOf(@Nullable Placed placed) {
    return placed == null ? null : placed.id();
  }

  private static PageQuery overTheWire(PageQuery query) {
    WireWriter out = new WireWriter();
    query.write(out);
    return PageQuery.read(new WireReader(out.toBytes()));
  }

  private static PageEnd overTheWire(PageEnd end) {
    WireWriter out = new WireWriter();
    end.write(out);
    assertThat(PageEnd.read(new WireReader(out.toBytes()))).isEqualTo(end);
    return end;
  }
}
