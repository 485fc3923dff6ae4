package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.signing.Answer;
import harbor.room.Refused;
import harbor.room.event.RoomEvent;
import java.util.ArrayList;
import java.util.List;

/** Every answer that one request was given. */
final class Reply implements Answer {
  final List<RoomEvent> confirmations = new ArrayList<>();
  final List<Refused.Reason> refusals = new ArrayList<>();

  @Override
  public void confirmed(RoomEvent event) {
    confirmations.add(event);
  }

  @Override
  public void refused(Refused refusal) {
    refusals.add(refusal.reason());
  }

  boolean hasCome() {
    return !confirmations.isEmpty() || !refusals.isEmpty();
  }

  RoomEvent event() {
    assertThat(refusals).isEmpty();
    assertThat(confirmations).hasSize(1);
    return confirmations.get(0);
  }

  Refused.Reason refusal() {
    assertThat(confirmations).isEmpty();
    assertThat(refusals).hasSize(1);
    return refusals.get(0);
  }
}
