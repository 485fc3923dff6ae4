package harbor.room.state;

import harbor.room.event.Body;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Power levels as they apply in one room, and the level rule of Matrix's room version 12. */
record Levels(PowerLevels table, UserId creator) {
  static final long NOTHING_REQUIRED = Long.MIN_VALUE;
  private static final long CREATORS_LEVEL = Integer.MAX_VALUE;

  /** The sender's level in an event that rests on an official join, under any levels. */
  static final long OFFICIAL_LEVEL = CREATORS_LEVEL + 1;

  long of(UserId user) {
    return user.equals(creator) ? CREATORS_LEVEL : table.of(user);
  }

  /** Whether the user's level is their own, and not the default. */
  boolean singlesOut(UserId user) {
    return user.equals(creator) || table.users().containsKey(user);
  }

  /**
   * For an event that also names other levels. A user's entry may have been removed by one change
   * and the default raised by another, so whoever one of them does not list has the default here.
   */
  long of(UserId user, List<Levels> named) {
    for (Levels other : named) {
      if (!other.singlesOut(user)) return Math.max(of(user), table.usersDefault());
    }
    return of(user);
  }

  /** The level that an event requires. For a redaction, that of another user's event. */
  long requiredFor(Body body) {
    return Math.max(rightFor(body), aboveSubject(body));
  }

  /**
   * The same, for an event that also names other levels. Its right may have been lowered by one
   * change and its subject by another, so each counts as the lowest that any of them has. A subject
   * whom one does not list has the lowest default.
   */
  long requiredFor(Body body, List<Levels> named) {
    long right = rightFor(body);
    long aboveSubject = aboveSubject(body);
    long lowestDefault = table.usersDefault();
    boolean isUnlisted = omitsSubjectOf(body);
    for (Levels other : named) {
      right = Math.min(right, other.rightFor(body));
      aboveSubject = Math.min(aboveSubject, other.aboveSubject(body));
      lowestDefault = Math.min(lowestDefault, other.table.usersDefault());
      isUnlisted |= other.omitsSubjectOf(body);
    }
    if (isUnlisted) aboveSubject = Math.min(aboveSubject, lowestDefault + 1);
    return Math.max(right, aboveSubject);
  }

  long rightFor(Body body) {
    if (body.kind() == Kind.UNBAN) return Math.max(needed(Right.BAN), needed(Right.KICK));
    if (body.kind() == Kind.KEEP) return Math.max(needed(Right.BAN), needed(Right.POST));
    Right right = soleRightOf(body.kind());
    return right == null ? NOTHING_REQUIRED : needed(right);
  }

  /** Null for a kind that needs none, or two. */
  static @Nullable Right soleRightOf(Kind kind) {
    return switch (kind) {
      case BAN -> Right.BAN;
      case KICK -> Right.KICK;
      case SET_JOIN_RULE, SET_POWER -> Right.GOVERN;
      case MESSAGE, EDIT, REACTION -> Right.POST;
      case SETTING -> Right.SETTINGS;
      case INVITE -> Right.INVITE;
      case REDACTION -> Right.REDACT;
      default -> null;
    };
  }

  long aboveSubject(Body body) {
    return body instanceof Body.SetMembership change && change.kind().governs()
        ? of(change.subject()) + 1
        : NOTHING_REQUIRED;
  }

  /** Whether the event has a subject, whose level is the default. */
  boolean omitsSubjectOf(Body body) {
    return body instanceof Body.SetMembership change && !singlesOut(change.subject());
  }

  /** Whether someone of this level could give anyone the right to post. */
  boolean letAppointSpeakers(long level) {
    return level >= Math.max(needed(Right.GOVERN), needed(Right.POST));
  }

  /** The part of the level rule that is about a change of the levels. */
  boolean mayMake(UserId sender, long level, LevelChange change) {
    PowerLevels from = change.from();
    PowerLevels next = change.to();
    for (Right right : Right.values()) {
      if (!mayChange(level, from.neededFor(right), next.neededFor(right))) return false;
    }
    if (!mayChange(level, from.usersDefault(), next.usersDefault())) return false;
    for (Map.Entry<UserId, Integer> was : from.users().entrySet()) {
      if (was.getValue() >= level && !was.getKey().equals(sender) && differs(was, next)) {
        return false;
      }
    }
    for (Map.Entry<UserId, Integer> becomes : next.users().entrySet()) {
      if (becomes.getValue() > level && differs(becomes, from)) return false;
    }
    return !next.users().containsKey(creator);
  }

  private static boolean mayChange(long level, int was, int becomes) {
    return was == becomes || level >= Math.max(was, becomes);
  }

  private static boolean differs(Map.Entry<UserId, Integer> entry, PowerLevels other) {
    return !entry.getValue().equals(other.users().get(entry.getKey()));
  }

  /** The listed users whose level falls. */
  Set<UserId> demotedBy(PowerLevels next) {
    Set<UserId> users = new TreeSet<>();
    table
        .users()
        .forEach(
            (user, was) -> {
              if (next.of(user) < was) users.add(user);
            });
    next.users()
        .forEach(
            (user, becomes) -> {
              if (becomes < table.of(user)) users.add(user);
            });
    users.remove(creator);
    return users;
  }

  /** Whether this user is among {@link #demotedBy}. */
  boolean isLoweredBy(PowerLevels next, UserId user) {
    return !user.equals(creator)
        && (table.users().containsKey(user) || next.users().containsKey(user))
        && next.of(user) < table.of(user);
  }

  private long needed(Right right) {
    return table.neededFor(right);
  }
}
