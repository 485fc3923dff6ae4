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
final class Refusals {
  private static final long RETRY_MILLIS = 1_000;

  private Refusals() {}

  /** A failure that is none of the node's reasons is returned as it is. */
  static Throwable translate(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return translate(failure.getCause());
    }
    if (failure instanceof Refused refusal) return of(refusal);
    if (failure instanceof StorageException) return storageFailed();
    if (!(failure instanceof Malformed malformed)) return failure;
    return malformed.flaw() == Flaw.TOO_LARGE
        ? MatrixError.tooLarge("That is too long for an event.")
        : MatrixError.badJson("No event can say that: " + Ids.word(malformed.flaw()) + ".");
  }

  private static MatrixError of(Refused refusal) {
    return switch (refusal.reason()) {
      case FORBIDDEN -> forbidden(refusal.verdict());
      case UNKNOWN_ROOM -> unknownRoom();
      case UNKNOWN_TARGET -> unknownEvent();
      case MALFORMED -> MatrixError.badJson("No event can say that: " + refusal.getMessage());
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

  private static MatrixError forbidden(@Nullable Verdict verdict) {
    if (verdict == null) return MatrixError.forbidden("Not allowed.");
    return MatrixError.forbidden("Not allowed: " + Ids.word(verdict).replace('_', ' ') + ".")
        .with("chat.harbor.verdict", Ids.word(verdict));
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
