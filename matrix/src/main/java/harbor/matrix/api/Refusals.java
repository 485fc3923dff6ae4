package harbor.matrix.api;

import harbor.matrix.http.MatrixError;
import harbor.matrix.view.Ids;
import harbor.node.store.StorageException;
import harbor.room.Refused;
import harbor.room.state.Verdict;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The node's reasons for saying no, as Matrix errors. */
public final class Refusals {
  private static final long RETRY_MILLIS = 1_000;

  private static final String TOO_LONG = "That is too long. Make it shorter, and try again.";

  private Refusals() {}

  /** A failure that is none of the node's reasons is returned as it is. */
  public static Throwable translate(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return translate(failure.getCause());
    }
    if (failure instanceof Refused refusal) return of(refusal);
    if (failure instanceof StorageException) return storageFailed();
    if (!(failure instanceof Malformed malformed)) return failure;
    return malformed.flaw() == Flaw.TOO_LARGE
        ? MatrixError.tooLarge(TOO_LONG)
        : MatrixError.badJson("No event can say that: " + Ids.word(malformed.flaw()) + ".");
  }

  private static MatrixError of(Refused refusal) {
    return switch (refusal.reason()) {
      case FORBIDDEN -> forbidden(refusal.verdict());
      case UNKNOWN_ROOM -> unknownRoom();
      case UNKNOWN_TARGET -> unknownEvent();
      case MALFORMED -> malformed(String.valueOf(refusal.getMessage()));
      case CATCHING_UP -> catchingUp();
      case ALLOWANCE_SPENT ->
          new MatrixError(
              403, "CHAT.HARBOR_ALLOWANCE_SPENT", "This badge has sent all that it may.");
      case RESTRICTED -> restricted(refusal);
      case STORAGE_FULL ->
          new MatrixError(507, "CHAT.HARBOR_STORAGE_FULL", "This device is out of storage.");
      case STORAGE_FAILED -> storageFailed();
    };
  }

  private static MatrixError restricted(Refused refusal) {
    MatrixError error = MatrixError.forbidden(String.valueOf(refusal.getMessage()));
    return refusal.waitMillis() > 0 ? error.retryAfter(refusal.waitMillis()) : error;
  }

  private static MatrixError malformed(String why) {
    return MatrixError.badJson(
        why.endsWith(Flaw.TOO_LARGE.name()) ? TOO_LONG : "No event can say that: " + why);
  }

  static MatrixError forbidden(@Nullable Verdict verdict) {
    if (verdict == null) return MatrixError.forbidden("Not allowed.");
    return MatrixError.forbidden(inWords(verdict)).with("chat.harbor.verdict", Ids.word(verdict));
  }

  private static String inWords(Verdict verdict) {
    return switch (verdict) {
      case REVOKED -> "Your badge or device was revoked.";
      case BANNED -> "You are banned from this room.";
      case KICKED -> "You were removed from this room.";
      case NOT_JOINED -> "You are not in this room.";
      case NOT_INVITED -> "This room is only for those who are invited.";
      case LEVEL_TOO_LOW, DEMOTED -> "You do not have the right to do that in this room.";
      case OVERRULED -> "Another moderator's change has overruled that.";
      case SUBJECT_BANNED -> "They are banned from this room. Unban them first.";
      case BAD_TARGET, WRONG_ROOM -> "That cannot be done to that message.";
      default -> "The room does not allow that.";
    };
  }

  static MatrixError unknownRoom() {
    return MatrixError.notFound("This node knows no such room.");
  }

  static MatrixError unknownEvent() {
    return MatrixError.notFound("This node knows no such event.");
  }

  static MatrixError catchingUp() {
    return new MatrixError(503, "CHAT.HARBOR_CATCHING_UP", "Still catching up. Try again.")
        .retryAfter(RETRY_MILLIS);
  }

  private static MatrixError storageFailed() {
    return new MatrixError(503, "CHAT.HARBOR_STORAGE_FAILED", "This device's storage failed.");
  }
}
