package harbor.room.event;

import harbor.room.identity.Badge;
import harbor.room.identity.UserId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Limits;
import harbor.room.wire.Malformed;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link RoomEvent} says. Each record checks its own limits. */
public sealed interface Body {
  int TEXT_BYTES_MAX = 8_000;
  int REASON_BYTES_MAX = 500;

  Kind kind();

  /** The events that the body names, all of which the event needs. */
  default List<EventId> needs() {
    return List.of();
  }

  /** Those that it cannot be placed without. A ban does not wait for the flood that it ends. */
  default List<EventId> blockingNeeds() {
    return needs();
  }

  /** The cut that it carries, which for most kinds keeps nothing. */
  default Cut cut() {
    return Cut.KEEPS_NOTHING;
  }

  /** The first event of the thread that this message is in, if it is in one. */
  default @Nullable EventId threadRoot() {
    return this instanceof Message message ? message.options().thread() : null;
  }

  /** Why its author did it, for people to read. Empty if none is given, or the kind has none. */
  default String reason() {
    return "";
  }

  /**
   * Founds a room, and counts as its creator's join.
   *
   * @param isSealed whether its posts are end-to-end encrypted. No rule reads it
   */
  record Create(JoinRule rule, PowerLevels levels, boolean isSealed) implements Body {
    public Create(JoinRule rule, PowerLevels levels) {
      this(rule, levels, false);
    }

    public Create {
      Malformed.unless(rule == JoinRule.INVITE || !isSealed, Flaw.BAD_SHAPE);
    }

    @Override
    public Kind kind() {
      return Kind.CREATE;
    }
  }

  /**
   * Changes those entries in which its levels differ from the ones that its author saw.
   *
   * @param cut holds the tips of everyone whose level is lowered
   * @param replaced the levels that its author saw. Null in the older form, which replaces the
   *     whole table, and which only version 2 has
   */
  record SetPower(PowerLevels levels, Cut cut, @Nullable PowerLevels replaced) implements Body {
    public SetPower(PowerLevels levels, Cut cut) {
      this(levels, cut, null);
    }

    @Override
    public Kind kind() {
      return Kind.SET_POWER;
    }

    @Override
    public List<EventId> needs() {
      return cut.tips();
    }
  }

  /**
   * @param prior the rule that this replaces; null for the room's first
   * @param kept on closing a room, all whose joins the author had seen, ascending
   * @param rejoins on closing a room, the joins of those who were ever thrown out of it
   */
  record SetJoinRule(JoinRule rule, @Nullable EventId prior, List<UserId> kept, Cut rejoins)
      implements Body {
    public SetJoinRule {
      kept = Limits.ascending(kept, Event.BYTES_MAX);
      boolean keepsNothing = kept.isEmpty() && rejoins.isEmpty();
      Malformed.unless(rule == JoinRule.INVITE || keepsNothing, Flaw.BAD_SHAPE);
    }

    @Override
    public Kind kind() {
      return Kind.SET_JOIN_RULE;
    }

    @Override
    public Cut cut() {
      return rejoins;
    }

    @Override
    public List<EventId> needs() {
      List<EventId> needs = new ArrayList<>(rejoins.tips());
      if (prior != null) needs.add(prior);
      return needs;
    }
  }

  /**
   * A ban, kick, unban or invitation of someone else. Only bans and kicks have tips in their cut.
   *
   * @param prior the subject's membership as the author saw it
   * @param reason for people to read; empty if none is given, here as in the other bodies
   */
  record SetMembership(Kind kind, UserId subject, @Nullable EventId prior, Cut cut, String reason)
      implements Body {
    public SetMembership(Kind kind, UserId subject, @Nullable EventId prior, Cut cut) {
      this(kind, subject, prior, cut, "");
    }

    public SetMembership {
      Limits.text(reason, REASON_BYTES_MAX);
      boolean removes = kind == Kind.BAN || kind == Kind.KICK;
      boolean grants = kind == Kind.UNBAN || kind == Kind.INVITE;
      Malformed.unless(removes || (grants && cut.isEmpty()), Flaw.BAD_SHAPE);
    }

    @Override
    public List<EventId> needs() {
      List<EventId> needs = new ArrayList<>(cut.tips());
      if (prior != null) needs.add(prior);
      return needs;
    }

    @Override
    public List<EventId> blockingNeeds() {
      if (kind != Kind.BAN) return needs();
      return prior == null ? List.of() : List.of(prior);
    }
  }

  /**
   * @param rule the join rule that it relies on; null for the room's first
   */
  record Join(@Nullable EventId rule, String reason) implements Body {
    public Join(@Nullable EventId rule) {
      this(rule, "");
    }

    public Join {
      Limits.text(reason, REASON_BYTES_MAX);
    }

    @Override
    public Kind kind() {
      return Kind.JOIN;
    }

    @Override
    public List<EventId> needs() {
      return rule == null ? List.of() : List.of(rule);
    }
  }

  record Leave(String reason) implements Body {
    public Leave() {
      this("");
    }

    public Leave {
      Limits.text(reason, REASON_BYTES_MAX);
    }

    @Override
    public Kind kind() {
      return Kind.LEAVE;
    }
  }

  /** A piece of room state that grants nothing. */
  record Setting(String key, String value) implements Body {
    public static final String NAME = "name";
    public static final String TOPIC = "topic";

    /** The seconds that a member waits between two messages. */
    public static final String SLOW_MODE = "slow_mode";

    /** "true" while nobody is to post. */
    public static final String ARCHIVED = "archived";

    /** "true" while the poster's visitors are not to post: in the announcements, in any room. */
    public static final String CLOSED_TO_VISITORS = "closed_to_visitors";

    /** In the announcements: where phones dial, as HOST:PORT, with commas between. */
    public static final String HOME = "home";

    /** In the announcements: the gateways' IPv4 addresses, with commas between. */
    public static final String GATEWAYS = "gateways";

    /** In the announcements: the organisers' badges, as u3, with commas between. */
    public static final String STAFF = "staff";

    /** "true" in the room that every badge follows, and that speaks for the venue. */
    public static final String ANNOUNCEMENTS = "announcements";

    /** In the announcements: the name of the conference. */
    public static final String EVENT = "event";

    /** In the announcements: the app's address, which is printed on door signs. */
    public static final String ADDRESS = "address";

    public Setting {
      Limits.text(key, 64);
      Limits.text(value, TEXT_BYTES_MAX);
    }

    /** Whether the apps would take it for the organisers' word, as they do an urgent pin. */
    public boolean speaksForVenue() {
      return switch (key) {
        case ANNOUNCEMENTS, EVENT, ADDRESS, HOME, GATEWAYS -> true;
        default ->
            key.startsWith("pin.") && (value.equals("urgent") || value.startsWith("urgent $"));
      };
    }

    @Override
    public Kind kind() {
      return Kind.SETTING;
    }
  }

  /** With a target, a reply. */
  record Message(String text, MessageOptions options) implements Body {
    public Message(String text) {
      this(text, MessageOptions.PLAIN);
    }

    public Message {
      Limits.text(text, TEXT_BYTES_MAX);
    }

    @Override
    public Kind kind() {
      return Kind.MESSAGE;
    }
  }

  record Edit(String text) implements Body {
    public Edit {
      Limits.text(text, TEXT_BYTES_MAX);
    }

    @Override
    public Kind kind() {
      return Kind.EDIT;
    }
  }

  record Reaction(String key) implements Body {
    public Reaction {
      Limits.text(key, 64);
    }

    @Override
    public Kind kind() {
      return Kind.REACTION;
    }
  }

  record Redaction(String reason) implements Body {
    public Redaction() {
      this("");
    }

    public Redaction {
      Limits.text(reason, REASON_BYTES_MAX);
    }

    @Override
    public Kind kind() {
      return Kind.REDACTION;
    }
  }

  /** The sender's display name, for the whole venue. */
  record Profile(String name) implements Body {
    public Profile {
      Limits.text(name, Badge.NAME_BYTES_MAX);
    }

    @Override
    public Kind kind() {
      return Kind.PROFILE;
    }
  }

  /**
   * The home server's word that it holds these events and all that they need.
   *
   * @param prefixes the first eight bytes of each id, ascending as signed numbers
   */
  record HomeReceipt(List<Long> prefixes) implements Body {
    public static final int COUNT_MAX = 256;

    public HomeReceipt {
      prefixes = Limits.ascending(prefixes, COUNT_MAX);
    }

    @Override
    public Kind kind() {
      return Kind.HOME_RECEIPT;
    }
  }

  /**
   * Vouches for earlier talk in its room, which is then accepted although a cut leaves it out.
   *
   * @param talk ascending. They are no needs
   */
  record Keep(List<EventId> talk) implements Body {
    public static final int COUNT_MAX = 256;

    /** No event has this id. One that lists it is <em>marked</em>, and judged by version 4. */
    public static final EventId MARK = new EventId(-1, -1, -1);

    /** Nor this one. A server's that lists it vouches for joins, against the closings it lists. */
    public static final EventId JOINS_MARK = new EventId(-1, -1, -2);

    public Keep {
      talk = Limits.ascending(talk, COUNT_MAX);
    }

    /** Whether it lists {@link EventId#VENUE}, and so ends waits for links but restores nothing. */
    public boolean onlyReleases() {
      return lists(EventId.VENUE);
    }

    public boolean lists(EventId id) {
      return Collections.binarySearch(talk, id) >= 0;
    }

    @Override
    public Kind kind() {
      return Kind.KEEP;
    }
  }

  /** An organiser's revocation of one attendee's badge, as lost, stolen or erased. */
  record Retire(UserId subject, Revocation.Reason why, Cut cut) implements Body {
    public Retire {
      Malformed.unless(
          why != Revocation.Reason.ENDED && why != Revocation.Reason.OVER, Flaw.OUT_OF_RANGE);
    }

    @Override
    public Kind kind() {
      return Kind.RETIRE;
    }

    @Override
    public List<EventId> needs() {
      return cut.tips();
    }
  }

  /** A server's word on the version of the rules that it follows. Its form never changes. */
  record Rules(int version) implements Body {
    /** Rules can change while the form of events, {@link Event#VERSION}, does not. */
    public static final int LATEST = 6;

    @Override
    public Kind kind() {
      return Kind.RULES;
    }
  }

  /**
   * A body that this version cannot read. It is stored and carried like any other and never shown,
   * so that phones of two versions can share a hall.
   *
   * @param code the kind in its header
   */
  record Opaque(int code, ByteBuffer content) implements Body {
    public Opaque {
      Malformed.unless(Kind.OPAQUE_CODE_MIN <= code && code <= Kind.CODE_MAX, Flaw.OUT_OF_RANGE);
      content = content.asReadOnlyBuffer();
    }

    @Override
    public ByteBuffer content() {
      return content.duplicate();
    }

    @Override
    public Kind kind() {
      return Kind.OPAQUE;
    }
  }
}
