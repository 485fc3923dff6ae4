package harbor.lab.share;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.air.RadioAct;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NewsTest {
  @ParameterizedTest
  @MethodSource
  void aRadiosActSurvivesTheWire(RadioAct act) {
    News told = new News.Act(5, act);
    News heard = News.decode(told.encode());

    assertThat(heard).usingRecursiveComparison().withStrictTypeChecking().isEqualTo(told);
  }

  static Stream<RadioAct> aRadiosActSurvivesTheWire() {
    return Stream.of(
        new RadioAct.Advertised(new byte[] {1, 2}),
        new RadioAct.Dialled(),
        new RadioAct.Connected(1L << 40, 7),
        new RadioAct.Wrote(1L << 40, 9, new byte[] {3}),
        new RadioAct.Closed(1L << 40));
  }
}
