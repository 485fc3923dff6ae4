package harbor.web;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Status;
import harbor.room.identity.Role;
import harbor.web.HostApi.Fitness;
import org.junit.jupiter.api.Test;

class HostApiTest {
  @Test
  void aHostThatIsHungOrFullIsUnfitWhateverItsLinks() {
    Status well = status(Role.GATEWAY, 3, true, false);

    assertThat(Fitness.of(HostApi.HUNG_MILLIS - 1, well, false)).isEqualTo(Fitness.WELL);
    assertThat(Fitness.of(HostApi.HUNG_MILLIS, well, false)).isEqualTo(Fitness.HUNG);
    assertThat(Fitness.of(0, status(Role.GATEWAY, 3, true, true), false))
        .isEqualTo(Fitness.REFUSING);
  }

  @Test
  void aGatewayThatIsBeingFilledLosesItsPagesEvenToOneThatIsAlone() {
    assertThat(Fitness.of(0, status(Role.GATEWAY, 3, true, false), true))
        .isLessThan(Fitness.of(0, status(Role.GATEWAY, 0, false, false), false));
  }

  @Test
  void aHomeServerWithNoGatewayDrawsNoPageFromTheVenue() {
    Fitness home = Fitness.of(0, status(Role.HOME, 3, true, false), false);

    assertThat(home).isEqualTo(Fitness.of(0, status(Role.GATEWAY, 0, false, false), false));
    assertThat(home).isLessThan(Fitness.of(0, status(Role.GATEWAY, 1, false, false), false));
  }

  private static Status status(Role role, int neighbours, boolean online, boolean full) {
    return new Status(role, neighbours, false, online, false, false, 0, full, 0, false);
  }
}
