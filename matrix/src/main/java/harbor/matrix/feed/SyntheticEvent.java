package harbor.matrix.feed;

import harbor.matrix.view.ClientEvent;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;

/**
 * An event that is made up for a stock client's sync, to say in plain Matrix what the extensions
 * say. It is in no history, and no other node hears of it.
 */
public sealed interface SyntheticEvent {
  Placed about();

  /** A reaction: this own message is only on this device. */
  record Unsent(Placed about) implements SyntheticEvent {}

  /** The redaction of that reaction. */
  record Sent(Placed about) implements SyntheticEvent {}

  /** A redaction that says why. */
  record Withdrawn(Placed about, Verdict verdict) implements SyntheticEvent {}

  /** State that says nothing, in the slot of a withdrawn event that no other has replaced. */
  record Emptied(Placed about) implements SyntheticEvent {}

  /** No event, but another time for an edit: Matrix ranks a message's edits by their times. */
  record Retimed(Placed about, long millis) implements SyntheticEvent {}

  /** An ephemeral event that bundles a message's edit once more. */
  record CurrentText(ClientEvent message) implements SyntheticEvent {
    @Override
    public Placed about() {
      return message.placed();
    }
  }

  /** No event, but an empty limited timeline: read the history again, back from this one. */
  record Reread(Placed about) implements SyntheticEvent {}
}
