package harbor.room.event;

import static harbor.room.wire.Flaw.BAD_KEY;
import static harbor.room.wire.Flaw.BAD_SHAPE;
import static harbor.room.wire.Flaw.BAD_TEXT;
import static harbor.room.wire.Flaw.NOT_CANONICAL;
import static harbor.room.wire.Flaw.OUT_OF_RANGE;
import static harbor.room.wire.Flaw.TOO_LARGE;
import static harbor.room.wire.Flaw.TOO_MANY;
import static harbor.room.wire.Flaw.TRAILING_BYTES;
import static harbor.room.wire.Flaw.TRUNCATED;
import static harbor.room.wire.Flaw.UNKNOWN_VERSION;

import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Venue;
import harbor.room.wire.Flaw;
import java.util.List;

/** An input with exactly one flaw: an event in hex, written by hand, or a badge's code. */
record Misfit(String name, Flaw flaw, String input) {
  private static final String SIGNATURE = "00".repeat(64);
  private static final String LOW_ID = "11".repeat(20);
  private static final String HIGH_ID = "ee".repeat(20);
  private static final String SALT = "55".repeat(8);

  /** A device, sequence 0 and a clock. */
  private static final String SENDER = "07abcdef" + "00" + "000000000000";

  private static final String EIGHT_LEVELS = "00".repeat(8);

  static List<Misfit> events() {
    return List.of(
        new Misfit("nothing", TRUNCATED, ""),
        new Misfit("a signature alone", TRUNCATED, SIGNATURE),
        new Misfit("a header alone", TRUNCATED, "4c" + SIGNATURE),
        body("a key of 2 GiB", TRUNCATED, "4b", "ffffffff07"),
        body("512 tips that are not there", TRUNCATED, "45", "07008004"),
        body("a receipt with more after it", TRAILING_BYTES, "51", "0000"),
        body("half a salt", TRUNCATED, "4c", "00000000"),
        body("a reason of 501 bytes", TOO_LARGE, "4a", "61".repeat(501)),
        body("a reaction of 65 bytes", TOO_LARGE, "4e01", HIGH_ID, SALT + "61".repeat(65)),
        body("a name of 65 bytes", TOO_LARGE, "50", "61".repeat(65)),
        body("version 0", UNKNOWN_VERSION, "0c", ""),
        body("version 1", UNKNOWN_VERSION, "2c", ""),
        body("version 4", UNKNOWN_VERSION, "8c", ""),
        body("a hash in place of the text", BAD_SHAPE, "4c80", "", LOW_ID),
        body("a message's options that say nothing", NOT_CANONICAL, "4c", SALT + "ff00000000"),
        body("message type 3", OUT_OF_RANGE, "4c", SALT + "ff03000000"),
        new Misfit("an advance of 0", NOT_CANONICAL, "4a40" + SENDER + "0000" + LOW_ID + SIGNATURE),
        new Misfit(
            "an advance to before 1970",
            OUT_OF_RANGE,
            "4a40" + SENDER + "0001" + LOW_ID + SIGNATURE),
        new Misfit(
            "an advance of 2^56",
            OUT_OF_RANGE,
            "4a40" + SENDER + "80".repeat(8) + "01" + LOW_ID + SIGNATURE),
        body("a padded varint", NOT_CANONICAL, "45", "87000000"),
        body("an empty after", NOT_CANONICAL, "4c08", "00", ""),
        body("a repeated parent", NOT_CANONICAL, "4c20", "0000000100000001", ""),
        body("parents in unsigned order", NOT_CANONICAL, "4c20", "0000000180000000", ""),
        body("tips out of order", NOT_CANONICAL, "45", "070002" + HIGH_ID + LOW_ID),
        body("a user with two levels", NOT_CANONICAL, "43", EIGHT_LEVELS + "020707000000"),
        body("a repeated prefix", NOT_CANONICAL, "51", "02" + "00".repeat(16)),
        body("a varint of 2^31", OUT_OF_RANGE, "45", "80808080080000"),
        body("a varint of six bytes", OUT_OF_RANGE, "45", "8080808080010000"),
        body("a bool of 2", OUT_OF_RANGE, "49", "02"),
        body("join rule 2", OUT_OF_RANGE, "44", "020000"),
        body("a level of 1,000,001", OUT_OF_RANGE, "43", "82897a" + "00".repeat(9)),
        body("gaps that reach 2^31", OUT_OF_RANGE, "44", "010002ffffffff0700"),
        new Misfit("role 4", OUT_OF_RANGE, "40070400" + "00".repeat(128) + SIGNATURE),
        body("513 tips", TOO_MANY, "45", "07008104"),
        body("17 in after", TOO_MANY, "4c08", "11", ""),
        body("overlong UTF-8", BAD_TEXT, "4c", SALT + "c080"),
        body("a surrogate pair in UTF-8", BAD_TEXT, "4c", SALT + "eda0bdedb18d"),
        body("half a character", BAD_TEXT, "4c", SALT + "e4b8"),
        body("beyond U+10FFFF", BAD_TEXT, "4c", SALT + "f4908080"),
        body("an edit of nothing", BAD_SHAPE, "4d", SALT + "61"),
        body("a leave with a target", BAD_SHAPE, "4a01", HIGH_ID, ""),
        body("a create inside a room", BAD_SHAPE, "42", "00" + EIGHT_LEVELS + "00"),
        body("an invitation with a cut", BAD_SHAPE, "48", "070001" + LOW_ID),
        body("an opening that keeps someone", BAD_SHAPE, "44", "00000107"),
        body("an opening with rejoins", BAD_SHAPE, "44", "00000001" + LOW_ID),
        body("empty rejoins", NOT_CANONICAL, "44", "01000000"));
  }

  static List<Misfit> badges() {
    PrintedBadge good = Samples.PRINTED;
    String code = good.code();
    char last = code.charAt(code.length() - 1);
    Venue elsewhere = new Venue(Samples.DEVICE.key().verifyingKey());
    return List.of(
        new Misfit("version 2", UNKNOWN_VERSION, code.replace("/1/", "/2/")),
        new Misfit("not base64url", BAD_TEXT, code + "+"),
        new Misfit("cut short", TRUNCATED, code.substring(0, code.length() - 4)),
        new Misfit("more after the secret", TRAILING_BYTES, code + "AAAA"),
        new Misfit("padded", NOT_CANONICAL, code + "="),
        new Misfit(
            "spare bits set",
            NOT_CANONICAL,
            code.substring(0, code.length() - 1) + (char) (last + 1)),
        new Misfit("541 characters", TOO_LARGE, code + "A".repeat(541 - code.length())),
        new Misfit(
            "another's secret",
            BAD_KEY,
            new PrintedBadge(good.venue(), good.badge(), Samples.DEVICE.key()).code()),
        new Misfit(
            "another venue",
            BAD_KEY,
            new PrintedBadge(elsewhere, good.badge(), good.secret()).code()));
  }

  private static Misfit body(String name, Flaw flaw, String header, String body) {
    return body(name, flaw, header + "00", "", body);
  }

  /** At sequence 0, so the references are those that the flags announce. */
  private static Misfit body(
      String name, Flaw flaw, String headerAndFlags, String references, String body) {
    return new Misfit(name, flaw, headerAndFlags + SENDER + LOW_ID + references + body + SIGNATURE);
  }

  @Override
  public String toString() {
    return flaw + ": " + name;
  }
}
