package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.cli.venue.plan.Talk;
import harbor.matrix.http.Json;
import harbor.matrix.view.Schedule;
import harbor.room.event.EventId;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Gives each talk the key that it had in the last programme, which its stars, its questions and its
 * speaker name. A schedule's id alone is not enough: pretalx numbers a session's slots by their
 * order, so a slot that is added or dropped renames the others.
 */
final class TalkKeys {
  /** In a talk's JSON: the key that its present id would give, if that is not its key. */
  static final String SOURCE = "source";

  private record Slot(
      String source, String title, String people, String hall, OffsetDateTime start) {
    static Slot of(Talk talk) {
      return new Slot(keyOf(talk.id()), talk.title(), talk.people(), talk.hall(), talk.start());
    }

    static Slot of(String key, String text) {
      JsonNode json = Json.parse(text.getBytes(UTF_8)).copy();
      return new Slot(
          json.path(SOURCE).asText(key),
          json.path("title").asText(),
          json.path("people").asText(),
          json.path("hall").asText(),
          OffsetDateTime.parse(json.path("start").asText()));
    }

    List<Object> billing() {
      return List.of(title, people);
    }

    List<Object> at(Object what) {
      return List.of(what, hall, start.toInstant());
    }
  }

  private final Schedule earlier;
  private final Map<String, Slot> unclaimed = new TreeMap<>();
  private final Map<Talk, Slot> unmatched = new LinkedHashMap<>();
  private final Map<Talk, String> keys = new HashMap<>();

  TalkKeys(Schedule earlier, Collection<Talk> talks) {
    this.earlier = earlier;
    earlier.talks().forEach((key, text) -> unclaimed.put(key, Slot.of(key, text)));
    Map<List<Object>, Long> before = countByBilling(unclaimed.values());
    earlier.cancelled().forEach((key, text) -> unclaimed.put(key, Slot.of(key, text)));
    for (Talk each : talks) unmatched.put(each, Slot.of(each));
    Map<List<Object>, Long> now = countByBilling(unmatched.values());
    Predicate<Slot> isRebilled = slot -> !before.containsKey(slot.billing());
    Set<Slot> renumbered =
        talks.stream().filter(Talk::isOneOfSeveral).map(Slot::of).collect(Collectors.toSet());

    match(slot -> !renumbered.contains(slot), Slot::source);
    match(slot -> true, slot -> slot.at(slot.billing()));
    match(isRebilled, slot -> slot.at(slot.title()));
    match(isRebilled.and(renumbered::contains), slot -> slot.at(slot.people()));
    match(
        isRebilled.or(slot -> Objects.equals(before.get(slot.billing()), now.get(slot.billing()))),
        Slot::source);
    match(slot -> true, Slot::billing);
    match(slot -> true, Slot::source);
    Set<String> taken = new HashSet<>(keys.values());
    taken.addAll(unclaimed.keySet());
    for (Talk talk : unmatched.keySet()) {
      String key = keyOf(talk.id());
      while (!taken.add(key)) key = keyOf(key);
      keys.put(talk, key);
    }
  }

  /** The key of a talk that is new. */
  static String keyOf(String id) {
    return Schedule.TALK + EventId.hashOf(id.getBytes(UTF_8)).toString().substring(0, 12);
  }

  String of(Talk talk) {
    return requireNonNull(keys.get(talk));
  }

  /** The keys of the earlier talks that had these ids, and that no talk has taken. */
  Set<String> leftWith(Collection<String> ids) {
    Set<String> sources = ids.stream().map(TalkKeys::keyOf).collect(Collectors.toSet());
    return unclaimed.entrySet().stream()
        .filter(each -> sources.contains(each.getValue().source()))
        .map(Map.Entry::getKey)
        .filter(key -> earlier.talks().containsKey(key))
        .collect(Collectors.toSet());
  }

  /** Each takes the nearest in time of those that share its trait, and a cancelled one last. */
  private void match(Predicate<Slot> isDue, Function<Slot, Object> trait) {
    Map<Object, List<Map.Entry<String, Slot>>> alike =
        new TreeMap<>(unclaimed)
            .entrySet().stream().collect(groupingBy(each -> trait.apply(each.getValue())));
    for (Map.Entry<Talk, Slot> each : new ArrayList<>(unmatched.entrySet())) {
      Slot slot = each.getValue();
      if (!isDue.test(slot)) continue;
      alike.getOrDefault(trait.apply(slot), List.of()).stream()
          .filter(old -> unclaimed.containsKey(old.getKey()))
          .min(
              comparing(
                      (Map.Entry<String, Slot> old) ->
                          earlier.cancelled().containsKey(old.getKey()))
                  .thenComparing(
                      old -> Duration.between(old.getValue().start(), slot.start()).abs()))
          .ifPresent(old -> assign(each.getKey(), old.getKey()));
    }
  }

  private void assign(Talk talk, String key) {
    keys.put(talk, key);
    unmatched.remove(talk);
    unclaimed.remove(key);
  }

  private static Map<List<Object>, Long> countByBilling(Collection<Slot> slots) {
    return slots.stream().collect(groupingBy(Slot::billing, Collectors.counting()));
  }
}
