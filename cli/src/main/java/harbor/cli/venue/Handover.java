package harbor.cli.venue;

import static java.util.Objects.requireNonNull;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Body.Setting;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each replacement badge the bans and levels of the badge that it replaces. To the rules it
 * is a new user.
 *
 * <p>In each room, the latest of a person's badges about which anybody has decided anything is the
 * one that counts. So a second run signs nothing again, what moderators decide about the new badge
 * stays, and a ban that comes in late is still handed on.
 *
 * <p>A device that is used for only one run signs it all. The folder's own chains thus need nobody
 * else's events.
 */
final class Handover {
  private final VenueFolder venue;
  private final LiveVenue live;
  private final History history;
  private final Consumer<String> notes;
  private @Nullable Device signer;

  Handover(VenueFolder venue, LiveVenue live, Consumer<String> notes) {
    this.venue = venue;
    this.live = live;
    this.history = live.history();
    this.notes = notes;
  }

  /**
   * @param force whether a history will do that may lack the latest bans and demotions
   */
  void toAll(List<Replacement> all, boolean force) throws IOException, Refused {
    // A blind cut would undo what the holder has done since with a badge that is in use.
    List<Replacement> due =
        all.stream().filter(each -> each.isFresh() || live.isCaughtUp()).toList();
    if (due.isEmpty() || !(live.isCaughtUp() || mayGoOnBlindly(due, force))) return;
    for (Replacement each : due) handOverVenueBan(each);
    for (Placed creation : live.store().creations()) {
      handOver(requireNonNull(history.room(creation.id())), due);
    }
  }

  private boolean mayGoOnBlindly(List<Replacement> fresh, boolean force) throws IOException {
    String badges = String.join(", ", fresh.stream().map(Replacement::toString).toList());
    if (live.data() == null && !force) {
      notes.accept(
          ("No server's history is at hand, so no ban and no level was handed on to %s. Run this"
                  + " again with --history and a gateway's data folder, or see to them in the app.")
              .formatted(badges));
      return false;
    }
    // A revocation that went by a history has checked it just now, or was told not to.
    if (!force && !fresh.stream().allMatch(each -> venue.keepsAnythingOf(each.earlier().get(0)))) {
      throw new IOException(
          ("the node in %s is stopped, alone or catching up, so a ban or a demotion could be lost"
                  + " with the new badge %s. Nothing was changed: try again when it is up to date,"
                  + " name another with --history, or give --force")
              .formatted(live.data(), badges));
    }
    notes.accept(
        "The latest bans may not have been handed on to %s. The next run with a server that is up to date does that."
            .formatted(badges));
    return true;
  }

  private void handOverVenueBan(Replacement replacement) throws Refused {
    UserId heir = replacement.badge().user();
    if (replacement.badge().role() != Role.ATTENDEE || history.isBanned(heir)) return;
    if (replacement.earlier().stream().noneMatch(each -> history.isBanned(each.user()))) return;
    sign(EventId.VENUE, new Action.Ban(heir));
    notes.accept(replacement + " is banned from the venue, as the earlier badge was.");
  }

  private void handOver(Room room, List<Replacement> due) throws Refused {
    Decided decided = decidedIn(room);
    PowerLevels levels = room.levels();
    List<Action> actions = new ArrayList<>();
    List<String> results = new ArrayList<>();
    for (Replacement each : due) {
      Register.Entry heir = each.badge();
      if (heir.role() == Role.ORGANISER && room.joinRule() == JoinRule.PUBLIC) continue;
      Register.Entry banned = each.decidedOnlyEarlier(decided.bans());
      if (banned != null && room.membership(banned.user()) == Membership.BANNED) {
        actions.add(new Action.Ban(heir.user(), banOf(banned.user(), room).reason()));
        results.add(each + " is banned");
      }
      Register.Entry ranked = each.decidedOnlyEarlier(decided.levels());
      // A badge is also replaced to take an organiser's role away.
      if (ranked == null || (ranked.role() != heir.role() && heir.role() != Role.ORGANISER))
        continue;
      int level = levelOf(ranked.user(), room);
      if (level == levels.of(heir.user())) continue;
      levels = levels.with(heir.user(), level);
      results.add(each + " has the level " + level);
    }
    if (!levels.equals(room.levels())) actions.add(new Action.SetPower(levels));
    if (actions.isEmpty()) return;
    boolean isMember = room.membership(VenueFolder.FOUNDER) == Membership.JOINED;
    // Nobody comes into such a room without an invitation, and the venue has no rights there.
    if (!isMember && room.joinRule() != JoinRule.PUBLIC) return;
    if (!isMember) sign(room.id(), new Action.Join());
    for (Action action : actions) sign(room.id(), action);
    if (!isMember) sign(room.id(), new Action.Leave());
    for (String result : results) {
      notes.accept(
          "In '%s', %s, like the earlier badge.".formatted(room.setting(Setting.NAME), result));
    }
  }

  /** The users whom a ban or unban of a room is about, and those who ever had a level there. */
  private record Decided(Set<UserId> bans, Set<UserId> levels) {}

  private Decided decidedIn(Room room) {
    Decided decided = new Decided(new HashSet<>(), new HashSet<>());
    for (Placed each : history.stateEvents(room.id())) {
      if (!each.kind().governs() || !history.verdict(each).isAccepted()) continue;
      Body body = each.roomEvent().body();
      if (body instanceof Body.Create create) {
        decided.levels().add(each.roomEvent().sender());
        decided.levels().addAll(create.levels().users().keySet());
      } else if (body instanceof Body.SetPower set) {
        decided.levels().addAll(set.levels().users().keySet());
      } else if (each.kind() == Kind.BAN || each.kind() == Kind.UNBAN) {
        decided.bans().add(each.subject());
      }
    }
    return decided;
  }

  private static Body banOf(UserId user, Room room) {
    return requireNonNull(room.member(user)).since().roomEvent().body();
  }

  /** Nobody can be made a room's creator, so that badge hands on every right. */
  private static int levelOf(UserId user, Room room) {
    PowerLevels levels = room.levels();
    return user.equals(room.creation().roomEvent().sender())
        ? Collections.max(levels.needed().values())
        : levels.of(user);
  }

  private void sign(EventId room, Action action) throws Refused {
    if (signer == null) {
      signer = venue.newFounderDevice();
      keep(signer.enrolment());
    }
    keep(history.compose(signer, room, action, System.currentTimeMillis()));
  }

  private void keep(Event event) {
    history.add(event);
    venue.add(event);
  }
}
