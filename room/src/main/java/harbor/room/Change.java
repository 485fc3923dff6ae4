package harbor.room;

import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import org.jspecify.annotations.Nullable;

/** An event was placed ({@code before} is null), or its verdict changed. */
public record Change(Placed placed, @Nullable Verdict before, Verdict now) {
  public boolean shows() {
    return now.isAccepted();
  }

  public boolean withdraws() {
    return before == Verdict.ACCEPTED;
  }

  /** Whether the event is unwitnessed now, or was. */
  public boolean foldsOrUnfolds() {
    return before == Verdict.UNWITNESSED || now == Verdict.UNWITNESSED;
  }
}
