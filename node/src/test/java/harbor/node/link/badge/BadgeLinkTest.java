package harbor.node.link.badge;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.net.InetSocketAddress;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BadgeLinkTest {
  private final Random random = new Random(1);
  private final PrintedBadge printed =
      PrintedBadge.issue(SigningKey.generate(random), new UserId(7), Role.ATTENDEE, "Ana", random);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''|''",
        "chat.example.org:8428,[::1]:1|''",
        "''|192.0.2.1",
        "a:1|192.0.2.1,192.0.2.2"
      })
  void itIsFoundInAWebLink(String home, String gateways) {
    BadgeLink link = new BadgeLink(printed, home, gateways);

    assertThat(BadgeLink.find("http://192.0.2.1:8008/#badge=" + link.text() + "\n"))
        .isEqualTo(link);
  }

  @Test
  void anUnknownParameterIsSkipped() {
    assertThat(BadgeLink.find(printed.code() + "?new=1&home=a:1"))
        .isEqualTo(new BadgeLink(printed, "a:1", ""));
  }

  @Test
  void aGatewaysNameIsNeverLookedUp() {
    assertThat(BadgeLink.gatewaysIn("example.org,192.0.2.256,192.0.2.1.,192.0.2.1"))
        .map(InetSocketAddress::toString)
        .containsExactly("/192.0.2.1:8429");
  }
}
