package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.KEEP;
import static harbor.room.event.Kind.PROFILE;
import static harbor.room.event.Kind.REDACTION;
import static harbor.room.event.Kind.RETIRE;
import static harbor.room.event.Kind.SETTING;
import static harbor.room.model.Terms.body;
import static harbor.room.model.Terms.is;
import static harbor.room.model.Terms.sender;
import static harbor.room.model.Terms.subject;
import static harbor.room.state.Verdict.ACCEPTED;
import static harbor.room.state.Verdict.LEVEL_TOO_LOW;
import static harbor.room.state.Verdict.REVOKED;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import java.util.List;
import java.util.stream.Stream;

/** What binds a badge in every room: revocations, retirements and bans from the venue. */
final class Sanctions {
  private final Placement placement;
  private final List<Revocation> revocations;

  /** The accepted bans and retirements. */
  private final List<Placed> acts;

  Sanctions(Placement placement) {
    this.placement = placement;
    List<Placed> all = placement.inOrder();
    revocations = Placement.only(Revocation.class, all.stream().map(Placed::event).toList());
    acts =
        all.stream()
            .filter(each -> is(each, BAN, RETIRE) && each.room().equals(EventId.VENUE))
            .filter(each -> verdict(each) == ACCEPTED)
            .toList();
  }

  static boolean covers(Revocation revocation, DeviceId device) {
    return revocation.device() == null
        ? isInRange(revocation, device.user())
        : device.equals(revocation.device());
  }

  private static boolean isInRange(Revocation revocation, UserId user) {
    return revocation.user().number() <= user.number()
        && user.number() <= revocation.lastUser().number();
  }

  /** Of a ban or a retirement in the venue's room. */
  Verdict verdict(Placed act) {
    if (placement.isVoid(act) || revoking(act).findAny().isPresent()) return REVOKED;
    boolean isEntitled =
        placement.hasOnly(Role.ORGANISER, sender(act))
            && (placement.overdrawn.badges.contains(subject(act))
                || placement.hasOnly(Role.ATTENDEE, subject(act)));
    return isEntitled ? ACCEPTED : LEVEL_TOO_LOW;
  }

  boolean isBanned(UserId user) {
    return against(user, BAN).findAny().isPresent();
  }

  boolean coverWholeBadge(UserId user) {
    return against(user, BAN, RETIRE).findAny().isPresent()
        || revocations.stream().anyMatch(each -> each.device() == null && isInRange(each, user));
  }

  boolean revokes(Placed event) {
    return bars(event)
        || (is(event, PROFILE) && placement.overdrawn.isOverdrawn(event.id()))
        || revoking(event).findAny().isPresent()
        || retiring(event).findAny().isPresent();
  }

  /** Whether it is revoked so that no {@code KEEP} can restore it. */
  boolean bars(Placed event) {
    return placement.isVoid(event)
        || (is(event, Kind.MESSAGE, Kind.EDIT, Kind.REACTION, PROFILE) && isErased(sender(event)))
        || against(sender(event), BAN).anyMatch(ban -> isTakenBy(ban, event))
        || revoking(event).anyMatch(each -> each.reason() != Revocation.Reason.LOST)
        || retiring(event)
            .anyMatch(each -> ((Body.Retire) body(each)).why() != Revocation.Reason.LOST);
  }

  boolean isErased(UserId user) {
    return against(user, RETIRE)
            .anyMatch(each -> ((Body.Retire) body(each)).why() == Revocation.Reason.ERASED)
        || revocations.stream()
            .anyMatch(
                each ->
                    each.reason() == Revocation.Reason.ERASED
                        && each.device() == null
                        && isInRange(each, user));
  }

  /** The revocations, retirements and bans from the venue that revoke it. */
  List<Placed> actsThatRevoke(Placed event) {
    Stream<Placed> bans = against(sender(event), BAN).filter(ban -> isTakenBy(ban, event));
    return Stream.concat(
            revoking(event).map(each -> placement.get(each.id())),
            Stream.concat(retiring(event), bans))
        .toList();
  }

  private boolean isTakenBy(Placed ban, Placed event) {
    boolean affectsOthers =
        (Terms.isState(event) && !is(event, SETTING)) || is(event, REDACTION, KEEP);
    return !affectsOthers || !placement.keeps(Terms.cut(ban), event);
  }

  private Stream<Revocation> revoking(Placed event) {
    return revocations.stream()
        .filter(each -> covers(each, event.roomEvent().device()))
        .filter(each -> !placement.keeps(each.cut(), event));
  }

  private Stream<Placed> retiring(Placed event) {
    return against(sender(event), RETIRE).filter(each -> !placement.keeps(Terms.cut(each), event));
  }

  private Stream<Placed> against(UserId user, Kind... kinds) {
    return acts.stream().filter(act -> is(act, kinds) && subject(act).equals(user));
  }
}
