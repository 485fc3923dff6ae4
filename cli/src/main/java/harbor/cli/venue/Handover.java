package harbor.cli.venue;

import static java.util.Objects.requireNonNull;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Issuances;
import harbor.room.Lineages;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.Thefts;
import harbor.room.event.Body.Setting;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Issuance;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each replacement badge the bans and levels of the badge that it replaces. To the rules it
 * is a new user. See {@link Inheritance}.
 *
 * <p>A device that is used for only one run signs it all. The folder's own chains thus need nobody
 * else's events.
 */
final class Handover {
  private final VenueFolder venue;
  private final LiveVenue live;
  private final History history;
  private final Confirmation confirmation;
  private final Consumer<String> notes;
  private @Nullable Device signer;

  Handover(VenueFolder venue, LiveVenue live, Confirmation confirmation, Consumer<String> notes) {
    this.confirmation = confirmation;
    this.venue = venue;
    this.live = live;
    this.history = live.history();
    this.notes = notes;
  }

  /**
   * @param force whether a history will do that may lack the latest bans and demotions
   */
  void toAll(List<Replacement> all, boolean force) throws IOException, Refused {
    announce(all);
    // A blind cut would undo what the holder has done since with a badge that is in use.
    List<Replacement> due =
        all.stream().filter(each -> each.isFresh() || live.isCaughtUp()).toList();
    if (due.isEmpty()) return;
    if (!live.isCaughtUp()) requireLeaveToGoOnBlindly(due, force);
    due.stream().filter(Replacement::isFresh).forEach(this::noteTheft);
    for (Replacement each : due) handOverVenueBan(each);
    for (Placed creation : live.store().creations()) {
      handOver(requireNonNull(history.room(creation.id())), due);
    }
  }

  /** So that desks and the app know these badges for one person's. */
  private void announce(List<Replacement> all) throws Refused {
    Lineages announced = new Issuances(venue.venue()).in(history);
    for (Replacement each : all) {
      UserId badge = each.badge().user();
      for (Register.Entry earlier : each.earlier()) {
        // A desk would give back the levels that were taken away with an organiser's role.
        if (earlier.role() != each.badge().role()) break;
        if (!announced.includes(badge) && !venue.desks().contain(badge)) {
          Issuance.Claims claims = new Issuance.Claims(badge, earlier.user(), 0);
          Issuance issuance = Issuance.sign(venue.venue(), venue.organiser(), null, claims);
          sign(EventId.VENUE, new Action.AnnounceBadge(issuance));
        }
        badge = earlier.user();
      }
    }
  }

  private void requireLeaveToGoOnBlindly(List<Replacement> fresh, boolean force)
      throws IOException {
    String badges = String.join(", ", fresh.stream().map(Replacement::toString).toList());
    // No later run looks at a badge that was issued by hand.
    boolean isFinal = fresh.get(0).badge().holder().isEmpty();
    if (live.data() == null && !force) {
      throw new IOException(
          ("no server's history is at hand, so a ban could be lost with the new badge %s. Nothing"
                  + " was changed: name a server's data folder with --history, or give --force if"
                  + " the earlier badge was never used")
              .formatted(badges));
    }
    // A revocation that went by a history has checked it just now, or was told not to.
    if (!force
        && !fresh.stream().allMatch(each -> venue.wasRevokedByHistory(each.earlier().get(0)))) {
      throw new IOException(
          ("the node in %s is stopped, alone or catching up, so a ban or a demotion could be lost"
                  + " with the new badge %s. Nothing was changed: try again when it is up to date,"
                  + " name another with --history, or give --force")
              .formatted(live.data(), badges));
    }
    notes.accept(
        "The latest bans may not have been handed on to %s. %s"
            .formatted(
                badges,
                isFinal
                    ? "See to them in the app."
                    : "The next run with a server that is up to date does that."));
  }

  private void handOverVenueBan(Replacement replacement) throws IOException, Refused {
    UserId heir = replacement.badge().user();
    if (replacement.badge().role() != Role.ATTENDEE || history.isBanned(heir)) return;
    Register.Entry banned = replacement.decidedOnlyEarlier(history.bannedUsers());
    if (banned == null || Thefts.in(history).include(banned.user())) return;
    String fact = "The earlier badge %s is banned from the venue".formatted(banned.user());
    if (Inheritance.mayIncludeVenueBan(history, heir, banned.user())
        && (isSurelyEarned(replacement, banned)
            || confirmation.isGiven(
                "%s, so %s will be too. Say no if a thief earned that."
                    .formatted(fact, replacement),
                heir.toString()))) {
      sign(EventId.VENUE, new Action.Ban(heir));
      notes.accept(replacement + " is banned from the venue, as the earlier badge was.");
    } else {
      notes.accept(
          "%s, but %s is not. If its holder earned that, ban it in the app, or revoke it."
              .formatted(fact, replacement));
    }
  }

  /**
   * Not if the ban came late, was passed over before, or is of a used badge that kept nothing or
   * that a desk's thief could copy.
   */
  private boolean isSurelyEarned(Replacement replacement, Register.Entry banned) {
    return replacement.isFresh()
        && !venue.desks().contain(banned.user())
        && banned.equals(replacement.earlier().get(0))
        && (venue.wasRevokedByHistory(banned) || history.badgeOf(banned.user()) == null);
  }

  private void noteTheft(Replacement fresh) {
    UserId earlier = fresh.earlier().get(0).user();
    if (Thefts.in(history).include(earlier))
      notes.accept(
          "%s was stolen, so %s gets none of its bans or mutes.".formatted(earlier, fresh));
  }

  private void handOver(Room room, List<Replacement> due) throws Refused {
    Inheritance inheritance = Inheritance.in(room, history, due);
    List<Action> steps = inheritance.stepsFor(VenueFolder.FOUNDER, room);
    if (steps.isEmpty() && inheritance.hasBanInClosed(room))
      notes.accept(
          "'%s' is closed, so only a member can see to it that %s there."
              .formatted(room.setting(Setting.NAME), String.join(" and ", inheritance.results())));
    if (steps.isEmpty()) return;
    for (Action step : steps) sign(room.id(), step);
    for (String result : inheritance.results()) {
      notes.accept(
          "In '%s', %s, like the earlier badge.".formatted(room.setting(Setting.NAME), result));
    }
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
