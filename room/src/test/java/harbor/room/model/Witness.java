package harbor.room.model;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.identity.SigningKey;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A notary that watched each event of a story being signed, and so needs no arithmetic. */
final class Witness implements Notary {
  private static final Map<Enrolment, Boolean> GENUINE = new ConcurrentHashMap<>();

  private final Map<Event, VerifyingKey> signers = new HashMap<>();

  void saw(Event event, SigningKey signer) {
    saw(event, signer.verifyingKey());
  }

  void saw(Event event, VerifyingKey signer) {
    signers.put(event, signer);
  }

  @Override
  public boolean isGenuine(Enrolment enrolment, Venue venue) {
    return GENUINE.computeIfAbsent(enrolment, unseen -> unseen.isGenuine(venue));
  }

  @Override
  public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
    return key.equals(signers.get(event));
  }
}
