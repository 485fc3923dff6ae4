package harbor.room;

/** The answer to the first question about an event: may I store and relay it? */
public enum Admission {
  STORED,
  ALREADY_HELD,
  /** No enrolment of its device is held yet. It was not stored; offer it again later. */
  UNKNOWN_DEVICE,
  /** Under every enrolment held. Two keys of a badge can share a tag, so it may yet pass. */
  BAD_SIGNATURE,
  /** Its badge has signed more than it may. */
  OVERDRAWN,
  /** It is a stub, and nothing that orders its erasure is held yet. */
  UNWARRANTED,
  /** The event is over, and the node stores nothing more. */
  TOO_LATE
}
