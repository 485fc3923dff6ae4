package harbor.room.event;

import harbor.room.identity.UserId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A body on the wire. A final text runs up to the signature, which saves its length. */
final class BodyCodec {
  private static final String UNREADABLE = "\uFFFD";

  /** In place of a creation's join rule, which is then {@code INVITE}. */
  private static final int SEALED = 2;

  private BodyCodec() {}

  static int header(Body body) {
    if (body instanceof Body.Opaque opaque) return Kind.header(opaque.code());
    return body.threadRoot() != null ? Kind.header(Kind.THREAD_MESSAGE_CODE) : body.kind().header();
  }

  static Body read(int header, WireReader in) {
    Kind kind = Kind.ofHeader(header);
    int version = Kind.versionOf(header);
    return switch (kind) {
      case CREATE -> readCreate(in);
      case SET_POWER ->
          new Body.SetPower(PowerLevels.read(in), Cut.read(version, in), readReplaced(version, in));
      case SET_JOIN_RULE ->
          new Body.SetJoinRule(
              in.choice(JoinRule.values()),
              optionalId(in),
              readUsers(in),
              readRejoins(version, in));
      case BAN, KICK, UNBAN, INVITE ->
          new Body.SetMembership(
              kind, UserId.read(in), optionalId(in), Cut.read(version, in), rest(in));
      case JOIN -> new Body.Join(optionalId(in), rest(in));
      case LEAVE -> new Body.Leave(rest(in));
      case SETTING -> new Body.Setting(in.text(in.varint()), rest(in));
      case MESSAGE -> readMessage(MessageOptions.readWithRoot(in), in);
      case EDIT -> new Body.Edit(rest(in));
      case REACTION -> new Body.Reaction(rest(in));
      case REDACTION -> new Body.Redaction(rest(in));
      case PROFILE -> new Body.Profile(rest(in));
      case HOME_RECEIPT ->
          new Body.HomeReceipt(in.list(Body.HomeReceipt.COUNT_MAX, each -> each.fixed(8)));
      case KEEP -> new Body.Keep(in.list(Body.Keep.COUNT_MAX, EventId::read));
      case RETIRE ->
          new Body.Retire(
              UserId.read(in), in.choice(Revocation.Reason.values()), Cut.read(version, in));
      case RULES -> readRules(in);
      case OPAQUE ->
          new Body.Opaque(header & Kind.CODE_MAX, ByteBuffer.wrap(in.bytes(in.remaining())));
      case ENROLMENT, REVOCATION -> throw new IllegalArgumentException(kind + " has no body");
    };
  }

  /**
   * No rule reads these, since a node may hold a stub instead. So any bytes are well formed, and
   * those that make no sense here are shown as one replacement character.
   */
  static Body readErasable(Kind kind, @Nullable EventId threadRoot, byte[] bytes) {
    try {
      WireReader in = new WireReader(bytes);
      return kind == Kind.MESSAGE
          ? readMessage(MessageOptions.read(in).inThread(threadRoot), in)
          : read(kind.header(), in);
    } catch (Malformed unreadable) {
      return readErasable(kind, threadRoot, new WireWriter().text(UNREADABLE).toBytes());
    }
  }

  static byte[] encode(Body body) {
    WireWriter out = new WireWriter();
    if (body instanceof Body.Create create) {
      create.levels().write(out.u8(create.isSealed() ? SEALED : create.rule().ordinal()));
    } else if (body instanceof Body.SetPower power) {
      power.levels().write(out);
      power.cut().write(out);
      if (power.replaced() != null) power.replaced().write(out);
    } else if (body instanceof Body.SetJoinRule rule) {
      writeOptionalId(rule.prior(), out.u8(rule.rule().ordinal()));
      writeUsers(rule.kept(), out);
      if (!rule.rejoins().isEmpty()) rule.rejoins().write(out);
    } else if (body instanceof Body.SetMembership change) {
      change.subject().write(out);
      writeOptionalId(change.prior(), out);
      change.cut().write(out);
      out.text(change.reason());
    } else if (body instanceof Body.Join join) {
      writeOptionalId(join.rule(), out);
      out.text(join.reason());
    } else if (body instanceof Body.Leave leave) {
      out.text(leave.reason());
    } else if (body instanceof Body.Redaction redaction) {
      out.text(redaction.reason());
    } else if (body instanceof Body.Setting setting) {
      out.sizedText(setting.key()).text(setting.value());
    } else if (body instanceof Body.Message message) {
      message.options().write(out);
      out.text(message.text());
    } else if (body instanceof Body.Edit edit) {
      out.text(edit.text());
    } else if (body instanceof Body.Reaction reaction) {
      out.text(reaction.key());
    } else if (body instanceof Body.Profile profile) {
      out.text(profile.name());
    } else if (body instanceof Body.HomeReceipt receipt) {
      out.list(receipt.prefixes(), (prefix, each) -> each.fixed(8, prefix));
    } else if (body instanceof Body.Keep keep) {
      out.list(keep.talk(), EventId::write);
    } else if (body instanceof Body.Retire retire) {
      retire.subject().write(out);
      retire.cut().write(out.u8(retire.why().ordinal()));
    } else if (body instanceof Body.Rules rules) {
      out.varint(rules.version());
    } else if (body instanceof Body.Opaque opaque) {
      for (ByteBuffer content = opaque.content(); content.hasRemaining(); ) out.u8(content.get());
    }
    return out.toBytes();
  }

  private static Body readCreate(WireReader in) {
    if (in.peek() != SEALED)
      return new Body.Create(in.choice(JoinRule.values()), PowerLevels.read(in));
    in.u8();
    return new Body.Create(JoinRule.INVITE, PowerLevels.read(in), true);
  }

  private static String rest(WireReader in) {
    return in.text(in.remaining());
  }

  private static Body readMessage(MessageOptions options, WireReader in) {
    return new Body.Message(rest(in), options);
  }

  private static @Nullable PowerLevels readReplaced(int version, WireReader in) {
    if (in.remaining() > 0) return PowerLevels.read(in);
    Malformed.unless(version < Event.VERSION, Flaw.BAD_SHAPE);
    return null;
  }

  /** A later version may say more after the number. */
  private static Body readRules(WireReader in) {
    Body rules = new Body.Rules(in.varint());
    in.bytes(in.remaining());
    return rules;
  }

  static @Nullable EventId optionalId(WireReader in) {
    return in.bool() ? EventId.read(in) : null;
  }

  static void writeOptionalId(@Nullable EventId id, WireWriter out) {
    out.bool(id != null);
    if (id != null) id.write(out);
  }

  private static Cut readRejoins(int version, WireReader in) {
    if (in.remaining() == 0) return Cut.KEEPS_NOTHING;
    Cut cut = Cut.read(version, in);
    Malformed.unless(!cut.isEmpty(), Flaw.NOT_CANONICAL);
    return cut;
  }

  /** Users travel as the gaps between their numbers, so 3,000 of them take about 3 kB. */
  private static List<UserId> readUsers(WireReader in) {
    int count = in.varint();
    Malformed.unless(count <= Event.BYTES_MAX, Flaw.TOO_MANY);
    // One list that never grows: no other field makes so many objects from so few bytes.
    List<UserId> users = new ArrayList<>(Math.min(count, in.remaining()));
    long number = -1;
    while (users.size() < count) {
      number += 1L + in.varint();
      Malformed.unless(number <= Integer.MAX_VALUE, Flaw.OUT_OF_RANGE);
      users.add(new UserId((int) number));
    }
    return users;
  }

  private static void writeUsers(List<UserId> users, WireWriter out) {
    out.varint(users.size());
    int last = -1;
    for (UserId user : users) {
      out.varint(user.number() - last - 1);
      last = user.number();
    }
  }
}
