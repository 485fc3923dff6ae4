package harbor.node.signing;

import harbor.node.commit.Group;
import harbor.node.commit.Request;
import harbor.node.commit.StoredHistory;
import harbor.node.commit.Write;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.wire.Malformed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Composes an event for a device whose key is in a browser, and stores nothing. The event's
 * signature is a placeholder: the browser signs it, and it comes back as an {@link Upload}.
 */
public record Drafting(
    Request request,
    DraftTerms terms,
    CompletableFuture<Placed> draft,
    StoredHistory archive,
    Readiness readiness,
    Signing signing)
    implements Write {
  /** Beyond so many of a device's later events, an event that is put back starts a new chain. */
  private static final int STEPS_BACK_MAX = 256;

  @Override
  public Runnable apply(Group group) throws Refused {
    // The browser uploads its past before it asks for a draft, so there is none to wait for.
    readiness.born(request.author().id());
    readiness.check(request);
    signing.timeCreditor().prepareForGuest(request.author().id(), request.room());
    try {
      long time =
          Math.max(terms.notBefore(), archive.time.timeToSign(request.room(), archive.history()));
      long now = archive.time.dateToSign(request.room(), request.action());
      RoomEvent event =
          signing
              .keptLists()
              .composeForGuest(
                  lists ->
                      archive
                          .history()
                          .compose(
                              request.author(),
                              request.room(),
                              action(),
                              now,
                              time,
                              null,
                              lists,
                              terms.isSafe()));
      Placed usual = archive.history().placeOf(withTips(event));
      Placed placed =
          terms.isExact() && usual.kind().isPost()
              ? archive.history().placeOf(putBack(usual))
              : usual;
      return () -> {
        readiness.signed(request.author().id(), request.room());
        draft.complete(placed);
      };
    } catch (Refused refusal) {
      throw readiness.qualify(refusal, request, archive.history());
    }
  }

  private Action action() {
    Action asked = request.action();
    return terms.share() != null && asked.isPost()
        ? Action.Sealed.blank(asked, terms.share())
        : asked;
  }

  private RoomEvent withTips(RoomEvent event) throws Refused {
    Body body = event.body();
    if (body instanceof Body.SetPower set) {
      body = new Body.SetPower(set.levels(), withTips(set.cut()), set.replaced());
    } else if (body instanceof Body.SetMembership set && !terms.tips().isEmpty()) {
      body =
          new Body.SetMembership(
              set.kind(), set.subject(), set.prior(), withTips(set.cut()), set.reason());
    }
    if (terms.tips().isEmpty() || body.equals(event.body())) return event;
    Draft wider =
        new Draft(
            request.room(),
            event.sequence(),
            event.previous(),
            event.clock(),
            event.advance(),
            null,
            event.citations(),
            List.of(),
            body);
    try {
      RoomEvent signed = request.author().sign(wider);
      archive.history().requireAllowanceFor(signed);
      return signed;
    } catch (Malformed tooLarge) {
      throw new Refused(Refused.Reason.MALFORMED, "its cut would be too large");
    }
  }

  private Cut withTips(Cut cut) {
    Set<EventId> all = new LinkedHashSet<>(terms.tips());
    boolean isMarked = cut.isMarkedIn(request.room());
    if (isMarked) all.add(request.room());
    for (EventId tip : cut.all()) if (all.size() < Cut.TIPS_MAX) all.add(tip);
    List<EventId> tips = new ArrayList<>();
    List<EventId> talkTips = new ArrayList<>();
    for (EventId tip : all) {
      // What this node lacks is taken for talk, which holds up no cut.
      Placed placed = placed(tip);
      boolean isMark = isMarked && tip.equals(request.room());
      (placed == null || placed.event().isTalk() || isMark ? talkTips : tips).add(tip);
    }
    return Cut.at(tips, talkTips);
  }

  /** The same post, on a branch that leaves its device's chain at the time that it is to have. */
  private RoomEvent putBack(Placed usual) throws Refused {
    Placed previous = placed(usual.previous());
    for (int steps = 0; previous != null && previous.time() >= terms.notBefore(); steps++)
      previous = steps < STEPS_BACK_MAX ? placed(previous.previous()) : null;
    Placed basis = placed(usual.membership());
    long time = Math.min(terms.notBefore(), archive.history().reachAfter(basis));
    if (basis != null && basis.time() >= time)
      throw new Refused(Refused.Reason.UNKNOWN_TARGET, "its author joined later");
    if (previous != null && previous.time() >= time) previous = null;
    for (Placed answered : Arrays.asList(placed(usual.target()), placed(usual.threadRoot()))) {
      if (answered != null && answered.time() >= time)
        throw new Refused(Refused.Reason.UNKNOWN_TARGET, "what it answers comes later");
    }
    RoomEvent event = usual.roomEvent();
    return request
        .author()
        .sign(
            new Draft(
                request.room(),
                previous == null ? 0 : previous.roomEvent().sequence() + 1,
                previous == null ? null : previous.id(),
                event.clock(),
                time - event.clock(),
                event.target(),
                new Citations(
                    usual.power(),
                    usual.membership(),
                    stillNeeded(event.citations().after(), time)),
                List.of(),
                event.body(),
                previous == null ? 0 : time - previous.time()));
  }

  /** State and the key share. The event no longer follows the talk, or later invitations. */
  private List<EventId> stillNeeded(List<EventId> ids, long time) {
    List<EventId> state = new ArrayList<>();
    for (EventId id : ids) {
      Placed cited = placed(id);
      if (cited != null && cited.kind() == Kind.INVITE && cited.time() >= time) continue;
      if (id.equals(terms.share()) || (cited != null && cited.kind().isState())) state.add(id);
    }
    return state;
  }

  private @Nullable Placed placed(@Nullable EventId id) {
    return id == null ? null : archive.history().placed(id);
  }

  @Override
  public void refuse(Refused refusal) {
    draft.completeExceptionally(refusal);
  }
}
