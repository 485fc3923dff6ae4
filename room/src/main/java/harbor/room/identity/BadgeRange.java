package harbor.room.identity;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Consecutive badge numbers, with both ends included. */
public record BadgeRange(UserId first, UserId last) {
  /** An event's id could not name a higher badge. */
  public static final int NUMBER_MAX = 65_534;

  public BadgeRange {
    Malformed.unless(first.compareTo(last) <= 0 && last.number() <= NUMBER_MAX, Flaw.OUT_OF_RANGE);
  }

  public static BadgeRange read(WireReader in) {
    return new BadgeRange(UserId.read(in), UserId.read(in));
  }

  public void write(WireWriter out) {
    first.write(out);
    last.write(out);
  }

  public boolean contains(UserId user) {
    return first.compareTo(user) <= 0 && user.compareTo(last) <= 0;
  }

  public int size() {
    return last.number() - first.number() + 1;
  }

  public List<UserId> users() {
    List<UserId> users = new ArrayList<>();
    for (int number = first.number(); number <= last.number(); number++) {
      users.add(new UserId(number));
    }
    return users;
  }
}
