package harbor.cli.poster;

import harbor.matrix.http.MatrixError;
import harbor.matrix.http.RateLimit;
import harbor.matrix.session.Secrets;
import harbor.node.Replica;
import harbor.node.poster.Ledger;
import harbor.node.poster.NumberSupply;
import harbor.node.poster.PosterRules;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.identity.Badge;
import harbor.room.identity.VerifyingKey;
import harbor.sync.time.BoundedMap;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides who gets a badge by the poster. On the node's thread. */
final class Doorway {
  private static final Logger LOG = LoggerFactory.getLogger(Doorway.class);
  private static final String FORGOTTEN =
      "This server and its witnesses have lost their record of the poster's numbers. If no other"
          + " server brings it, revoke this one as ended, run venue make, and set it up again.";

  private static final int GUESSES_AT_ONCE = 20;
  private static final long GUESS_GAP_MILLIS = 3_000;
  private static final int ANSWERS_KEPT = 4_096;
  private static final long RETRY_MILLIS = 1_000;

  /** So much of a minute's rate may come at once. */
  private static final int BURST_DIVISOR = 4;

  /** What a visitor's browser asks for. It keeps the key's secret to itself. */
  record Application(String word, String name, VerifyingKey key) {}

  private record Applicant(String word, VerifyingKey key) {}

  final NumberSupply numbers;
  private final Replica replica;
  private final Clock clock;
  private final Random random = new SecureRandom();
  private final RateLimit wrongGuesses;

  /** For a request that is repeated because its answer was lost. */
  private final Map<Applicant, Badge> issued = new BoundedMap<>(ANSWERS_KEPT);

  /** A crowd behind one address that scans an old poster makes only one guess. */
  private final Map<String, Boolean> wrongWords = new BoundedMap<>(ANSWERS_KEPT);

  private RateLimit entries;
  private int rate = 1;
  private boolean hasWarned;

  Doorway(Replica replica, Ledger ledger, Clock clock) {
    this.replica = replica;
    this.clock = clock;
    numbers = new NumberSupply(replica, ledger, clock, random);
    wrongGuesses = new RateLimit(GUESSES_AT_ONCE, GUESS_GAP_MILLIS, clock);
    entries = limitOf(rate, clock);
  }

  /** Fails unless the word would let someone in. */
  PosterRules check(String word, InetAddress caller) {
    History history = replica.history();
    if (history.end() == null && !history.hasRooms()) throw notYet();
    PosterRules rules = PosterRules.in(history);
    if (!rules.isOpen())
      throw new MatrixError(403, "CHAT.HARBOR_POSTER_SHUT", "The poster admits nobody now.");
    // The right word must wait too, or the wait would hinder no guesser.
    wrongGuesses.check(caller);
    String letters = PosterRules.lettersOf(word);
    if (!Secrets.same(PosterRules.lettersOf(rules.word()), letters)) {
      if (wrongWords.put(letters, true) == null) wrongGuesses.charge(caller);
      throw new MatrixError(403, "CHAT.HARBOR_WRONG_WORD", "That is not the poster's word.");
    }
    if (numbers.visitorCount() >= rules.cap() || numbers.isUsedUp())
      throw new MatrixError(403, "CHAT.HARBOR_POSTER_FULL", "The poster has admitted all it may.");
    return rules;
  }

  Badge admit(Application application, InetAddress caller) {
    Applicant applicant = new Applicant(application.word(), application.key());
    Badge earlier = issued.get(applicant);
    if (earlier != null) return earlier;
    PosterRules rules = check(application.word(), caller);
    if (rules.rate() != rate) entries = limitOf(rules.rate(), clock);
    rate = rules.rate();
    entries.check(this);
    if (!application.key().isValid()) throw MatrixError.invalid("That is no key.");
    NumberSupply.Grant grant = numbers.take();
    if (grant == null) throw numbers.hasForgotten() ? forgotten() : notYet();
    entries.charge(this);
    Badge badge =
        Badge.issueToKey(
            replica.device().venue(),
            grant.lot().certificate(),
            grant.lot().key(),
            grant.number(),
            application.name(),
            application.key(),
            random);
    issued.put(applicant, badge);
    return badge;
  }

  private static MatrixError notYet() {
    return waits("This server has no number yet. Try again.");
  }

  /** Another server may yet bring the claims, so the visitor's page keeps trying. */
  private MatrixError forgotten() {
    if (!hasWarned) LOG.warn(FORGOTTEN);
    hasWarned = true;
    return waits(FORGOTTEN);
  }

  private static MatrixError waits(String why) {
    return new MatrixError(503, "CHAT.HARBOR_POSTER_WAITS", why).retryAfter(RETRY_MILLIS);
  }

  private static RateLimit limitOf(int perMinute, Clock clock) {
    return new RateLimit(Math.max(1, perMinute / BURST_DIVISOR), 60_000.0 / perMinute, clock);
  }
}
