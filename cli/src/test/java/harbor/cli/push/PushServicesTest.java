package harbor.cli.push;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.SigningKey;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** These addresses are only compared, and never called. */
class PushServicesTest {
  @Test
  void onlyTheBrowserMakersServicesAndTheOperatorsAreTaken() throws IOException {
    PushServices services =
        new PushServices(
            SigningKey.generate(new Random(1)), List.of(URI.create("https://push.example")));

    assertThat(
            List.of(
                "https://fcm.googleapis.com/fcm/send/a",
                "https://updates.push.services.mozilla.com/wpush/v2/a",
                "https://web.push.apple.com/a",
                "https://wns2-par02p.notify.windows.com/w/?token=a",
                "https://push.example/a"))
        .allMatch(services::isService);
    assertThat(
            List.of(
                "http://fcm.googleapis.com/a",
                "https://fcm.googleapis.com:8443/a",
                "https://fcm.googleapis.com.example/a",
                "https://fcm.googleapis.com@other.example/a",
                "https://other.example/#.push.apple.com/",
                "https://other.example/?https://fcm.googleapis.com/",
                "https://push.example.example/a",
                "https://push.example@other.example/a"))
        .noneMatch(services::isService);
  }
}
