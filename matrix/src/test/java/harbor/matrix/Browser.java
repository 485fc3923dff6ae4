package harbor.matrix;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.Secrets;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.WireWriter;

/** Someone with a badge and no node, who signs in as the app does. */
record Browser(PrintedBadge badge) {
  Browser(int number, String name) {
    this(Badges.printed(number, Role.ATTENDEE, name));
  }

  static String publicPart(PrintedBadge badge) {
    WireWriter out = new WireWriter();
    badge.badge().write(out);
    return Secrets.text(out.toBytes());
  }

  Client.Reply askForChallenge(Phone host) {
    String body = "{'badge': '" + publicPart(badge) + "'}";
    return host.client(null).call("POST", Client.HARBOR + "/badge/challenge", body);
  }

  Enrolment enrolment(JsonNode invitation) {
    byte[] key = Secrets.bytes(invitation.path("device_key").asText());
    return Enrolment.sign(badge, new VerifyingKey(key));
  }

  String answer(JsonNode invitation) {
    return answer(invitation, enrolment(invitation), badge.secret());
  }

  String answer(JsonNode invitation, Enrolment enrolment, SigningKey prover) {
    String challenge = invitation.path("challenge").asText();
    byte[] proof = prover.sign(badge.venue().statement("login", Secrets.bytes(challenge)));
    return "{'enrolment': '%s', 'challenge': '%s', 'proof': '%s'}"
        .formatted(Secrets.text(enrolment.bytes()), challenge, Secrets.text(proof));
  }

  static Client.Reply present(Phone host, String answer) {
    return host.client(null).call("POST", Client.HARBOR + "/badge/login", answer);
  }

  Client signIn(Phone host) {
    JsonNode grant = present(host, answer(askForChallenge(host).ok())).ok();
    return host.client(grant.path("access_token").asText());
  }

  /** Shows a token or the password of the hosted device that she wants again. */
  Client.Reply resume(Phone host, String secret) {
    String field = "{'resume': '" + secret + "', ";
    Client.Reply offer = askToResume(host, secret);
    return offer.status() == 200 ? present(host, field + answer(offer.json()).substring(1)) : offer;
  }

  Client.Reply askToResume(Phone host, String secret) {
    String question = "{'resume': '" + secret + "', 'badge': '" + publicPart(badge) + "'}";
    return host.client(null).call("POST", Client.HARBOR + "/badge/challenge", question);
  }

  Client signInWithOwnKey(Phone host) {
    JsonNode grant = logInWith(host, new SigningKey(new byte[32])).ok();
    return host.client(grant.path("access_token").asText());
  }

  Client.Reply logInWith(Phone host, SigningKey own) {
    Device device = Device.enrol(badge, own);
    String enrolment = "{'enrolment': '" + Secrets.text(device.enrolment().bytes()) + "'";
    Client anyone = host.client(null);
    String challenge =
        anyone
            .post(Client.HARBOR + "/device/challenge", enrolment + "}")
            .path("challenge")
            .asText();
    byte[] proof = device.key().sign(device.venue().statement("login", Secrets.bytes(challenge)));
    String answer = ", 'challenge': '%s', 'proof': '%s'}".formatted(challenge, Secrets.text(proof));
    return anyone.call("POST", Client.HARBOR + "/device/login", enrolment + answer);
  }
}
