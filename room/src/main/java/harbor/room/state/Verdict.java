package harbor.room.state;

import harbor.room.event.Kind;

/** Whether a placed event counts, and if not, why. It can change as other events arrive. */
public enum Verdict {
  ACCEPTED,
  /**
   * Beyond the cut of a revoked badge or device, withdrawn by a ban from the venue, or void since
   * its badge is overdrawn.
   */
  REVOKED,
  /** Its kind does not belong in this room, or its target is in another. */
  WRONG_ROOM,
  BANNED,
  KICKED,
  NOT_JOINED,
  NOT_INVITED,
  LEVEL_TOO_LOW,
  /** Beyond the cut of a demotion, and it needed what was taken. */
  DEMOTED,
  /** A power event that was allowed where it was made, but not where the resolved order puts it. */
  OVERRULED,
  /** An invitation of someone who is banned. */
  SUBJECT_BANNED,
  /**
   * An edit of someone else's message, an edit or redaction of what is void or cannot have one, or
   * a post that is ordered before what it answers.
   */
  BAD_TARGET,
  /** This version cannot read it. */
  UNKNOWN_KIND,
  /** Talk whose link never came. Only a node that had a gap in the room has placed it. */
  STRANDED,
  /**
   * Talk that a cut withdraws, and for which only its author's word speaks: section 5.5 of the
   * protocol. It is not accepted, so it notifies nobody and moves no clock, but it can be read.
   */
  UNWITNESSED;

  public boolean isAccepted() {
    return this == ACCEPTED;
  }

  /** Whether an event of that kind is a line of its room's timeline, folded or not. */
  public boolean shows(Kind kind) {
    return this == ACCEPTED || (this == UNWITNESSED && kind == Kind.MESSAGE);
  }

  /** Whether an edit or a redaction with this verdict can change how its target reads. */
  public boolean amends() {
    return this == ACCEPTED || this == UNWITNESSED;
  }
}
