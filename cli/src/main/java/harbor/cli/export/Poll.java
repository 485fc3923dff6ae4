package harbor.cli.export;

import harbor.room.Entry;
import harbor.room.event.Body;
import org.jspecify.annotations.Nullable;

/** A message whose reactions are votes, by the rules of the app's {@code polls.ts}. */
record Poll(int choices) {
  private static final int CHOICES_MAX = 9;
  private static final String VARIATION_SELECTOR = "\ufe0f";
  private static final Poll NONE = new Poll(0);

  /** Any other message has no choices. */
  static Poll in(Entry entry) {
    return entry.placed().roomEvent().body() instanceof Body.Message message
            && message.options().attachment() == null
        ? of(message.text(), entry.edit() != null)
        : NONE;
  }

  static Poll of(String text, boolean isEdited) {
    if (isEdited || !text.startsWith("📊 ")) return NONE;
    String[] lines = text.split("\n", -1);
    int choices = lines.length - 1;
    for (int i = 1; i <= choices; i++) if (!lines[i].startsWith(voteFor(i) + " ")) return NONE;
    return choices >= 2 && choices <= CHOICES_MAX ? new Poll(choices) : NONE;
  }

  /** The usual spelling of the vote that a reaction stands for, or null if it is none. */
  @Nullable String voteIn(String reaction) {
    for (int i = 1; i <= choices; i++) {
      String vote = voteFor(i);
      if (reaction.equals(vote) || reaction.equals(vote.replace(VARIATION_SELECTOR, "")))
        return vote;
    }
    return null;
  }

  private static String voteFor(int choice) {
    return choice + VARIATION_SELECTOR + "\u20e3";
  }
}
