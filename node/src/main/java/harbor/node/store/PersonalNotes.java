package harbor.node.store;

import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;

/** The notes that hold one person's data, all of which go when she is erased. */
public final class PersonalNotes {
  /** The rooms that she follows. */
  public static final Note<List<EventId>> FOLLOWS = new Note<>("follows.", Codec.IDS);

  /** Her browsers' subscriptions to web push, as JSON by the tags of her devices. */
  public static final Note<String> PUSH = new Note<>("push ", Codec.TEXT);

  private PersonalNotes() {}

  /** Those of hers that the store has. */
  public static List<Note<?>> of(UserId user, Note.Source store) {
    List<Note<?>> notes = new ArrayList<>(AccountNotes.allOf(user, store));
    notes.addAll(List.of(FOLLOWS.of(user), PUSH.of(user)));
    notes.removeIf(each -> !each.isIn(store));
    return notes;
  }
}
