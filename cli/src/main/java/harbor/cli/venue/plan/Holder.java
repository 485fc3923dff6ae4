package harbor.cli.venue.plan;

import harbor.room.identity.Role;
import java.util.Locale;

/**
 * A person or a machine that is to have a badge.
 *
 * @param surname what the badges are sorted by
 * @param email may be empty, or shared with others
 */
public record Holder(Place place, Role role, String name, String surname, String email) {
  static Holder machine(Place place, Role role, String name) {
    return new Holder(place, role, name, "", "");
  }

  /** What it is known by from one run to the next, with its name if others share this. */
  public String key() {
    return switch (role) {
      case HOME -> "home";
      case GATEWAY -> "gateway-" + folded(name).replaceAll("[^\\p{L}\\p{N}]+", "-");
      case ATTENDEE, ORGANISER -> "person " + folded(email.isEmpty() ? name : email);
    };
  }

  public boolean isPerson() {
    return role == Role.ATTENDEE || role == Role.ORGANISER;
  }

  boolean answersTo(String word) {
    return folded(word).equals(folded(name)) || folded(word).equals(folded(email));
  }

  static String folded(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
