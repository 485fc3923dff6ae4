package harbor.room.event;

import static harbor.room.event.Samples.CLOCK;
import static harbor.room.event.Samples.ORGANISER;
import static harbor.room.event.Samples.VENUE;
import static harbor.room.wire.Flaw.BAD_KEY;
import static harbor.room.wire.Flaw.OUT_OF_RANGE;
import static harbor.room.wire.Flaw.TOO_LARGE;
import static harbor.room.wire.Flaw.TRAILING_BYTES;
import static harbor.room.wire.Flaw.TRUNCATED;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.room.event.Revocation.Reason;
import harbor.room.identity.Badge;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeskCertificate;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.wire.Flaw;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What docs/badge-vectors.json holds: the badges, enrolments and revocations of version 3. */
final class BadgeVectors {
  static final SigningKey SECRET = Samples.key(2);
  static final SigningKey DEVICE = Samples.key(3);
  static final SigningKey DESK = Samples.key(4);
  static final BadgeRange RANGE = new BadgeRange(new UserId(1_000), new UserId(1_999));
  static final DeskCertificate CERTIFICATE =
      DeskCertificate.issue(ORGANISER, RANGE, DESK.verifyingKey());
  static final PrintedBadge BY_VENUE =
      print(Badge.issue(ORGANISER, new UserId(300), Role.ORGANISER, "Ana 🌊", SECRET));
  static final PrintedBadge BY_DESK =
      print(Badge.issueAtDesk(VENUE, CERTIFICATE, DESK, new UserId(1_017), "Ben", SECRET));

  private static final String KEY = "22".repeat(32);
  private static final String SIGNATURE = "00".repeat(64);
  private static final String HASH_AND_KEY = "11".repeat(20) + KEY;
  private static final String NO_CUT = "0000";

  private BadgeVectors() {}

  static PrintedBadge print(Badge badge) {
    return new PrintedBadge(VENUE, badge, SECRET);
  }

  static Map<String, Event> events() {
    Enrolment usual = Device.enrol(BY_VENUE, DEVICE).enrolment();
    Cut cut = Cut.at(List.of(usual.id()));
    Map<String, Event> events = new LinkedHashMap<>();
    events.put("enrolment", usual);
    events.put("enrolment with no encryption key", Enrolment.sign(BY_VENUE, DEVICE.verifyingKey()));
    events.put("enrolment of a desk's badge", Device.enrol(BY_DESK, DEVICE).enrolment());
    events.put("enrolment of an old badge", Device.enrol(Samples.PRINTED, DEVICE).enrolment());
    events.put(
        "lost badge", Revocation.ofBadge(ORGANISER, usual.author(), Reason.LOST, cut, CLOCK));
    events.put(
        "stolen desk", Revocation.ofRange(ORGANISER, RANGE, Reason.STOLEN, Cut.KEEPS_NOTHING, 0));
    events.put(
        "ended device", Revocation.ofDevice(ORGANISER, usual.device(), Reason.ENDED, cut, CLOCK));
    return events;
  }

  static List<Misfit> misfits() {
    String bare = "0710" + HASH_AND_KEY + SIGNATURE + KEY;
    String salt = "55".repeat(8);
    return List.of(
        misfit("a new badge under the old header", OUT_OF_RANGE, "40" + bare),
        misfit("role 4", OUT_OF_RANGE, "60" + bare.replaceFirst("10", "14") + "00"),
        misfit("a desk's organiser", OUT_OF_RANGE, ofDesk("0721", "0509")),
        misfit("a number below the desk's range", OUT_OF_RANGE, ofDesk("0420", "0509")),
        misfit("a number above the desk's range", OUT_OF_RANGE, ofDesk("0a20", "0509")),
        misfit("a desk's range up to 65,535", OUT_OF_RANGE, ofDesk("0720", "05ffff03")),
        misfit("no word on an encryption key", TRUNCATED, "60" + bare),
        misfit("half a label", TRUNCATED, "60" + bare + "00" + "5555"),
        misfit("another name", BAD_KEY, "60" + bare + "00" + salt + "0161"),
        misfit("a name of 65 bytes", TOO_LARGE, "60" + bare + "00" + salt + "41" + "61".repeat(65)),
        misfit(
            "a label for an old badge",
            TRAILING_BYTES,
            "60" + "070000" + KEY + SIGNATURE + KEY + "00" + salt + "00"),
        misfit("reason 5", OUT_OF_RANGE, revocation("05", "0707")),
        misfit("an end that names a badge", Flaw.BAD_SHAPE, revocation("04", "0707")),
        misfit("a range that runs backwards", OUT_OF_RANGE, revocation("00", "0807")),
        misfit("a range up to 65,535", OUT_OF_RANGE, revocation("00", "07ffff03")));
  }

  private static String ofDesk(String userAndForm, String range) {
    return "60" + userAndForm + HASH_AND_KEY + range + KEY + SIGNATURE + SIGNATURE + KEY + "00";
  }

  private static String revocation(String reason, String range) {
    return "61" + "00".repeat(6) + reason + "00" + range + NO_CUT;
  }

  private static Misfit misfit(String name, Flaw flaw, String content) {
    return new Misfit(name, flaw, content + SIGNATURE);
  }

  static ObjectNode contents() {
    ObjectNode file = VectorFile.JSON.createObjectNode();
    file.putObject("seeds")
        .putPOJO("organiser", ORGANISER.seed())
        .putPOJO("badge", SECRET.seed())
        .putPOJO("device", DEVICE.seed())
        .putPOJO("desk", DESK.seed());
    file.putPOJO("venue", VENUE.key());
    ArrayNode badges = file.putArray("printedBadges");
    for (PrintedBadge each : List.of(BY_VENUE, BY_DESK, Samples.PRINTED)) {
      badges.addObject().put("code", each.code()).putPOJO("fields", each.badge());
    }
    ArrayNode events = file.putArray("events");
    events()
        .forEach(
            (name, event) ->
                events
                    .addObject()
                    .put("name", name)
                    .putPOJO("bytes", event.bytes())
                    .putPOJO("id", event.id())
                    .putPOJO("signedContent", event.signedContent())
                    .put("weight", event.weight()));
    return file.putPOJO("invalidEvents", misfits());
  }
}
