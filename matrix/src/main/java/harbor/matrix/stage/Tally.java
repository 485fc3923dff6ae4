package harbor.matrix.stage;

import harbor.matrix.poll.Poll;
import harbor.room.Entry;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A poll's result: each person's last ballot that is ordered before the first closing. The app has
 * the same rule in {@code polls.ts}, and both pass docs/poll-vectors.json.
 *
 * @param ballots none is blank
 */
public record Tally(
    List<Integer> counts, Map<UserId, List<Integer>> ballots, @Nullable Reaction closing) {
  /** How the result compares with the counts that its closing names. */
  public enum Drift {
    NONE,
    /** Ballots have come that whoever closed it had not seen. */
    LATE,
    /** Some that she had counted have not come yet, or count no more. */
    MISSING
  }

  /**
   * @param reactions in the room's order
   */
  public static Tally of(Poll poll, Iterable<Reaction> reactions, Predicate<Reaction> mayClose) {
    Map<UserId, List<Integer>> ballots = new HashMap<>();
    Reaction closing = null;
    for (Reaction each : reactions) {
      List<Integer> chosen = poll.choicesIn(each.key());
      if (chosen == null && Poll.isClosing(each.key()) && mayClose.test(each)) {
        closing = each;
        break;
      }
      if (chosen != null && chosen.isEmpty()) ballots.remove(each.sender());
      else if (chosen != null) ballots.put(each.sender(), chosen);
    }
    List<Integer> counts = new ArrayList<>(Collections.nCopies(poll.choices().size(), 0));
    for (List<Integer> chosen : ballots.values())
      for (int choice : chosen) counts.set(choice, counts.get(choice) + 1);
    return new Tally(counts, ballots, closing);
  }

  /**
   * Reads all of a poll's reactions from the store.
   *
   * @param opened decrypts one of a sealed room
   */
  public static Tally of(Poll poll, Placed message, Chairs chairs, UnaryOperator<Entry> opened) {
    List<Reaction> reactions = new ArrayList<>();
    for (Placed each : chairs.history().related(Relation.REACTION, message.id())) {
      if (!each.room().equals(message.room())) continue;
      Reaction reaction = Reaction.in(opened.apply(chairs.room().entry(each)));
      if (reaction != null) reactions.add(reaction);
    }
    return of(poll, reactions, chairs.closingsFor(message.roomEvent().sender()));
  }

  /** The reaction that closes the poll with this result. */
  public String closingKey() {
    return Poll.CLOSING
        + " "
        + counts.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  public Drift drift() {
    if (closing == null || closing.key().equals(Poll.CLOSING) || closing.key().equals(closingKey()))
      return Drift.NONE;
    int more = 0;
    for (int count : counts) more += count;
    for (String count : closing.key().substring(Poll.CLOSING.length() + 1).split(",", -1))
      more -= Integer.parseInt(count);
    return more < 0 ? Drift.MISSING : Drift.LATE;
  }
}
