package harbor.room;

import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.MessageOptions;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Issuance;
import harbor.room.identity.Reservation;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a user wants to do in a room. {@link History#compose} works out what the event must cite.
 */
public sealed interface Action {
  /** Whether it is a message, an edit or a reaction, in plain text. */
  default boolean isPost() {
    return this instanceof Post || this instanceof Edit || this instanceof React;
  }

  /** Whether it can withdraw somebody's talk, or lift what did. */
  default boolean changesRights() {
    return this instanceof Ban
        || this instanceof Unban
        || this instanceof Kick
        || this instanceof Retire
        || this instanceof SetPower
        || this instanceof SetJoinRule;
  }

  /** In {@link EventId#VENUE}. The new room's id is the event's. */
  record Create(JoinRule rule, PowerLevels levels, boolean isSealed) implements Action {
    public Create(JoinRule rule, PowerLevels levels) {
      this(rule, levels, false);
    }
  }

  record Join(String reason) implements Action {
    public Join() {
      this("");
    }
  }

  record Leave(String reason) implements Action {
    public Leave() {
      this("");
    }
  }

  record Invite(UserId user, String reason) implements Action {
    public Invite(UserId user) {
      this(user, "");
    }
  }

  record Kick(UserId user, String reason) implements Action {
    public Kick(UserId user) {
      this(user, "");
    }
  }

  record Ban(UserId user, String reason) implements Action {
    public Ban(UserId user) {
      this(user, "");
    }
  }

  /** In {@link EventId#VENUE}: ends an attendee's badge, which is lost or stolen. */
  record Retire(UserId user, Revocation.Reason why) implements Action {}

  record Unban(UserId user, String reason) implements Action {
    public Unban(UserId user) {
      this(user, "");
    }
  }

  record SetPower(PowerLevels levels) implements Action {}

  record SetJoinRule(JoinRule rule) implements Action {}

  record Configure(String key, String value) implements Action {}

  record Post(String text, @Nullable EventId replyTo, MessageOptions options) implements Action {
    public Post(String text, @Nullable EventId replyTo) {
      this(text, replyTo, MessageOptions.PLAIN);
    }
  }

  record Edit(EventId target, String text) implements Action {}

  record React(EventId target, String key) implements Action {}

  /**
   * A post as a sealed room takes it.
   *
   * @param share the key share that it needs, or the room's id for none
   * @param body gives the bytes that take the place of the plain event's body
   */
  record Sealed(Action post, EventId share, Function<RoomEvent, byte[]> body) implements Action {
    /** For a browser, which puts in the body itself. */
    public static Sealed blank(Action post, EventId share) {
      return new Sealed(post, share, plain -> new byte[0]);
    }

    boolean isKeyShareIn(EventId room) {
      return post instanceof React reaction && reaction.target().equals(room);
    }
  }

  record Redact(EventId target, String reason) implements Action {
    public Redact(EventId target) {
      this(target, "");
    }
  }

  /**
   * Restores withdrawn talk. A gateway or home server needs no membership for that.
   *
   * @param retained events that must outlast an overdraft of their badges. They are needs
   */
  record Keep(List<EventId> talk, List<EventId> retained) implements Action {
    public Keep(List<EventId> talk) {
      this(talk, List.of());
    }
  }

  /** In {@link EventId#VENUE}: the version of the rules that a server follows. */
  record AnnounceRules(int version) implements Action {}

  /** In any room, whether or not its author is a member. See {@link Issuances}. */
  record AnnounceBadge(Issuance issuance) implements Action {}

  /** In a server's own room, of which it is no member. */
  record Reserve(Reservation reservation) implements Action {}

  /** In {@link EventId#VENUE}. Only an organiser's counts. See {@link Issuances}. */
  record Disown(UserId badge) implements Action {}

  /** In {@link EventId#VENUE}. */
  record Rename(String name) implements Action {}
}
