package harbor.matrix.session;

import harbor.matrix.http.MatrixError;
import harbor.node.time.Clock;
import harbor.room.event.Enrolment;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Fresh proofs of a badge. Enrolments are public, so only a signature on something new shows that
 * the caller has the badge. A challenge carries its own age and seal, so nothing is remembered of
 * one until a genuine badge has answered it. Any thread may call this.
 */
final class Challenges {
  static final long LIFE_MILLIS = 120_000;
  static final String PURPOSE = "login";
  private static final int BYTES = 32;

  private final Clock clock;
  // Drawn for each run, since what was answered is forgotten with the run.
  private final byte[] sealKey = Secrets.draw(32);
  private final Map<UserId, Long> lastAnswered = new HashMap<>();
  private long serial;

  Challenges(Clock clock) {
    this.clock = clock;
  }

  synchronized byte[] issue(VerifyingKey deviceKey) {
    return sealed(clock.steadyMillis(), ++serial, deviceKey);
  }

  /**
   * Passes once for each challenge, and only for the key that it was issued with.
   *
   * @param prover the badge's key or the device's, whichever must have made the proof
   */
  void redeem(byte[] challenge, byte[] proof, VerifyingKey prover, Enrolment genuine, Venue venue) {
    if (challenge.length != BYTES) throw stale();
    ByteBuffer fields = ByteBuffer.wrap(challenge);
    long issuedAt = fields.getLong();
    long number = fields.getLong();
    if (!MessageDigest.isEqual(challenge, sealed(issuedAt, number, genuine.deviceKey()))
        || clock.steadyMillis() - issuedAt > LIFE_MILLIS) {
      throw stale();
    }
    if (!prover.verifies(venue.statement(PURPOSE, challenge), proof)) {
      throw MatrixError.forbidden("That is no proof of the badge.");
    }
    spend(genuine.author(), number);
  }

  private synchronized void spend(UserId user, long number) {
    if (number <= lastAnswered.getOrDefault(user, 0L)) throw stale();
    lastAnswered.put(user, number);
  }

  private byte[] sealed(long issuedAt, long number, VerifyingKey deviceKey) {
    byte[] facts = ByteBuffer.allocate(BYTES / 2).putLong(issuedAt).putLong(number).array();
    byte[] seal = Arrays.copyOf(Secrets.derive(sealKey, facts, deviceKey.bytes()), BYTES / 2);
    return ByteBuffer.allocate(BYTES).put(facts).put(seal).array();
  }

  static MatrixError stale() {
    return new MatrixError(403, "CHAT.HARBOR_STALE_CHALLENGE", "Ask for a new challenge.");
  }
}
