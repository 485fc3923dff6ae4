package harbor.room.identity;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A user is a badge, known by the number that the organiser gave it. */
public record UserId(int number) implements Comparable<UserId> {
  /** The first of the numbers at the top that the venue keeps for itself. */
  public static final int RESERVED_FROM = 65_500;

  public UserId {
    Malformed.unless(number >= 0, Flaw.OUT_OF_RANGE);
  }

  public static UserId read(WireReader in) {
    return new UserId(in.varint());
  }

  public void write(WireWriter out) {
    out.varint(number);
  }

  /** Whether it is the venue itself, which makes the official rooms and is no person. */
  public boolean isVenue() {
    return number == 0 || number >= RESERVED_FROM;
  }

  @Override
  public int compareTo(UserId other) {
    return Integer.compare(number, other.number);
  }

  // A record's own go through method handles, which are slow until fully compiled.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof UserId id && number == id.number;
  }

  @Override
  public int hashCode() {
    return number;
  }

  @Override
  public String toString() {
    return "u" + number;
  }
}
