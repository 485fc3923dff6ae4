package harbor.cli.role;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.Secrets;
import harbor.room.event.Enrolment;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.WireWriter;

/** Does what the app does for someone with no node of their own who wants another Matrix client. */
final class Guest {
  private static final String HARBOR = "unstable/chat.harbor/";

  private Guest() {}

  static String passwordOn(RunningNode host, PrintedBadge badge) throws Exception {
    return host.callAs(tokenOn(host, badge), "POST", HARBOR + "password", "{}")
        .path("password")
        .asText();
  }

  static String tokenOn(RunningNode host, PrintedBadge badge) throws Exception {
    return tokenOn(host, badge, "");
  }

  /**
   * @param resume empty, or a token or the password of the device that she wants again
   */
  static String tokenOn(RunningNode host, PrintedBadge badge, String resume) throws Exception {
    WireWriter publicHalf = new WireWriter();
    badge.badge().write(publicHalf);
    String question =
        "{\"badge\": \"%s\", \"resume\": \"%s\"}"
            .formatted(Secrets.text(publicHalf.toBytes()), resume);
    JsonNode offer = host.call("POST", HARBOR + "badge/challenge", question);

    String challenge = offer.path("challenge").asText();
    VerifyingKey key = new VerifyingKey(Secrets.bytes(offer.path("device_key").asText()));
    byte[] proof = badge.secret().sign(badge.venue().statement("login", Secrets.bytes(challenge)));
    String answer =
        "{\"enrolment\": \"%s\", \"challenge\": \"%s\", \"proof\": \"%s\", \"resume\": \"%s\"}"
            .formatted(
                Secrets.text(Enrolment.sign(badge, key).bytes()),
                challenge,
                Secrets.text(proof),
                resume);
    return host.call("POST", HARBOR + "badge/login", answer).path("access_token").asText();
  }
}
