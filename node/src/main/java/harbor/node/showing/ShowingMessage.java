package harbor.node.showing;

import harbor.room.event.EventId;
import harbor.room.identity.Badge;
import harbor.room.identity.UserId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;

/**
 * The datagrams of {@link Showings}. An announcement is named by its pin in force, or by its edit
 * if that is later.
 */
sealed interface ShowingMessage {
  /** So that a question fits into the smallest frame of a Wi-Fi. */
  int ASKED_MAX = 100;

  /** A phone tells a server that it has shown one. */
  record Shown(EventId pin) implements ShowingMessage {}

  /** The server has counted that. */
  record Counted(EventId pin) implements ShowingMessage {}

  /** What is counted, and the two events that a server must hold to show those words. */
  record Subject(EventId edition, EventId pin, EventId wording) {}

  /**
   * @param asked the servers that have the question already
   */
  record Question(long round, Subject subject, List<UserId> asked) implements ShowingMessage {}

  record Reply(long round, Showings.Tally tally) implements ShowingMessage {}

  static ShowingMessage decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    int kind = in.u8();
    Malformed.unless(kind <= 3, Flaw.BAD_SHAPE);
    ShowingMessage message =
        switch (kind) {
          case 0 -> new Shown(EventId.read(in));
          case 1 -> new Counted(EventId.read(in));
          case 2 ->
              new Question(
                  in.fixed(Long.BYTES),
                  new Subject(EventId.read(in), EventId.read(in), EventId.read(in)),
                  in.list(ASKED_MAX, UserId::read));
          default -> new Reply(in.fixed(Long.BYTES), tallyIn(in));
        };
    in.expectEnd();
    return message;
  }

  private static Showings.Tally tallyIn(WireReader in) {
    UserId server = UserId.read(in);
    int nameBytes = in.varint();
    Malformed.unless(nameBytes <= Badge.NAME_BYTES_MAX, Flaw.TOO_LARGE);
    return new Showings.Tally(
        server, in.text(nameBytes), in.choice(Showings.State.values()), in.varint(), in.varint());
  }

  default byte[] encode() {
    WireWriter out = new WireWriter();
    if (this instanceof Shown shown) shown.pin().write(out.u8(0));
    else if (this instanceof Counted counted) counted.pin().write(out.u8(1));
    else if (this instanceof Question question) {
      question.subject().edition().write(out.u8(2).fixed(Long.BYTES, question.round()));
      question.subject().pin().write(out);
      question.subject().wording().write(out);
      out.list(question.asked(), UserId::write);
    } else if (this instanceof Reply reply) {
      Showings.Tally tally = reply.tally();
      tally.server().write(out.u8(3).fixed(Long.BYTES, reply.round()));
      out.sizedText(tally.name()).u8(tally.state().ordinal());
      out.varint(tally.pages()).varint(tally.phones());
    }
    return out.toBytes();
  }
}
