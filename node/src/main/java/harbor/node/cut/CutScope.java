package harbor.node.cut;

import harbor.node.commit.Request;
import harbor.node.commit.StoredHistory;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Cut;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Right;
import harbor.room.graph.CutBuilder;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events that an act withdraws if its signer lacks them. This is the one list of the acts that
 * have a cut.
 *
 * @param room {@link EventId#VENUE} for every room
 * @param subjects none if it {@link #spansRoom}
 * @param device the one device of its subject that counts, if not all do
 */
record CutScope(Extent extent, EventId room, List<UserId> subjects, @Nullable DeviceId device) {
  /** A question about so many fits the smallest frame. */
  private static final int SUBJECTS_MAX = 16;

  private static final int LATEST_EVENTS = 256;

  /** The ordinal is sent. */
  enum Extent {
    /** All that the subjects have signed. */
    CHAINS,
    /** What they have done to others. A ban from the venue keeps no talk. */
    ACTS,
    /** Every join and other change of the room's state. */
    STATE,
    /** Anybody's events, since the subjects are too many to name. */
    ROOM
  }

  CutScope(Extent extent, EventId room, List<UserId> subjects) {
    this(extent, room, subjects, null);
  }

  /** What the device's next event in the room must follow. */
  static CutScope ofDevice(DeviceId device, EventId room) {
    return new CutScope(Extent.CHAINS, room, List.of(device.user()), device);
  }

  /** Null if the act has no cut. */
  static @Nullable CutScope of(Request request, History history) {
    Action action = request.action();
    EventId room = request.room();
    if (action instanceof Action.Ban ban) {
      Extent extent = room.equals(EventId.VENUE) ? Extent.ACTS : Extent.CHAINS;
      return new CutScope(extent, room, List.of(ban.user()));
    }
    if (action instanceof Action.Kick kick)
      return new CutScope(Extent.CHAINS, room, List.of(kick.user()));
    if (action instanceof Action.Retire retire)
      return new CutScope(Extent.CHAINS, room, List.of(retire.user()));
    if (action instanceof Action.SetJoinRule set && set.rule() == JoinRule.INVITE)
      return new CutScope(Extent.STATE, room, List.of());
    if (!(action instanceof Action.SetPower set)) return null;
    List<UserId> demoted = List.copyOf(new TreeSet<>(history.demotedBy(room, set.levels())));
    if (demoted.size() > SUBJECTS_MAX) return new CutScope(Extent.ROOM, room, List.of());
    return demoted.isEmpty() ? null : new CutScope(Extent.CHAINS, room, demoted);
  }

  static CutScope read(WireReader in) {
    return new CutScope(
        in.choice(Extent.values()),
        EventId.read(in),
        in.list(SUBJECTS_MAX, UserId::read),
        in.remaining() == 0 ? null : DeviceId.read(in));
  }

  void write(WireWriter out) {
    room.write(out.u8(extent.ordinal()));
    out.list(subjects, UserId::write);
    if (device != null) device.write(out);
  }

  boolean spansVenue() {
    return room.equals(EventId.VENUE);
  }

  /** Whether no server makes good what such an act leaves out, as they do after a ban. */
  boolean isFinal() {
    return spansVenue() || extent == Extent.STATE;
  }

  boolean spansRoom() {
    return extent == Extent.STATE || extent == Extent.ROOM;
  }

  /** Whether the user might be allowed such an act. Nobody else may set the servers searching. */
  boolean isOpenTo(UserId user, History history) {
    if (spansVenue()) return history.isStaff(user);
    Room open = history.room(room);
    if (open == null) return false;
    return history.isStaff(user)
        || user.equals(room.author())
        || Stream.of(Right.KICK, Right.BAN, Right.GOVERN)
            .anyMatch(right -> open.levels().of(user) >= open.levels().neededFor(right));
  }

  /**
   * Whoever has placed these has all that this store has in the scope. The latest come first, since
   * they are the likeliest to be missing.
   */
  List<Placed> tipsIn(StoredHistory storage) {
    History history = storage.history();
    EventStore store = storage.store.events();
    List<Placed> tips =
        new ArrayList<>(
            switch (extent) {
              case CHAINS -> chainEnds(history, store);
              case ACTS -> acts(history, store);
              case STATE -> history.stateEvents(room);
              case ROOM -> store.pageBefore(room, null, LATEST_EVENTS);
            });
    // Nodes hold different events of an overdrawn badge, for good.
    tips.removeIf(each -> history.isOverdrawn(each.id()));
    tips.sort(Comparator.comparingLong(Placed::time).reversed());
    return tips;
  }

  boolean hasPlaced(int hint, StoredHistory storage) {
    return storage.store.events().placedWithHint(hint).stream()
        .anyMatch(
            each -> spansRoom() ? each.room().equals(room) : subjects.contains(each.id().author()));
  }

  private List<Placed> chainEnds(History history, EventStore store) {
    List<Placed> ends = new ArrayList<>();
    for (UserId subject : subjects) {
      List<EventId> rooms = new ArrayList<>(List.of(room));
      if (spansVenue()) rooms.addAll(history.roomsConcerning(subject));
      for (Enrolment enrolment : store.enrolmentsOf(subject)) {
        if (device != null && !device.equals(enrolment.device())) continue;
        for (EventId each : rooms) ends.addAll(history.chainEndsOf(each, enrolment.device()));
      }
    }
    return ends;
  }

  private List<Placed> acts(History history, EventStore store) {
    CutBuilder chains =
        new CutBuilder(store, subjects, CutBuilder.everyRoom(store), history::isVoid);
    List<Placed> acts = new ArrayList<>();
    for (EventId id : chains.forVenueBan(Cut.TIPS_MAX).all()) {
      Placed act = store.placed(id);
      if (act != null && subjects.contains(id.author())) acts.add(act);
    }
    return acts;
  }
}
