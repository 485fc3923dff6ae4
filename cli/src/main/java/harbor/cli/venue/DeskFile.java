package harbor.cli.venue;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.cli.venue.plan.Plan;
import harbor.cli.venue.print.BadgeSheet;
import harbor.matrix.session.Secrets;
import harbor.node.folder.PrivateFiles;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeskCertificate;
import harbor.room.identity.Issuance;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that a desk is given. Its key can issue attendees' badges in its range, and nothing else. The
 * list of people has none of their codes.
 *
 * @param password lets volunteers in
 * @param onlyServer whether the venue has no other server, from which this one could lag behind
 */
public record DeskFile(
    String seed,
    String certificate,
    String password,
    boolean onlyServer,
    Imprint imprint,
    List<Person> people) {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  /** What every badge of the venue says. */
  public record Imprint(
      String name,
      String wifi,
      String language,
      @Nullable URI address,
      @Nullable String home,
      List<String> gateways) {
    public String card(PrintedBadge badge) {
      return BadgeSheet.single(
          new Plan(
              name,
              wifi,
              List.of(language),
              address,
              null,
              home,
              gateways,
              List.of(),
              List.of(),
              false,
              List.of(),
              List.of(),
              false,
              null,
              Map.of()),
          badge);
    }
  }

  /**
   * @param sheet the file that their badge is in, or 0
   */
  public record Person(int badge, String name, String email, boolean organiser, int sheet) {}

  static SigningKey keyOf(UserId desk, VenueFolder venue) {
    WireWriter which = new WireWriter();
    desk.write(which);
    requireNonNull(venue.desks().of(desk)).write(which);
    return new SigningKey(venue.organiser().derive("desk", which.toBytes()));
  }

  /** Lets the venue's folder know a walk-in who is later listed, and tells others nothing. */
  public static long tagOf(SigningKey deskKey, String name, String email) {
    WireWriter holder =
        new WireWriter().sizedText(Spelling.lettersOf(name)).text(email.toLowerCase(Locale.ROOT));
    return new WireReader(deskKey.derive("holder", holder.toBytes())).fixed(Issuance.TAG_BYTES);
  }

  static DeskFile of(UserId desk, Plan plan, VenueFolder venue, Allotment allotment) {
    BadgeRange range = requireNonNull(venue.desks().of(desk));
    SigningKey key = keyOf(desk, venue);
    WireWriter certificate = new WireWriter();
    DeskCertificate.issue(venue.organiser(), range, key.verifyingKey()).write(certificate);
    List<Person> people = new ArrayList<>();
    allotment
        .badges()
        .forEach(
            (holder, badge) -> {
              if (holder.isPerson())
                people.add(
                    new Person(
                        badge.user().number(),
                        badge.name(),
                        holder.email(),
                        badge.role() == Role.ORGANISER,
                        badge.sheet()));
            });
    return new DeskFile(
        Secrets.text(key.seed()),
        Secrets.text(certificate.toBytes()),
        Secrets.text(Arrays.copyOf(key.derive("password", new byte[0]), 15)),
        venue.servers().size() == 1,
        new Imprint(
            plan.name(),
            plan.wifi(),
            plan.languages().get(0),
            plan.address(),
            plan.home(),
            plan.gatewayAddresses()),
        people);
  }

  public static DeskFile read(Path file) throws IOException {
    try {
      JsonNode stored = JSON.readTree(PrivateFiles.readSecret(file));
      // Earlier releases printed only English, and named no language.
      if (stored.path("imprint") instanceof ObjectNode imprint && !imprint.has("language"))
        imprint.put("language", "en");
      return JSON.readValue(stored.toString(), DeskFile.class);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not a desk's file, or is damaged", e);
    }
  }

  void write(Path file) throws IOException {
    PrivateFiles.write(file, JSON.writeValueAsBytes(this));
  }

  public SigningKey key() {
    return new SigningKey(Secrets.bytes(seed));
  }

  public DeskCertificate certified() {
    return DeskCertificate.read(new WireReader(Secrets.bytes(certificate)));
  }
}
