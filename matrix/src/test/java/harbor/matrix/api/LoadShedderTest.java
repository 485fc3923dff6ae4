package harbor.matrix.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.time.Clock;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private static final UserId TALKER = new UserId(1);
  private static final UserId QUIET = new UserId(2);

  private long delayMillis;
  private final LoadShedder shedder = new LoadShedder(() -> delayMillis, Clock.SYSTEM);

  @Test
  void thoseWhoTalkMostAreRefusedFirst() {
    for (int i = 0; i < 100; i++) shedder.admit(TALKER, Role.ATTENDEE);
    delayMillis = LoadShedder.RATIONED_FROM_MILLIS + 1;
    for (int i = 0; i < LoadShedder.RATION_BURST; i++) shedder.admit(TALKER, Role.ATTENDEE);

    assertThatThrownBy(() -> shedder.admit(TALKER, Role.ATTENDEE)).hasMessageContaining("too busy");
    shedder.admit(QUIET, Role.ATTENDEE);
  }

  @Test
  void inTheEndOnlyOrganisersGetAWord() {
    delayMillis = LoadShedder.REFUSED_FROM_MILLIS + 1;

    assertThatThrownBy(() -> shedder.admit(QUIET, Role.ATTENDEE)).hasMessageContaining("too busy");
    shedder.admit(TALKER, Role.ORGANISER);
  }
}
