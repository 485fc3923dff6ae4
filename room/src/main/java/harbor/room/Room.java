package harbor.room;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import harbor.room.state.Moderators;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A live view of one room: always the state that follows from the events held. */
public interface Room {
  EventId id();

  Placed creation();

  /** Whether its posts are end-to-end encrypted. That never changes. */
  default boolean isSealed() {
    return creation().roomEvent().body() instanceof Body.Create create && create.isSealed();
  }

  PowerLevels levels();

  /**
   * The last event that changed {@link #levels}: the creation at first. Its own table lacks any
   * change that its author had not seen.
   */
  Placed levelsEvent();

  Moderators moderators();

  JoinRule joinRule();

  Placed joinRuleEvent();

  /** The winning event for each setting's key, by key. */
  SortedMap<String, Placed> settings();

  /** Every accepted setting whose key begins so, also those that were replaced, the last last. */
  List<Placed> writesUnder(String prefix);

  /** Null also if a redaction of version 2 has annulled the winning event. */
  @Nullable String setting(String key);

  /** For people to read: null after any redaction, whose author may lack the right to set one. */
  @Nullable String shownSetting(String key);

  Membership membership(UserId user);

  @Nullable Member member(UserId user);

  /** Whether the user is in it by an organiser's official join, and so has every right. */
  boolean isOfficial(UserId user);

  /** Everyone whose membership is not {@link Membership#NONE}, by number. */
  List<Member> members();

  int joinedCount();

  /** Whether anyone has ever been kicked, banned or unbanned here. */
  boolean hasSanctions();

  /** A hash of the ids of all the current state events. */
  EventId stateDigest();

  Entry entry(Placed placed);

  /** The accepted edits of a message, the earliest first. */
  List<EventId> editsOf(EventId message);

  /**
   * An edit's clock, moved as far as it takes for a message's edits to rank as they are ordered.
   */
  long rankedClockOf(Placed edit);

  /**
   * Accepted events and unwitnessed messages beyond a key (null: from the start or the end), in the
   * direction of reading. The page is short only where the room ends, with one exception. If there
   * are more rejected events than one call may read, it ends with the last one that was read: go on
   * from that.
   */
  List<Entry> acceptedPage(boolean backwards, @Nullable OrderKey from, int limit);

  /** Placed events, whatever their verdict, before a key (null: the end), the latest first. */
  List<Entry> pageBefore(@Nullable OrderKey before, int limit);

  /** Placed events, whatever their verdict, after a key (null: the start), the earliest first. */
  List<Entry> pageAfter(@Nullable OrderKey after, int limit);
}
