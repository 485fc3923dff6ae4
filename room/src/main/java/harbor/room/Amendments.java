package harbor.room;

import static java.util.Objects.requireNonNull;

import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.EventStore;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the edit and the redaction that decide how an event of one room reads. */
final class Amendments {
  /** An event with more than this many, accepted or not, has the outcome remembered. */
  private static final int FEW = 16;

  /**
   * Of the accepted edits, all with their clocks, and the last that is not redacted. An unwitnessed
   * message goes by its unwitnessed edits too. And the first redaction that counts.
   */
  private record Outcome(
      List<EventId> edits,
      List<Long> clocks,
      @Nullable EventId edit,
      @Nullable EventId editIfUnwitnessed,
      @Nullable EventId redaction,
      boolean hasRedactionOfVersion2) {}

  private final EventStore store;
  private final EventId room;
  private final Function<Placed, Verdict> verdicts;
  private final Map<EventId, Outcome> remembered = new HashMap<>();

  Amendments(EventStore store, EventId room, Function<Placed, Verdict> verdicts) {
    this.store = store;
    this.room = room;
    this.verdicts = verdicts;
  }

  Entry entry(Placed placed) {
    Verdict verdict = verdicts.apply(placed);
    if (!placed.isRedactable()) return new Entry(placed, verdict, null, null);
    Outcome outcome = outcomeOf(placed.id());
    EventId redaction = outcome.redaction();
    if (redaction == null && placed.kind() == Kind.EDIT) {
      redaction = outcomeOf(requireNonNull(placed.target())).redaction();
    }
    EventId edit = verdict == Verdict.UNWITNESSED ? outcome.editIfUnwitnessed() : outcome.edit();
    if (redaction != null) return new Entry(placed, verdict, null, load(redaction));
    EventId latest = outcome.editIfUnwitnessed();
    boolean isFolded = verdict.isAccepted() && !Objects.equals(latest, edit);
    return new Entry(placed, verdict, load(edit), null, isFolded ? load(latest) : null);
  }

  /** No state depends on talk, so a redaction that is talk only hides a setting's line. */
  boolean isAnnulled(Placed setting) {
    return setting.isRedactable() && outcomeOf(setting.id()).hasRedactionOfVersion2();
  }

  List<EventId> editsOf(EventId message) {
    return outcomeOf(message).edits();
  }

  long rankedClockOf(Placed edit) {
    Outcome outcome = outcomeOf(requireNonNull(edit.target()));
    List<Long> clocks = outcome.clocks();
    int place = outcome.edits().indexOf(edit.id());
    long clock = edit.event().clock();
    if (place < 0) return clock;
    if (edit.id().equals(outcome.edit())) {
      for (int i = 0; i < place; i++) clock = Math.max(clock, clocks.get(i) + 1);
    } else {
      // Any of these may come to decide, when later ones are redacted.
      for (int i = place + 1; i < clocks.size(); i++)
        clock = Math.min(clock, Math.max(0, clocks.get(i) - (i - place)));
    }
    return clock;
  }

  private Outcome outcomeOf(EventId target) {
    Outcome known = remembered.get(target);
    if (known != null) return known;
    List<EventId> edits = new ArrayList<>();
    List<Long> clocks = new ArrayList<>();
    List<EventId> editsIfUnwitnessed = new ArrayList<>();
    EventId redaction = null;
    boolean hasOld = false;
    int count = 0;
    for (Placed each : Pages.related(store, Relation.AMENDMENT, target)) {
      count++;
      // One from another room is never accepted, and this room could not judge it.
      if (!each.room().equals(room)) continue;
      Verdict verdict = verdicts.apply(each);
      if (!verdict.amends()) continue;
      if (each.kind() == Kind.EDIT) editsIfUnwitnessed.add(each.id());
      if (each.kind() == Kind.EDIT && verdict.isAccepted()) {
        edits.add(each.id());
        clocks.add(each.event().clock());
      }
      if (each.kind() == Kind.REDACTION && redaction == null) redaction = each.id();
      hasOld |= each.kind() == Kind.REDACTION && !each.event().isTalk();
    }
    EventId edit = lastStanding(edits);
    EventId ifUnwitnessed =
        editsIfUnwitnessed.size() == edits.size() ? edit : lastStanding(editsIfUnwitnessed);
    Outcome outcome =
        new Outcome(List.copyOf(edits), clocks, edit, ifUnwitnessed, redaction, hasOld);
    if (count > FEW) remembered.put(target, outcome);
    return outcome;
  }

  private @Nullable EventId lastStanding(List<EventId> edits) {
    for (int i = edits.size() - 1; i >= 0; i--)
      if (outcomeOf(edits.get(i)).redaction() == null) return edits.get(i);
    return null;
  }

  /** Must hear of every change in the room, or else be told to {@link #forget}. */
  void note(Change change) {
    Placed placed = change.placed();
    if (remembered.isEmpty() || !placed.kind().amends()) return;
    if (!change.shows() && !change.withdraws() && !change.foldsOrUnfolds()) return;
    remembered.remove(placed.target());
    // A redaction of an edit changes how the edited message reads.
    Placed target = load(placed.target());
    if (target != null && target.kind() == Kind.EDIT) remembered.remove(target.target());
  }

  void forget() {
    remembered.clear();
  }

  private @Nullable Placed load(@Nullable EventId id) {
    return id == null ? null : store.placed(id);
  }
}
