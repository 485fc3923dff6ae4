package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Kind;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Judges the talk that a cut rejects by its date, and by what has been lifted since: section 5.5 of
 * the protocol. A cut must be exact where it takes authority away. Where it hides text it need not
 * be, and to hide what was said in good faith is a loss.
 */
final class DatedTalk {
  private final StateGraph graph;
  private final Walk walk;
  private final Authorization authorization;
  private final Revocations revocations;
  private final Predicate<Placed> isAccepted;
  final Liftings liftings;
  final Falls falls;

  /** {@code isAccepted} is only asked about state events. */
  DatedTalk(
      StateGraph graph,
      Contenders contenders,
      Walk walk,
      Cuts cuts,
      Authorization authorization,
      Revocations revocations,
      Predicate<Placed> isAccepted) {
    this.graph = graph;
    this.walk = walk;
    this.authorization = authorization;
    this.revocations = revocations;
    this.isAccepted = isAccepted;
    liftings = new Liftings(graph, walk, cuts);
    falls = new Falls(graph, contenders, walk, authorization, revocations, isAccepted);
  }

  /** For a rejected post that a {@code KEEP} could restore. Null if it stays rejected. */
  @Nullable Verdict ofPost(Placed post) {
    Objections objections = objectionsTo(post);
    if (objections.isLifted()) return Verdict.ACCEPTED;
    boolean folds =
        post.kind() != Kind.REACTION
            && !walk.isBanned(post.roomEvent().sender())
            && objections.areAllAfter(post);
    return folds ? Verdict.UNWITNESSED : null;
  }

  /**
   * For a rejected redaction that suits its target, and that at most a lost badge revokes. Whoever
   * finds a lost device must not be able to delete what its revocation keeps.
   */
  boolean deletes(Placed redaction, Placed target) {
    return target.kind().isPost()
        && target.roomEvent().sender().equals(redaction.roomEvent().sender())
        && (!revocations.revokes(redaction) || revocations.revokes(target));
  }

  /** For rejected talk that a {@code KEEP} could restore. */
  Objections objectionsTo(Placed talk) {
    UserId author = talk.roomEvent().sender();
    List<Placed> acts = new ArrayList<>(revocations.actsRevoking(talk));
    // Nothing else speaks against an author's deletion of her own post.
    if (talk.kind() == Kind.REDACTION) return new Objections(acts, false, false);
    for (Step cut : authorization.removalsAgainst(talk)) {
      Step removal = liftings.removalBehind(cut, author);
      if (wasSaidUnder(cut, talk)) acts.add(cut.event());
      else if (!liftings.isBackSince(removal, talk))
        acts.add(orItsRenewal(cut.event(), removal, talk));
    }
    for (Step cut : authorization.demotionsAgainst(talk))
      if (!liftings.liftsDemotion(cut, author)) acts.add(cut.event());

    Placed join = requireNonNull(graph.membershipOf(talk));
    Step anchor = walk.footing(join);
    boolean lacksJoin =
        !isAccepted.test(join)
            && (wasSaidUnder(anchor, talk) || !liftings.isBackSince(anchor, talk));
    if (lacksJoin)
      for (Placed act : falls.behind(join))
        acts.add(wasSaidUnder(anchor, talk) ? act : orItsRenewal(act, anchor, talk));
    List<Placed> lostLevels = new ArrayList<>();
    boolean isFinal = false;
    if (authorization.isTooLow(talk)) {
      List<Placed> levels = falls.fallenLevelsOf(talk);
      isFinal = levels.isEmpty();
      if (!liftings.mayPost(author)) lostLevels.addAll(levels);
    }
    boolean isLifted = acts.isEmpty() && !lacksJoin && lostLevels.isEmpty() && !isFinal;
    for (Placed levels : lostLevels) acts.addAll(falls.behind(levels));
    return new Objections(acts, isLifted, isFinal);
  }

  /** An act that an open room had lifted binds again from that room's closing, and no earlier. */
  private Placed orItsRenewal(Placed act, Step since, Placed talk) {
    Placed closing = liftings.shutOutAgainBy(since, talk.roomEvent().sender());
    boolean renews =
        closing != null && closing.time() > act.time() && Objections.isDatedBefore(talk, closing);
    return renews ? requireNonNull(closing) : act;
  }

  /** An unban lets its subject speak again. It does not publish what was written meanwhile. */
  private boolean wasSaidUnder(Step step, Placed talk) {
    if (!step.banned() || Objections.isDatedBefore(talk, step.event())) return false;
    Step unban = liftings.unbanAfter(step, talk.roomEvent().sender());
    return unban == null || Objections.isDatedBefore(talk, unban.event());
  }
}
