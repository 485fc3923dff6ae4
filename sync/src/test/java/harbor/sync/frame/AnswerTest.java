package harbor.sync.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AnswerTest {
  /** A page cannot be without its end. */
  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "PAGE")
  void everyFormIsReadAsItWasWritten(Answer.Form form) {
    Answer answer = Answer.bare(form, true, 0);

    assertThat(Answer.decode(answer.encode())).isEqualTo(answer);
  }
}
