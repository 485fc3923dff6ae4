package harbor.matrix.view;

import static java.util.Objects.requireNonNull;

import harbor.matrix.poll.Poll;
import harbor.node.store.OwnEvent;
import harbor.room.Entry;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.MessageOptions;
import harbor.room.event.PowerLevels;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that a client is told of one event. Immutable, so it can leave the node's thread.
 *
 * @param slot null unless it is state
 * @param subject set if it fills a member's slot
 * @param levels set if it fills the slot of the power levels
 * @param own set if it was made on this node, by the reader
 * @param answered for a reply, the verdict on what it answers
 * @param previous for state, the event that it replaced
 * @param thread set if it is the root of a thread
 * @param editMillis the {@linkplain harbor.room.Room#rankedClockOf ranked clock} of its edit, or 0
 * @param hidesRedactionReason it was redacted after the reader lost the right to read on
 * @param isRestored a cut withdrew it, and it counts because a {@code KEEP} lists it, or that was
 *     lifted
 * @param poll the one that it is, or may be a ballot or a closing of
 * @param terms set for the levels in force, and for a speaker's present setting
 */
public record ClientEvent(
    Entry entry,
    UserId creator,
    @Nullable StateKey slot,
    @Nullable Subject subject,
    @Nullable Levels levels,
    @Nullable OwnEvent own,
    @Nullable Verdict answered,
    @Nullable ClientEvent previous,
    MessageOptions.Type messageType,
    @Nullable ThreadSummary thread,
    long editMillis,
    boolean hidesRedactionReason,
    boolean isRestored,
    @Nullable Poll poll,
    @Nullable Terms terms) {
  static final int ENVELOPE_BYTES = 400;

  /** A folded text comes once more as HTML, in which it can be five times as long. */
  private static final int SPOILER_GROWTH = 6;

  /**
   * @param direct it is an invitation to a direct chat
   */
  public record Subject(Membership membership, @Nullable Person person, boolean direct) {}

  /**
   * @param organisers the members who have every right by their badges, and are not in the table
   * @param former see {@link FormerModerators}
   */
  public record Levels(PowerLevels table, List<UserId> organisers, Map<UserId, OrderKey> former) {}

  public record ThreadSummary(ClientEvent latest, int count, boolean readerParticipated) {}

  /** Those who sent the lines, and those whom they are about. */
  public static Set<UserId> peopleIn(List<ClientEvent> lines) {
    Set<UserId> people = new LinkedHashSet<>();
    for (ClientEvent line : lines) {
      people.add(line.placed().roomEvent().sender());
      if (line.subject() != null) people.add(requireNonNull(line.placed().subject()));
    }
    return people;
  }

  /** As its sender is told of it. */
  public ClientEvent withOwn(@Nullable OwnEvent own) {
    return new ClientEvent(
        entry,
        creator,
        slot,
        subject,
        levels,
        own,
        answered,
        previous,
        messageType,
        thread,
        editMillis,
        hidesRedactionReason,
        isRestored,
        poll,
        terms);
  }

  public Placed placed() {
    return entry.placed();
  }

  /** Whether clients are given only a marker in its place. A deletion needs no witness. */
  public boolean isWithdrawn() {
    return !entry.isShown() && !(placed().kind() == Kind.REDACTION && entry.verdict().amends());
  }

  /** Whether it is a post of a sealed room, which may read differently for each reader. */
  public boolean isSealed() {
    return placed().roomEvent().legibility() != null;
  }

  public EventId id() {
    return placed().id();
  }

  public String matrixId() {
    // A creation is up to five Matrix events, and clients tell events apart by id.
    boolean implied = placed().kind() == Kind.CREATE && !type().equals(StateKey.CREATE);
    return Ids.event(id()) + (implied ? "." + type() : "") + (isFollowing() ? "." + sender() : "");
  }

  /** Whether it stands for the join that a follower has not signed. The creation implies it. */
  public boolean isFollowing() {
    return placed().kind() == Kind.CREATE
        && subject != null
        && !StateKey.member(creator).equals(slot);
  }

  public UserId sender() {
    return isFollowing()
        ? Ids.parseUser(requireNonNull(slot).key())
        : placed().roomEvent().sender();
  }

  public String type() {
    return typeOf(placed(), slot);
  }

  public static String typeOf(Placed placed, @Nullable StateKey slot) {
    if (slot != null) return slot.type();
    return switch (placed.kind()) {
      case MESSAGE, EDIT -> "m.room.message";
      case REACTION -> "m.reaction";
      case REDACTION -> "m.room.redaction";
      default -> "chat.harbor." + Ids.word(placed.kind());
    };
  }

  /** Roughly its size as JSON. */
  public int weightBytes() {
    return weightBytes(entry) * (entry.isUnwitnessed() ? SPOILER_GROWTH : 1)
        + escapeBytes(placed())
        + (entry.edit() == null ? 0 : escapeBytes(entry.edit()))
        + (entry.foldedEdit() == null
            ? 0
            : ENVELOPE_BYTES
                + 2 * (entry.foldedEdit().event().bytes().length + escapeBytes(entry.foldedEdit())))
        + (placed().kind() == Kind.EDIT ? placed().event().bytes().length : 0)
        + (entry.redaction() == null
            ? 0
            : entry.redaction().event().bytes().length + escapeBytes(entry.redaction()))
        + (previous == null ? 0 : previous.weightBytes())
        + (thread == null ? 0 : thread.latest().weightBytes());
  }

  public static int weightBytes(Entry entry) {
    Placed edit = entry.edit();
    int editBytes = edit == null ? 0 : ENVELOPE_BYTES + 2 * edit.event().bytes().length;
    return ENVELOPE_BYTES + entry.placed().event().bytes().length + editBytes;
  }

  /** What JSON adds to the event's text, which it can make six times as long. */
  private static int escapeBytes(Placed placed) {
    Body body = placed.roomEvent().body();
    if (body instanceof Body.Message message) return escapeBytes(message.text());
    // An edit has its text twice.
    if (body instanceof Body.Edit edit) return 2 * escapeBytes(edit.text());
    return escapeBytes(body instanceof Body.Setting setting ? setting.value() : body.reason());
  }

  private static int escapeBytes(String text) {
    int bytes = 0;
    for (int at = 0; at < text.length(); at++) {
      char each = text.charAt(at);
      if (each == '"' || each == '\\' || each == '\n') bytes += 1;
      else if (each < ' ' || Character.isSurrogate(each)) bytes += 5;
    }
    return bytes;
  }
}
