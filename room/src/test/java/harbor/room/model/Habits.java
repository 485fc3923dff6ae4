package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.EDIT;
import static harbor.room.event.Kind.HOME_RECEIPT;
import static harbor.room.event.Kind.INVITE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.KEEP;
import static harbor.room.event.Kind.KICK;
import static harbor.room.event.Kind.LEAVE;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.PROFILE;
import static harbor.room.event.Kind.REACTION;
import static harbor.room.event.Kind.REDACTION;
import static harbor.room.event.Kind.RETIRE;
import static harbor.room.event.Kind.REVOCATION;
import static harbor.room.event.Kind.RULES;
import static harbor.room.event.Kind.SETTING;
import static harbor.room.event.Kind.SET_JOIN_RULE;
import static harbor.room.event.Kind.SET_POWER;
import static harbor.room.event.Kind.UNBAN;

import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the people of one story tend to do. Each story leaves some things out and overdoes others,
 * which reaches deeper tangles than one even mix would.
 */
final class Habits {
  private static final List<Integer> LEVELS = List.of(-1, 0, 0, 25, 50, 50, 75, 100, 100, 150);
  private static final long START_MILLIS = 1_800_000_000_000L;

  private final Dice dice;
  private final List<Kind> kinds = new ArrayList<>();
  private final int wildClockPercent;
  private final int tickMillisMax;
  private long nowMillis = START_MILLIS;

  Habits(Dice dice) {
    this.dice = dice;
    wildClockPercent = dice.pick(List.of(0, 0, 5, 30));
    tickMillisMax = dice.pick(List.of(0, 1, 5_000, 5_000));
    kinds.addAll(List.of(MESSAGE, MESSAGE, MESSAGE, MESSAGE, MESSAGE, JOIN, JOIN));
    for (Kind kind : List.of(SET_POWER, SET_POWER, SET_JOIN_RULE, BAN, KICK, UNBAN, INVITE, JOIN)) {
      kinds.addAll(Collections.nCopies(dice.pick(List.of(0, 1, 2, 4)), kind));
    }
    for (Kind kind : List.of(LEAVE, SETTING, EDIT, REDACTION)) {
      kinds.addAll(Collections.nCopies(dice.pick(List.of(0, 0, 1, 3)), kind));
    }
    kinds.addAll(Collections.nCopies(dice.pick(List.of(0, 1, 2, 4)), KEEP));
    kinds.addAll(
        dice.some(List.of(REACTION, PROFILE, HOME_RECEIPT, REVOCATION, RETIRE, RULES, CREATE), 25));
  }

  Kind nextKind() {
    return dice.pick(kinds);
  }

  long nextClock() {
    nowMillis += dice.below(tickMillisMax + 1);
    if (!dice.percent(wildClockPercent)) return nowMillis;
    return dice.pick(
        List.of(0L, nowMillis - 60_000, nowMillis + 60_000, Event.CLOCK_MAX - 1, Event.CLOCK_MAX));
  }

  PowerLevels firstLevels(UserId creator) {
    PowerLevels levels = PowerLevels.USUAL.requiring(Right.GOVERN, dice.pick(List.of(50, 100)));
    if (dice.percent(40)) levels = levels.requiring(Right.POST, 50);
    for (UserId user : dice.some(Cast.USERS, 70)) {
      if (!user.equals(creator)) levels = levels.with(user, dice.pick(List.of(50, 75, 100, 150)));
    }
    return levels;
  }

  PowerLevels changed(PowerLevels levels, UserId user) {
    Map<UserId, Integer> fewer = new HashMap<>(levels.users());
    fewer.remove(user);
    int level = dice.pick(LEVELS);
    return switch (dice.below(10)) {
      case 0 -> new PowerLevels(levels.needed(), level, levels.users());
      case 1 -> levels.requiring(dice.pick(List.of(Right.values())), level);
      case 2, 3 -> new PowerLevels(levels.needed(), levels.usersDefault(), fewer);
      default -> levels.with(user, level);
    };
  }
}
