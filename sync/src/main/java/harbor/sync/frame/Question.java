package harbor.sync.frame;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.window.PageQuery;
import harbor.room.wire.Flaw;
import harbor.room.wire.Limits;
import harbor.room.wire.Malformed;
import java.util.List;

/** What an {@link Item.Query} asks. Equal questions have equal answers, whoever asks. */
public sealed interface Question {
  /** The topic of the questions that are about no one room. */
  int PEOPLE = EventId.VENUE.hint() + 3;

  /** The topic of all that a node holds. Only a neighbour is asked about it. */
  int STORE = EventId.VENUE.hint() - 1;

  /** Talk may have passed me by, so compare your rooms. It is not answered. */
  Question LOSS_ALERT = new Surplus(STORE, List.of());

  /** The hint of the room that it is about, or one of the venue's topics. */
  int topic();

  /**
   * I hold so many events in this range of a topic, with these power sums. Which do I lack?
   *
   * @param listed if the sums do not tell, list so many of your last events in the range, or of
   *     your first for {@link #STORE}
   * @param withNeeds also name what those rest on
   * @param check for {@link #STORE}, a salt and a hash of the ids, since sums show only hints
   */
  record Compare(
      int topic,
      Range range,
      int count,
      List<Integer> sums,
      int listed,
      boolean withNeeds,
      long check)
      implements Question {
    public static final int SUMS_MAX = 40;
    public static final int LISTED_MAX = 3_000;
    public static final int CHECK_BYTES = 6;

    public Compare(
        int topic, Range range, int count, List<Integer> sums, int listed, boolean withNeeds) {
      this(topic, range, count, sums, listed, withNeeds, 0);
    }

    public Compare(int topic, Range range, int count, List<Integer> sums, int listed) {
      this(topic, range, count, sums, listed, true);
    }

    public Compare {
      Malformed.unless(
          !sums.isEmpty() && sums.size() <= SUMS_MAX && listed <= LISTED_MAX, Flaw.OUT_OF_RANGE);
      // A server remembers thousands of questions.
      sums = new IntList(sums);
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

  /**
   * Name the invitations of my user from this clock on, but for those that I hold.
   *
   * @param held the {@link #keyOf key} of each
   */
  record Invitations(DeviceId device, long from, List<Integer> held) implements Question {
    public static final int HELD_MAX = 36;

    public Invitations {
      Malformed.unless(held.size() <= HELD_MAX, Flaw.TOO_MANY);
    }

    /** Four bytes, which two events with one hint do not share. */
    public static int keyOf(EventId id) {
      return Long.hashCode(id.high());
    }

    public boolean admits(Event invitation) {
      return invitation.clock() >= from && !held.contains(keyOf(invitation.id()));
    }

    @Override
    public int topic() {
      return PEOPLE;
    }
  }

  /**
   * Name the first public rooms, or people, that fit this term and are listed after a {@link
   * SearchHit}. With no reach it goes only towards a server, and with any it goes to everyone.
   */
  record Search(Subject subject, String term, long afterRank, int afterKey) implements Question {
    public static final int TERM_BYTES_MAX = 64;

    /** The ordinal is sent. */
    public enum Subject {
      ROOMS,
      PEOPLE
    }

    public Search {
      Limits.text(term, TERM_BYTES_MAX);
    }

    public Search after(SearchHit last) {
      return new Search(subject, term, last.rank(), last.key());
    }

    public boolean admits(long rank, int key) {
      return rank > afterRank || (rank == afterRank && Integer.compareUnsigned(key, afterKey) > 0);
    }

    @Override
    public int topic() {
      return Question.PEOPLE;
    }
  }

  /** These are new among the names and keys of this room's people. Tell all who want the room. */
  record Introduction(int topic, List<Integer> hints) implements Question {
    public Introduction {
      Malformed.unless(hints.size() <= Surplus.HINTS_MAX, Flaw.TOO_MANY);
    }
  }

  /** What a phone asks that goes between the servers and a group that is cut off. */
  sealed interface Ferrying extends Question {
    @Override
    default int topic() {
      return PEOPLE;
    }
  }

  /**
   * If you have been cut off for longer than I, name your cargo. Give the rooms that are wanted
   * here as what you lack, and the position from which they are.
   */
  record Wanted(DeviceId ferry, int secondsCutOff) implements Ferrying {}

  /** Name the events of these rooms from this position on. */
  record Mail(DeviceId ferry, long from, List<Integer> rooms) implements Ferrying {
    public static final int ROOMS_MAX = 40;

    public Mail {
      Malformed.unless(rooms.size() <= ROOMS_MAX, Flaw.TOO_MANY);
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
