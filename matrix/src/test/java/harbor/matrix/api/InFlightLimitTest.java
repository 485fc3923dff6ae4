package harbor.matrix.api;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.http.MatrixError;
import harbor.room.identity.UserId;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InFlightLimitTest {
  private static final int LARGE = 64 << 10;

  private final InFlightLimit limit = new InFlightLimit(1 << 30);
  private final CompletableFuture<Boolean> work = new CompletableFuture<>();

  @Test
  void largeBodiesAreBoundedForEachGuestAndInSumAndSmallOnesStillPass() {
    assertThat(admitted(1, 100, LARGE)).isEqualTo(16);
    assertThat(IntStream.range(2, 100).mapToLong(guest -> admitted(guest, 100, LARGE)).sum())
        .isEqualTo(7 * 16);
    assertThat(admitted(1, 1, 200)).isEqualTo(1);

    work.complete(true);
    assertThat(admitted(1, 100, LARGE)).isEqualTo(100);
  }

  private long admitted(int guest, int requests, int bodyBytes) {
    return IntStream.range(0, requests).filter(i -> isAdmitted(guest, bodyBytes)).count();
  }

  private boolean isAdmitted(int guest, int bodyBytes) {
    try {
      var unused = limit.run(new UserId(guest), bodyBytes, () -> work);
      return true;
    } catch (MatrixError tooMany) {
      return false;
    }
  }
}
