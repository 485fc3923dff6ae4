package harbor.room.event;

import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads events and checks their signatures. It is a seam so that a simulation of thousands of nodes
 * can do each of these once, and a server can check many at a time.
 */
public interface Notary {
  Notary PLAIN = new Notary() {};

  /**
   * That an event was signed by a key.
   *
   * @param key null for an enrolment, which is claimed to be {@linkplain #isGenuine genuine}
   */
  record Claim(Event event, @Nullable VerifyingKey key) {}

  /**
   * Says which checks are likely to be asked for next, in this order. It changes no answer. A
   * notary that cannot work ahead does not ask what they are.
   */
  default void expect(Venue venue, Supplier<List<Claim>> claims) {}

  /**
   * As {@link #expect}, for events that have yet to reach the node, and may never be asked about.
   * Any thread may call it.
   */
  default void foresee(Venue venue, Supplier<List<Event>> events) {}

  default Event decode(byte[] bytes) {
    return Event.decode(bytes);
  }

  default boolean isGenuine(Enrolment enrolment, Venue venue) {
    return enrolment.isGenuine(venue);
  }

  default boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
    return event.isSignedBy(venue, key);
  }
}
