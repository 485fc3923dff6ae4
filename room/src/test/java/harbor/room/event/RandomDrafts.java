package harbor.room.event;

import harbor.room.identity.UserId;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Well-formed values of every shape, with numbers of every width. */
record RandomDrafts(Random random) {
  Draft draft(Kind kind) {
    if (kind == Kind.CREATE) {
      return new Draft(
          EventId.VENUE, 0, null, clock(), null, Citations.INHERITED, List.of(), body(kind));
    }
    int sequence = number();
    EventId target =
        switch (kind) {
          case EDIT, REACTION, REDACTION -> id();
          case MESSAGE, OPAQUE -> maybeId();
          default -> null;
        };
    Citations cited =
        new Citations(
            maybeId(),
            kind.isTalk() && kind != Kind.KEEP ? id() : maybeId(),
            set(Citations.AFTER_MAX, this::id));
    List<EventId> parents = set(RoomEvent.PARENTS_MAX, this::id);
    return new Draft(
        id(),
        sequence,
        sequence == 0 ? null : id(),
        clock(),
        clock() << random.nextInt(9),
        target,
        cited,
        parents,
        body(kind));
  }

  private Body body(Kind kind) {
    return switch (kind) {
      case CREATE -> new Body.Create(JoinRule.values()[random.nextInt(2)], levels());
      case SET_POWER -> new Body.SetPower(levels(), cut(), levels());
      case SET_JOIN_RULE ->
          random.nextBoolean()
              ? new Body.SetJoinRule(JoinRule.PUBLIC, maybeId(), List.of(), Cut.KEEPS_NOTHING)
              : new Body.SetJoinRule(JoinRule.INVITE, maybeId(), set(3_000, this::user), cut());
      case BAN, KICK -> new Body.SetMembership(kind, user(), maybeId(), cut(), reason());
      case UNBAN, INVITE -> new Body.SetMembership(kind, user(), maybeId(), Cut.KEEPS_NOTHING);
      case JOIN -> new Body.Join(maybeId(), reason());
      case LEAVE -> new Body.Leave(reason());
      case SETTING -> new Body.Setting(text(64), text(Body.TEXT_BYTES_MAX));
      case MESSAGE -> new Body.Message(text(Body.TEXT_BYTES_MAX), options());
      case EDIT -> new Body.Edit(text(Body.TEXT_BYTES_MAX));
      case REACTION -> new Body.Reaction(text(64));
      case REDACTION -> new Body.Redaction(reason());
      case PROFILE -> new Body.Profile(text(64));
      case HOME_RECEIPT -> new Body.HomeReceipt(set(Body.HomeReceipt.COUNT_MAX, random::nextLong));
      case KEEP -> new Body.Keep(set(Body.Keep.COUNT_MAX, this::id));
      case RETIRE -> new Body.Retire(user(), Revocation.Reason.values()[random.nextInt(2)], cut());
      case RULES -> new Body.Rules(number());
      case OPAQUE ->
          new Body.Opaque(
              List.of(18, 19, 20, 21, 26, 31).get(random.nextInt(6)),
              ByteBuffer.wrap(id().toBytes()));
      case ENROLMENT, REVOCATION -> throw new IllegalArgumentException(kind + " has no draft");
    };
  }

  private MessageOptions options() {
    return new MessageOptions(
        MessageOptions.Type.values()[random.nextInt(3)],
        maybeId(),
        set(MessageOptions.MENTIONS_MAX, this::user),
        random.nextBoolean());
  }

  private String reason() {
    return text(Body.REASON_BYTES_MAX);
  }

  private PowerLevels levels() {
    Map<Right, Integer> needed = new EnumMap<>(Right.class);
    for (Right right : Right.values()) needed.put(right, level());
    Map<UserId, Integer> users = new TreeMap<>();
    for (UserId user : set(PowerLevels.USERS_MAX, this::user)) users.put(user, level());
    return new PowerLevels(needed, level(), users);
  }

  private int level() {
    return Math.min(number(), PowerLevels.LEVEL_MAX) * (random.nextBoolean() ? 1 : -1);
  }

  Cut cut() {
    return new Cut(set(Cut.TIPS_MAX / 2, this::id), set(Cut.TIPS_MAX / 2, this::id));
  }

  String text(int bytesMax) {
    StringBuilder text = new StringBuilder();
    for (int left = size(bytesMax / 4); left > 0; left--) {
      int point = number() % (Character.MAX_CODE_POINT + 1);
      if (Character.getType(point) != Character.SURROGATE) text.appendCodePoint(point);
    }
    return text.toString();
  }

  UserId user() {
    return new UserId(number());
  }

  long clock() {
    return random.nextLong() >>> 16 >>> random.nextInt(49);
  }

  EventId id() {
    return new EventId(random.nextLong(), random.nextLong(), random.nextInt());
  }

  private @Nullable EventId maybeId() {
    return random.nextBoolean() ? id() : null;
  }

  private <T extends Comparable<T>> List<T> set(int countMax, Supplier<T> item) {
    return Stream.generate(item).limit(size(countMax)).distinct().sorted().toList();
  }

  private int size(int max) {
    return random.nextInt(10) == 0 ? max : random.nextInt(4);
  }

  private int number() {
    return random.nextInt() >>> 1 >>> random.nextInt(32);
  }
}
