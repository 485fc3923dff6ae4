package harbor.room.window;

import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/** Asks a holder of a room for one {@link Page} of it. */
public sealed interface PageQuery {
  /** A holder gives no more than this, whatever is asked. */
  int MESSAGES_MAX = 512;

  /** What the app shows of a room that it opens. */
  int SHOWN_MESSAGES = 50;

  /** Those, and some for what is said while a phone finds its way in. */
  int OPENING_MESSAGES = SHOWN_MESSAGES + 10;

  EventId room();

  void write(WireWriter out);

  /** The power events, the settings and the newest talk. */
  record Newest(EventId room, int messages) implements PageQuery {
    @Override
    public void write(WireWriter out) {
      room.write(out);
      out.u8(0).varint(messages);
    }
  }

  /** The talk before an event, which the holder must have placed. */
  record Before(EventId room, EventId event, int messages) implements PageQuery {
    @Override
    public void write(WireWriter out) {
      room.write(out);
      event.write(out.u8(1));
      out.varint(messages);
    }
  }

  /** One user's acts and last talk: what a cut must name. Only a holder with no gap answers. */
  record LastOf(EventId room, UserId user) implements PageQuery {
    @Override
    public void write(WireWriter out) {
      room.write(out);
      user.write(out.u8(2));
    }
  }

  /**
   * The accepted changes of membership among one run of the room's acts, with the enrolments and
   * names of their authors. It proves nothing. Its end is at the time 0 if no run follows. Only a
   * holder with no gap answers.
   *
   * @param run counts from 0, in the order in which the holder placed the acts
   */
  record Members(EventId room, int run) implements PageQuery {
    public static final int ACTS_PER_RUN = 512;

    @Override
    public void write(WireWriter out) {
      room.write(out);
      out.u8(3).varint(run);
    }
  }

  static PageQuery newest(EventId room, int messages) {
    return new Newest(room, messages);
  }

  static PageQuery read(WireReader in) {
    EventId room = EventId.read(in);
    return switch (in.u8()) {
      case 0 -> new Newest(room, in.varint());
      case 1 -> new Before(room, EventId.read(in), in.varint());
      case 2 -> new LastOf(room, UserId.read(in));
      case 3 -> new Members(room, in.varint());
      default -> throw new Malformed(Flaw.OUT_OF_RANGE);
    };
  }
}
