package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MobileDataTest {
  private static final String PATH = Client.HARBOR + "/mobile_data";

  private final Phone phone = new Phone(17, "Ana");

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void theCapIsModestUntilItsOwnerSetsAnotherWhichOutlastsARestart() {
    assertThat(phone.owner().get(PATH).path("cap_bytes").asLong()).isEqualTo(20_000_000);
    assertThat(phone.owner().get(PATH).path("spent_bytes").asLong(-1)).isZero();

    assertThat(phone.owner().put(PATH, "{'cap_bytes': 0}").path("cap_bytes").asLong(-1)).isZero();
    phone.restart();

    assertThat(phone.owner().get(PATH).path("cap_bytes").asLong(-1)).isZero();
  }

  @Test
  void aBadCapIsRefusedAndChangesNothing() {
    for (String body : new String[] {"{}", "{'cap_bytes': -1}", "{'cap_bytes': '5'}"})
      assertThat(phone.owner().call("PUT", PATH, body).status()).isEqualTo(400);

    assertThat(phone.owner().get(PATH).path("cap_bytes").asLong()).isEqualTo(20_000_000);
  }

  @Test
  void aServerHasNone() {
    try (Phone gateway = Phone.gateway(90)) {
      Client guest = new Browser(18, "Ben").signIn(gateway);

      assertThat(guest.call("PUT", PATH, "{'cap_bytes': 0}").status()).isEqualTo(404);
    }
  }
}
