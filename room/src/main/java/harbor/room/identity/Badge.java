package harbor.room.identity;

import harbor.room.wire.Flaw;
import harbor.room.wire.Limits;
import harbor.room.wire.Malformed;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The public half of a badge: the word of the venue, or of one of its desks, that a key speaks for
 * a user.
 *
 * <p>It signs a salted hash of the name. The salt and the name are its <em>label</em>, which
 * travels beside it and can be erased. A badge of the old form signs the name itself.
 */
public final class Badge {
  public static final int NAME_BYTES_MAX = 64;

  private static final String PURPOSE = "badge";
  private static final int SALT_BYTES = 8;
  private static final int HASH_BYTES = 20;

  // The forms. The role is added to the first two, and a desk has no say in it.
  private static final int OLD = 0x00;
  private static final int BY_VENUE = 0x10;
  private static final int BY_DESK = 0x20;

  private final UserId user;
  private final Role role;
  private final VerifyingKey key;
  private final @Nullable DeskCertificate certificate;
  private final byte[] signature;

  /** Null in the old form. */
  private final byte @Nullable [] nameHash;

  /** Null in the old form, and without a label. */
  private final byte @Nullable [] salt;

  private final @Nullable String name;

  private Badge(WireReader in) {
    user = UserId.read(in);
    int form = in.u8();
    int issuer = form & ~3;
    Malformed.unless(issuer == OLD || issuer == BY_VENUE || form == BY_DESK, Flaw.OUT_OF_RANGE);
    role = Role.values()[form - issuer];
    name = issuer == OLD ? readName(in) : null;
    nameHash = issuer == OLD ? null : in.bytes(HASH_BYTES);
    salt = null;
    key = VerifyingKey.read(in);
    certificate = form == BY_DESK ? DeskCertificate.read(in) : null;
    Malformed.unless(certificate == null || certificate.range().contains(user), Flaw.OUT_OF_RANGE);
    signature = in.bytes(VerifyingKey.SIGNATURE_BYTES);
  }

  private Badge(Badge bare, byte[] salt, String name) {
    Malformed.unless(Arrays.equals(bare.nameHash, hashOf(salt, name)), Flaw.BAD_KEY);
    user = bare.user;
    role = bare.role;
    key = bare.key;
    certificate = bare.certificate;
    signature = bare.signature;
    nameHash = bare.nameHash;
    this.salt = salt;
    this.name = name;
  }

  /** The salt comes from the badge's secret, so the same arguments give the same badge. */
  public static Badge issue(
      SigningKey organiser, UserId user, Role role, String name, SigningKey secret) {
    Venue venue = new Venue(organiser.verifyingKey());
    return sign(venue, organiser, user, BY_VENUE + role.ordinal(), name, secret, null);
  }

  /** As {@link #issue}, of an attendee's badge, by the key that the certificate names. */
  public static Badge issueAtDesk(
      Venue venue,
      DeskCertificate certificate,
      SigningKey desk,
      UserId user,
      String name,
      SigningKey secret) {
    return sign(venue, desk, user, BY_DESK, name, secret, certificate);
  }

  /** As {@link #issueAtDesk}, to someone who keeps the badge's secret to herself. */
  public static Badge issueToKey(
      Venue venue,
      DeskCertificate certificate,
      SigningKey issuer,
      UserId user,
      String name,
      VerifyingKey key,
      Random random) {
    byte[] salt = new byte[SALT_BYTES];
    random.nextBytes(salt);
    return sign(venue, issuer, user, BY_DESK, name, salt, key, certificate);
  }

  private static Badge sign(
      Venue venue,
      SigningKey issuer,
      UserId user,
      int form,
      String name,
      SigningKey secret,
      @Nullable DeskCertificate certificate) {
    byte[] derived = secret.derive("name", new WireWriter().text(name).toBytes());
    byte[] salt = Arrays.copyOf(derived, SALT_BYTES);
    return sign(venue, issuer, user, form, name, salt, secret.verifyingKey(), certificate);
  }

  private static Badge sign(
      Venue venue,
      SigningKey issuer,
      UserId user,
      int form,
      String name,
      byte[] salt,
      VerifyingKey key,
      @Nullable DeskCertificate certificate) {
    Limits.text(name, NAME_BYTES_MAX);
    WireWriter out = new WireWriter();
    user.write(out);
    out.u8(form).bytes(hashOf(salt, name)).bytes(key.bytes());
    if (certificate != null) certificate.write(out);
    out.bytes(issuer.sign(venue.statement(PURPOSE, out.toBytes())));
    return new Badge(readBare(new WireReader(out.toBytes())), salt, name);
  }

  /** A badge with its name, as it is printed. */
  public static Badge read(WireReader in) {
    Badge bare = readBare(in);
    return bare.hasOldForm() ? bare : bare.withLabel(in);
  }

  /** A badge without its label. */
  public static Badge readBare(WireReader in) {
    return new Badge(in);
  }

  /** This badge, with the label that is read next. */
  public Badge withLabel(WireReader in) {
    return new Badge(this, in.bytes(SALT_BYTES), readName(in));
  }

  private static String readName(WireReader in) {
    String name = in.text(in.varint());
    Limits.text(name, NAME_BYTES_MAX);
    return name;
  }

  private static byte[] hashOf(byte[] salt, String name) {
    return Arrays.copyOf(Sha256.of(salt, new WireWriter().text(name).toBytes()), HASH_BYTES);
  }

  public void write(WireWriter out) {
    writeBare(out);
    writeLabel(out);
  }

  public void writeBare(WireWriter out) {
    out.bytes(claims()).bytes(signature);
  }

  /** Writes nothing if there is none. */
  public void writeLabel(WireWriter out) {
    if (salt != null) out.bytes(salt).sizedText(name());
  }

  private byte[] claims() {
    WireWriter out = new WireWriter();
    user.write(out);
    if (nameHash == null) out.u8(OLD + role.ordinal()).sizedText(name());
    else out.u8(certificate == null ? BY_VENUE + role.ordinal() : BY_DESK).bytes(nameHash);
    out.bytes(key.bytes());
    if (certificate != null) certificate.write(out);
    return out.toBytes();
  }

  public boolean isIssuedBy(Venue venue) {
    if (certificate != null && !certificate.isIssuedBy(venue)) return false;
    VerifyingKey issuer = certificate == null ? venue.key() : certificate.key();
    return issuer.verifies(venue.statement(PURPOSE, claims()), signature);
  }

  public UserId user() {
    return user;
  }

  public Role role() {
    return role;
  }

  public VerifyingKey key() {
    return key;
  }

  /** Null unless a desk issued it. */
  public @Nullable DeskCertificate certificate() {
    return certificate;
  }

  /** Whether its holder came by the poster. The apps call her a guest. */
  public boolean isVisitors() {
    return certificate != null && certificate.isPosters();
  }

  public boolean hasOldForm() {
    return nameHash == null;
  }

  public boolean hasName() {
    return name != null;
  }

  /** Empty if the label was left out. */
  public String name() {
    return name == null ? "" : name;
  }

  public byte[] signature() {
    return signature.clone();
  }

  /** With or without its label, it is the same badge. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Badge badge
        && Arrays.equals(signature, badge.signature)
        && Arrays.equals(claims(), badge.claims());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(signature);
  }

  @Override
  public String toString() {
    return role + " badge " + user + " of " + name();
  }
}
