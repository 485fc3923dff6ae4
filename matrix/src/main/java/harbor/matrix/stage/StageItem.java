package harbor.matrix.stage;

import static java.util.Objects.requireNonNull;

import harbor.matrix.poll.Poll;
import harbor.matrix.poll.Tags;
import harbor.matrix.stage.Mark.Status;
import harbor.room.Entry;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A question or a poll as it stands. Immutable, so it can leave the node's thread. */
public sealed interface StageItem {
  OrderKey order();

  /** The chairs' last. */
  @Nullable Mark mark();

  /** By a chair, even if she has marked it otherwise since. */
  @Nullable OrderKey lastPutUp();

  Status status();

  default EventId id() {
    return order().id();
  }

  /**
   * @param words as it reads now
   * @param edit that gave it those
   * @param approvedWords those that its mark names; null if they are not held, or are deleted
   * @param votes by voter
   */
  record Question(
      OrderKey order,
      Tags tags,
      String words,
      @Nullable EventId edit,
      @Nullable Mark mark,
      @Nullable String approvedWords,
      @Nullable OrderKey lastPutUp,
      Map<UserId, List<Reaction>> votes)
      implements StageItem {
    static final String MARK = "❓";
    private static final String VOTE = "👍";

    /** One essay must not make the others too small to read. */
    private static final int LETTERS_MAX = 300;

    /** {@link Stage} settles which one is up. */
    @Override
    public Status status() {
      if (mark == null || (mark.status().isOnScreen() && approvedWords == null))
        return Status.WAITING;
      return mark.status() == Status.UP ? Status.APPROVED : mark.status();
    }

    private static Question of(Entry entry, Collection<Reaction> reactions, Chairs chairs) {
      Map<UserId, List<Reaction>> votes = new HashMap<>();
      OrderKey lastPutUp = null;
      Mark last = null;
      for (Reaction each : reactions) {
        if (each.key().startsWith(VOTE)) {
          votes.computeIfAbsent(each.sender(), same -> new ArrayList<>(1)).add(each);
          continue;
        }
        Mark mark = Mark.in(each);
        if (mark == null || !chairs.made(each.order(), each.sender())) continue;
        last = mark;
        if (mark.status() == Status.UP) lastPutUp = each.order();
      }
      Placed message = entry.placed();
      Placed edit = entry.edit();
      return new Question(
          message.key(),
          Tags.in(textOf(message)),
          wordsOf(edit == null ? message : edit),
          edit == null ? null : edit.id(),
          last,
          last == null ? null : wordsNamedBy(last, message, chairs),
          lastPutUp,
          votes);
    }

    private static @Nullable String wordsNamedBy(Mark mark, Placed message, Chairs chairs) {
      if (mark.nameDigest().isEmpty() && wasEdited(message, chairs)) return null;
      if (mark.edit() == null) return wordsOf(message);
      if (!chairs.room().editsOf(message.id()).contains(mark.edit())) return null;
      Placed edit = requireNonNull(chairs.history().placed(mark.edit()));
      return chairs.room().entry(edit).redaction() == null ? wordsOf(edit) : null;
    }

    private static String wordsOf(Placed wording) {
      String words = Tags.strip(textOf(wording)).replaceFirst("^" + MARK + "\ufe0f?", "");
      words = words.replaceAll("\\s+", " ").trim();
      return words.codePointCount(0, words.length()) <= LETTERS_MAX
          ? words
          : words.substring(0, words.offsetByCodePoints(0, LETTERS_MAX)) + "…";
    }
  }

  /**
   * @param lastPutUp a chair's own poll is put up by being asked
   */
  record TalliedPoll(
      OrderKey order, Poll poll, Tally tally, @Nullable Mark mark, @Nullable OrderKey lastPutUp)
      implements StageItem {
    @Override
    public Status status() {
      if (mark == null) return lastPutUp == null ? Status.WAITING : Status.APPROVED;
      return mark.status().isOnScreen() ? Status.APPROVED : Status.ASIDE;
    }

    private static TalliedPoll of(
        Entry entry, Poll poll, Collection<Reaction> reactions, Chairs chairs) {
      UserId author = entry.placed().roomEvent().sender();
      OrderKey lastPutUp = chairs.made(entry.placed().key(), author) ? entry.placed().key() : null;
      Mark last = null;
      for (Reaction each : reactions) {
        Mark mark = Mark.in(each);
        if (mark == null || !chairs.made(each.order(), each.sender())) continue;
        if (mark.status().isOnScreen() && wasEdited(entry.placed(), chairs)) continue;
        last = mark;
        if (mark.status().isOnScreen()) lastPutUp = each.order();
      }
      Tally tally = Tally.of(poll, reactions, chairs.closingsFor(author));
      return new TalliedPoll(entry.placed().key(), poll, tally, last, lastPutUp);
    }
  }

  /** The talk that a message is for, by its first wording. Null unless it is a question or poll. */
  static @Nullable String talkOf(Placed placed) {
    if (!(placed.roomEvent().body() instanceof Body.Message message)) return null;
    boolean isItem = message.text().startsWith(Question.MARK) || Poll.in(placed) != null;
    return isItem ? Tags.in(message.text()).talk() : null;
  }

  /** A message's text for people to read. */
  static String withoutTags(String text) {
    return text.startsWith(Question.MARK) || text.startsWith(Poll.MARK) ? Tags.strip(text) : text;
  }

  /**
   * Null if it is deleted, withdrawn or folded, or is a poll that was edited.
   *
   * @param reactions in the room's order
   */
  static @Nullable StageItem of(Entry entry, Collection<Reaction> reactions, Chairs chairs) {
    if (!entry.verdict().isAccepted() || entry.redaction() != null) return null;
    if (textOf(entry.placed()).startsWith(Question.MARK))
      return Question.of(entry, reactions, chairs);
    Poll poll = Poll.in(entry);
    return poll == null ? null : TalliedPoll.of(entry, poll, reactions, chairs);
  }

  /** Then a mark that names no wording may be for other words, even if the edit is deleted. */
  private static boolean wasEdited(Placed message, Chairs chairs) {
    return !chairs.room().editsOf(message.id()).isEmpty();
  }

  private static String textOf(Placed wording) {
    Body body = wording.roomEvent().body();
    if (body instanceof Body.Message message) return message.text();
    return body instanceof Body.Edit edit ? edit.text() : "";
  }
}
