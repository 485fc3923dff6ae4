package harbor.cli.export;

import harbor.matrix.poll.Poll;
import harbor.matrix.stage.Chairs;
import harbor.matrix.stage.Mark;
import harbor.matrix.stage.Reaction;
import harbor.matrix.stage.StageItem;
import harbor.matrix.stage.Tally;
import harbor.matrix.view.Ids;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.UserId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a room's members see of it. So what was deleted or withdrawn keeps its place, but no text.
 */
final class Transcript {
  private static final int PAGE = 1_000;

  private final History history;
  private final EventStore store;
  private final Room room;
  private final Map<UserId, String> names = new HashMap<>();

  Transcript(History history, EventStore store, Room room) {
    this.history = history;
    this.store = store;
    this.room = room;
  }

  List<Item> items() {
    List<Item> items = new ArrayList<>();
    List<Entry> page = room.pageAfter(null, PAGE);
    while (!page.isEmpty()) {
      for (Entry entry : page) {
        Body body = entry.placed().roomEvent().body();
        String words =
            entry.verdict().isAccepted() ? inWords(body, entry.redaction() != null) : null;
        if (body instanceof Body.Message message) items.add(message(entry, message));
        else if (words != null) items.add(item(entry, words, null));
      }
      page = room.pageAfter(page.get(page.size() - 1).placed().key(), PAGE);
    }
    return items;
  }

  private Item message(Entry entry, Body.Message first) {
    if (!entry.isShown()) return item(entry, null, Ids.word(entry.verdict()));
    if (entry.redaction() != null) return item(entry, null, Item.DELETED);
    Placed edit = entry.edit();
    String text = edit == null ? first.text() : ((Body.Edit) edit.roomEvent().body()).text();
    return item(entry, StageItem.withoutTags(text), null);
  }

  private @Nullable String inWords(Body body, boolean isDeleted) {
    if (body instanceof Body.Setting setting) {
      boolean isShown = List.of(Body.Setting.NAME, Body.Setting.TOPIC).contains(setting.key());
      if (!isShown) return null;
      return "set the " + setting.key() + (isDeleted ? " (deleted)" : " to: " + setting.value());
    }
    if (!(body instanceof Body.SetMembership change)) return null;
    String whom = nameOf(change.subject()) + " (" + change.subject() + ")";
    return switch (change.kind()) {
      case BAN -> "banned " + whom;
      case KICK -> "kicked " + whom;
      case UNBAN -> "unbanned " + whom;
      default -> null;
    };
  }

  private Item item(Entry entry, @Nullable String text, @Nullable String removed) {
    Placed placed = entry.placed();
    RoomEvent event = placed.roomEvent();
    Tally tally = text == null ? null : tallyOf(entry);
    return new Item(
        placed.id(),
        placed.kind(),
        Instant.ofEpochMilli(event.clock()),
        event.sender(),
        nameOf(event.sender()),
        text,
        placed.target(),
        text != null && entry.edit() != null,
        removed,
        text != null && entry.isUnwitnessed(),
        text == null ? Map.of() : reactionsTo(entry, tally),
        tally == null || tally.closing() == null ? null : tally.drift(),
        text != null && event.body() instanceof Body.Message message
            ? message.options().attachment()
            : null);
  }

  private @Nullable Tally tallyOf(Entry message) {
    Poll poll = Poll.in(message);
    if (poll == null) return null;
    return Tally.of(
        poll, message.placed(), new Chairs(history, room, poll.tags().talk()), it -> it);
  }

  /** A poll's ballots are given as its result, and its closing not at all. */
  private Map<String, Integer> reactionsTo(Entry message, @Nullable Tally tally) {
    Poll poll = Poll.in(message);
    Map<String, Set<UserId>> people = new HashMap<>();
    for (Placed each : Pages.related(store, Relation.REACTION, message.placed().id())) {
      Reaction reaction = each.room().equals(room.id()) ? Reaction.in(room.entry(each)) : null;
      if (reaction == null) continue;
      String key = reaction.key();
      if (poll != null && (poll.choicesIn(key) != null || Poll.isClosing(key))) continue;
      people.computeIfAbsent(Mark.shortened(key), same -> new HashSet<>()).add(reaction.sender());
    }
    Map<String, Integer> counts = new TreeMap<>();
    people.forEach((key, users) -> counts.put(key, users.size()));
    List<Integer> result = tally == null ? List.of() : tally.counts();
    for (int choice = 0; choice < result.size(); choice++)
      if (result.get(choice) > 0) counts.put(Poll.keycapOf(choice), result.get(choice));
    return counts;
  }

  private String nameOf(UserId user) {
    return names.computeIfAbsent(
        user, key -> Objects.requireNonNullElse(history.displayName(key), ""));
  }
}
