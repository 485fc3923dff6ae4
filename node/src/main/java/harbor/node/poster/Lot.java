package harbor.node.poster;

import harbor.node.folder.PrivateFiles;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeskCertificate;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers that one server may give to the poster's visitors, as far as one other server consents.
 * Its key can issue those badges, and nothing else.
 */
public record Lot(UserId issuer, UserId witness, DeskCertificate certificate, SigningKey key) {
  private static final int FILE_VERSION = 1;

  /** The same arguments give the same lot. */
  public static Lot certify(SigningKey organiser, UserId issuer, UserId witness, BadgeRange range) {
    WireWriter which = new WireWriter();
    range.write(which);
    SigningKey key = new SigningKey(organiser.derive("poster", which.toBytes()));
    return new Lot(
        issuer, witness, DeskCertificate.issue(organiser, range, key.verifyingKey()), key);
  }

  public BadgeRange range() {
    return certificate.range();
  }

  public static void writeAll(Path file, List<Lot> lots) throws IOException {
    PrivateFiles.write(file, new WireWriter().u8(FILE_VERSION).list(lots, Lot::write).toBytes());
  }

  public static List<Lot> readAll(Path file) throws IOException {
    try {
      WireReader in = new WireReader(PrivateFiles.readSecret(file));
      Malformed.unless(in.u8() == FILE_VERSION, Flaw.UNKNOWN_VERSION);
      List<Lot> lots = in.list(BadgeRange.NUMBER_MAX, Lot::read);
      in.expectEnd();
      return lots;
    } catch (Malformed e) {
      throw new IOException(file + " is not a poster's file, or is damaged", e);
    }
  }

  private void write(WireWriter out) {
    issuer.write(out);
    witness.write(out);
    certificate.write(out);
    out.bytes(key.seed()).bytes(check());
  }

  private static Lot read(WireReader in) {
    Lot lot =
        new Lot(
            UserId.read(in),
            UserId.read(in),
            DeskCertificate.read(in),
            new SigningKey(in.bytes(SigningKey.SEED_BYTES)));
    byte[] check = lot.check();
    Malformed.unless(Arrays.equals(check, in.bytes(check.length)), Flaw.BAD_KEY);
    return lot;
  }

  /** The certificate does not name the servers, and another witness would know of no claim. */
  private byte[] check() {
    WireWriter servers = new WireWriter();
    issuer.write(servers);
    witness.write(servers);
    return key.derive("lot", servers.toBytes());
  }
}
