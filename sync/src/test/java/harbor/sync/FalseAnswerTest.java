package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

class FalseAnswerTest {
  @Test
  void anAnswerThatNothingDiffersDoesNotKeepANodeThatIsFarBehindFromAsking() {
    Rig rig = new Rig(Samples.ANA, List.of());
    Tap tap = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

    rig.hear(tap, Samples.BEN, new Item.Summary(0, List.of(new Item.Digest(Range.ALL, 500, 1))));
    rig.hear(
        tap,
        Samples.BEN,
        new Item.Reply(Samples.ANA.id(), 0, 0, 1, Answer.bare(Answer.Form.SAME, true, 0).encode()));
    rig.pass(5_000);

    assertThat(tap.storeQueries()).isNotEmpty();
  }
}
