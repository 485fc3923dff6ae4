package harbor.sync.frame;

import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.window.PageQuery;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import java.util.List;

/** What an {@link Item.Query} asks. Equal questions have equal answers, whoever asks. */
public sealed interface Question {
  /** The topic of the questions about one person, or one room's members. */
  int PEOPLE = EventId.VENUE.hint() + 3;

  /** The hint of the room that it is about, or one of the venue's topics. */
  int topic();

  /**
   * I hold so many events in this range of a topic, with these power sums. Which do I lack?
   *
   * @param listed if the sums do not tell, list so many of your last events in the range
   * @param withNeeds also name what those rest on
   */
  record Compare(
      int topic, Range range, int count, List<Integer> sums, int listed, boolean withNeeds)
      implements Question {
    public static final int SUMS_MAX = 40;
    public static final int LISTED_MAX = 1_000;

    public Compare(int topic, Range range, int count, List<Integer> sums, int listed) {
      this(topic, range, count, sums, listed, true);
    }

    public Compare {
      Malformed.unless(
          !sums.isEmpty() && sums.size() <= SUMS_MAX && listed <= LISTED_MAX, Flaw.OUT_OF_RANGE);
    }
  }

  /** Name the events of this page. */
  record PageOf(PageQuery page) implements Question {
    @Override
    public int topic() {
      return page.room().hint();
    }
  }

  /** Name my user's memberships and invitations, unless their hints add up to this. */
  record Mine(DeviceId device, int sum) implements Question {
    @Override
    public int topic() {
      return PEOPLE;
    }
  }

  /** Name the enrolments of all who are in this room or invited, unless they add up to this. */
  record Keys(EventId room, int sum) implements Question {
    @Override
    public int topic() {
      return PEOPLE;
    }
  }

  /**
   * A comparison has shown that you lack these. Get them from me. A hint that two of my events
   * share is given twice. With none, from a parent: I have got a backlog, so compare again.
   */
  record Surplus(int topic, List<Integer> hints) implements Question {
    public static final int HINTS_MAX = 44;

    public Surplus {
      Malformed.unless(hints.size() <= HINTS_MAX, Flaw.TOO_MANY);
    }
  }
}
