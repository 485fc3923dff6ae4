package harbor.room.event;

import harbor.room.identity.UserId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Limits;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a message may say besides its text. A plain message spends no byte on it.
 *
 * @param thread the first message of its thread, which it needs and must come after
 * @param mentions ascending
 */
public record MessageOptions(
    Type type,
    @Nullable EventId thread,
    List<UserId> mentions,
    boolean mentionsRoom,
    @Nullable Attachment attachment) {
  public static final int MENTIONS_MAX = 32;
  public static final MessageOptions PLAIN = new MessageOptions(Type.TEXT, null, List.of(), false);

  /** No UTF-8 text begins with this byte. */
  private static final int MARKER = 0xff;

  /** Matrix's message types, in the order of the wire format. */
  public enum Type {
    TEXT,
    /** From a program. Other programs must not answer it. */
    NOTICE,
    EMOTE
  }

  public MessageOptions {
    mentions = Limits.ascending(mentions, MENTIONS_MAX);
  }

  /** With no file. */
  public MessageOptions(
      Type type, @Nullable EventId thread, List<UserId> mentions, boolean mentionsRoom) {
    this(type, thread, mentions, mentionsRoom, null);
  }

  /** Without the thread, whose root is in the envelope so that it outlasts the body. */
  static MessageOptions read(WireReader in) {
    Attachment attachment = Attachment.read(in);
    return read(in, false).with(attachment);
  }

  private MessageOptions with(@Nullable Attachment file) {
    return Objects.equals(file, attachment)
        ? this
        : new MessageOptions(type, thread, mentions, mentionsRoom, file);
  }

  /** As version 2 has them. */
  static MessageOptions readWithRoot(WireReader in) {
    return read(in, true);
  }

  private static MessageOptions read(WireReader in, boolean hasRoot) {
    if (in.peek() != MARKER) return PLAIN;
    in.u8();
    MessageOptions options =
        new MessageOptions(
            in.choice(Type.values()),
            hasRoot ? BodyCodec.optionalId(in) : null,
            in.list(MENTIONS_MAX, UserId::read),
            in.bool());
    Malformed.unless(!options.equals(PLAIN), Flaw.NOT_CANONICAL);
    return options;
  }

  MessageOptions inThread(@Nullable EventId root) {
    return Objects.equals(root, thread)
        ? this
        : new MessageOptions(type, root, mentions, mentionsRoom, attachment);
  }

  void write(WireWriter out) {
    if (attachment != null) attachment.write(out);
    if (inThread(null).with(null).equals(PLAIN)) return;
    out.u8(MARKER).u8(type.ordinal()).list(mentions, UserId::write).bool(mentionsRoom);
  }
}
