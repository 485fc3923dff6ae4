package harbor.node.line;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What servers say to get some events ahead of a backlog: see docs/line.md. */
public sealed interface NeedsMessage {
  /** So many needs, or hints, or a fourth as many rooms besides, fit into a datagram. */
  int ITEMS_MAX = 100;

  int CLOCK_BYTES = 6;

  enum Type {
    REQUEST,
    QUESTION,
    NAMES
  }

  /** What waits for an answer, in the order in which they are served. */
  enum Urgency {
    /** Or a sanction. */
    ANNOUNCEMENT,
    NEW_TALK,
    /** The end of an outage's talk. Its authors' past may be most of the backlog. */
    LATE_TALK;

    boolean isAbove(Urgency other) {
      return compareTo(other) < 0;
    }
  }

  /**
   * @param heldUntil the clock up to which the asker has the chain of the event's device
   */
  record Need(int hint, long heldUntil) {
    /** For an event whose device the asker does not know yet. */
    static final long UNKNOWN = Event.CLOCK_MAX;
  }

  /** Asks for events, each with the part of its past that is most likely lacking too. */
  record Request(Urgency urgency, List<Need> needs) implements NeedsMessage {}

  /** Asks what a guest needs in order to speak or, if it names none, what a room opens with. */
  record Question(@Nullable UserId guest, EventId room) implements NeedsMessage {}

  /** A part of the answer: events by their hints, and the guest's rooms. */
  record Names(Question question, List<Integer> hints, List<EventId> rooms)
      implements NeedsMessage {}

  default byte[] encode() {
    WireWriter out = new WireWriter();
    if (this instanceof Request request) {
      out.u8(Type.REQUEST.ordinal()).u8(request.urgency().ordinal());
      out.list(
          request.needs(),
          (need, to) -> writeHint(need.hint(), to).fixed(CLOCK_BYTES, need.heldUntil()));
    } else if (this instanceof Question question) {
      write(question, out.u8(Type.QUESTION.ordinal()));
    } else if (this instanceof Names names) {
      write(names.question(), out.u8(Type.NAMES.ordinal()));
      out.list(names.hints(), NeedsMessage::writeHint).list(names.rooms(), EventId::write);
    }
    return out.toBytes();
  }

  private static WireWriter writeHint(int hint, WireWriter out) {
    return out.fixed(Integer.BYTES, Integer.toUnsignedLong(hint));
  }

  private static void write(Question question, WireWriter out) {
    out.bool(question.guest() != null);
    if (question.guest() != null) question.guest().write(out);
    else question.room().write(out);
  }

  /**
   * @throws harbor.room.wire.Malformed if it is cut short, or past a limit
   */
  static NeedsMessage decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    return switch (in.choice(Type.values())) {
      case REQUEST ->
          new Request(
              in.choice(Urgency.values()),
              in.list(ITEMS_MAX, each -> new Need(readHint(each), each.fixed(CLOCK_BYTES))));
      case QUESTION -> readQuestion(in);
      case NAMES ->
          new Names(
              readQuestion(in),
              in.list(ITEMS_MAX, NeedsMessage::readHint),
              in.list(ITEMS_MAX, EventId::read));
    };
  }

  private static int readHint(WireReader in) {
    return (int) in.fixed(Integer.BYTES);
  }

  private static Question readQuestion(WireReader in) {
    return in.bool()
        ? new Question(UserId.read(in), EventId.VENUE)
        : new Question(null, EventId.read(in));
  }
}
