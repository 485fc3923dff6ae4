package harbor.matrix.view;

import static java.util.Objects.requireNonNull;

import harbor.node.store.OwnEvent;
import harbor.room.Entry;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that a client is told of one event. Immutable, so it can leave the node's thread.
 *
 * @param slot null unless it is state
 * @param subject set if it fills a member's slot
 * @param own set if it was made on this node, by the reader
 * @param answered for a reply, the verdict on what it answers
 */
public record ClientEvent(
    Entry entry,
    UserId creator,
    @Nullable StateKey slot,
    @Nullable Subject subject,
    @Nullable OwnEvent own,
    @Nullable Verdict answered) {
  static final int ENVELOPE_BYTES = 400;

  public record Subject(Membership membership, @Nullable String displayName) {}

  /** Those who sent the lines, and those whom they are about. */
  public static Set<UserId> peopleIn(List<ClientEvent> lines) {
    Set<UserId> people = new LinkedHashSet<>();
    for (ClientEvent line : lines) {
      people.add(line.placed().roomEvent().sender());
      if (line.subject() != null) people.add(requireNonNull(line.placed().subject()));
    }
    return people;
  }

  public Placed placed() {
    return entry.placed();
  }

  public EventId id() {
    return placed().id();
  }

  /** Roughly its size as JSON. */
  public int weightBytes() {
    return weightBytes(entry);
  }

  static int weightBytes(Entry entry) {
    Placed edit = entry.edit();
    int editBytes = edit == null ? 0 : ENVELOPE_BYTES + 2 * edit.event().bytes().length;
    return ENVELOPE_BYTES + entry.placed().event().bytes().length + editBytes;
  }
}
