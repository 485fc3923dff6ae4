package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.identity.Role;
import java.text.Normalizer;
import java.util.Locale;
import java.util.zip.CRC32;

/**
 * A person or a machine that is to have a badge.
 *
 * @param surname what the badges are sorted by
 * @param email may be empty, or shared with others
 */
public record Holder(Place place, Role role, String name, String surname, String email) {
  private static final String HOME_NAME = "Home server";

  static Holder home(Place place, int number) {
    return machine(place, Role.HOME, number == 1 ? HOME_NAME : HOME_NAME + " " + number);
  }

  static Holder machine(Place place, Role role, String name) {
    return new Holder(place, role, name, "", "");
  }

  /** What it is known by from one run to the next, with its name if others share this. */
  public String key() {
    return switch (role) {
      case HOME -> "home" + name.substring(HOME_NAME.length()).replace(' ', '-');
      case GATEWAY -> "gateway-" + folded(name).replaceAll("[^\\p{L}\\p{N}]+", "-");
      case ATTENDEE, ORGANISER -> keyOfPerson(email.isEmpty() ? name : email);
    };
  }

  public static String keyOfPerson(String emailOrName) {
    return "person " + folded(emailOrName);
  }

  /**
   * The name of a server's set-up folder. It is ASCII, since systemd escapes all else, and Java
   * without a locale cannot open it. A checksum keeps apart the names that this makes alike.
   */
  public String folderName() {
    String key = key();
    if (key.matches("[a-z0-9-]*")) return key;
    CRC32 checksum = new CRC32();
    checksum.update(key.getBytes(UTF_8));
    String letters =
        Normalizer.normalize(key.replace("ß", "ss"), Normalizer.Form.NFD).replaceAll("\\p{M}", "");
    return "%s-%08x".formatted(letters, checksum.getValue()).replaceAll("[^a-z0-9]+", "-");
  }

  public boolean isPerson() {
    return role == Role.ATTENDEE || role == Role.ORGANISER;
  }

  Holder as(Role other) {
    return new Holder(place, other, name, surname, email);
  }

  /** A name or an email that was typed, as one line without stray spaces. */
  public static String tidy(String text) {
    return Row.tidy(text);
  }

  static String folded(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
