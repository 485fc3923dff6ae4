package harbor.room.seal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.modes.GCMSIVBlockCipher;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.jspecify.annotations.Nullable;

/** The secret that one {@link Audience} shares, and what is done with it: docs/encryption.md. */
final class Epoch {
  static final int SECRET_BYTES = 16;

  private static final int KEY_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final int COINS_BYTES = 32;

  private final EventId room;
  private final byte[] secret;

  private Epoch(EventId room, byte[] secret) {
    this.room = room;
    this.secret = secret;
  }

  /**
   * The time counts too, or a restored device would make an old epoch again, and grant that to
   * later members.
   */
  static Epoch madeBy(Device author, Audience audience, long nowMillis) {
    WireWriter input =
        new WireWriter().bytes(audience.digest().toBytes()).fixed(Long.BYTES, nowMillis);
    byte[] derived = author.key().derive("epoch", input.toBytes());
    return new Epoch(audience.room(), Arrays.copyOf(derived, SECRET_BYTES));
  }

  /** Null unless the share gives this device the very secret that it names. */
  static @Nullable Epoch openedBy(Device reader, EventId room, KeyShare share) {
    for (KeyShare.Wrap wrap : share.wrapsFor(reader.id())) {
      byte[] secret = Hpke.open(reader, info(room, share.header()), wrap.bytes());
      Epoch epoch = secret == null ? null : new Epoch(room, secret);
      if (epoch != null && epoch.id().equals(share.header().epoch())) return epoch;
    }
    return null;
  }

  /** It commits to the secret, so that no post can read differently for two members. */
  EventId id() {
    return EventId.fromBytes(derive("id", new byte[0], EventId.BYTES));
  }

  /** The shares that give this secret to an audience, in the order in which they are signed. */
  List<KeyShare> sharesFor(Audience audience) {
    return sharesFor(audience, audience.invited());
  }

  /** As they were made when these had not joined yet. */
  List<KeyShare> sharesFor(Audience audience, List<UserId> invited) {
    KeyShare.Header header = new KeyShare.Header(id(), audience.digest(), invited);
    List<Enrolment> devices = audience.devices();
    List<KeyShare> shares = new ArrayList<>();
    for (int at = 0; at < devices.size(); at += KeyShare.WRAPS_MAX) {
      int end = Math.min(devices.size(), at + KeyShare.WRAPS_MAX);
      shares.add(share(header, devices.subList(at, end)));
    }
    return shares;
  }

  KeyShare grantTo(List<Enrolment> devices) {
    return share(new KeyShare.Header(id(), EventId.VENUE, List.of()), devices);
  }

  /** A share whose secret is the key of this post. */
  KeyShare postKeyTo(RoomEvent post, List<Enrolment> devices) {
    Epoch single = new Epoch(room, keyOf(post));
    return single.share(new KeyShare.Header(single.id(), post.id(), List.of()), devices);
  }

  /** Null unless the share gives it to this device. */
  static byte @Nullable [] postKeyIn(KeyShare share, Device reader, EventId room) {
    Epoch single = openedBy(reader, room, share);
    return single == null ? null : single.secret;
  }

  static EventId idOfPostKey(EventId room, byte[] key) {
    return new Epoch(room, key).id();
  }

  /**
   * HPKE's randomness is derived from the secret. So whoever holds that can make the share again,
   * and see that nobody was given rubbish.
   */
  private KeyShare share(KeyShare.Header header, List<Enrolment> devices) {
    byte[] info = info(room, header);
    List<KeyShare.Wrap> wraps = new ArrayList<>();
    for (Enrolment each : devices) {
      byte[] key = Hpke.publicKeyOf(each);
      byte[] coins = derive("coins", Sha256.of(info, key), COINS_BYTES);
      wraps.add(new KeyShare.Wrap(each.device(), Hpke.seal(key, info, coins, secret)));
    }
    return new KeyShare(header, wraps);
  }

  private static byte[] info(EventId room, KeyShare.Header header) {
    return Sha256.of("harbor/3/epoch".getBytes(US_ASCII), room.toBytes(), header.toBytes());
  }

  /** The body that takes the place of a post's own. The post must name the share in its after. */
  byte[] seal(RoomEvent plain, EventId share) {
    try {
      return SealedBody.of(
          plain, share, crypt(true, keyOf(plain), plain, SealedBody.withoutPrefix(plain)));
    } catch (InvalidCipherTextException e) {
      throw new IllegalStateException("only opening checks a tag", e);
    }
  }

  /** Null if it is damaged, or was sealed for another envelope. */
  static byte @Nullable [] open(RoomEvent sealed, byte[] postKey) {
    byte[] ciphertext = SealedBody.ciphertextOf(sealed);
    try {
      if (ciphertext.length < TAG_BITS / 8) return null;
      return SealedBody.withPrefixOf(sealed, crypt(false, postKey, sealed, ciphertext));
    } catch (InvalidCipherTextException damaged) {
      return null;
    }
  }

  /** Each post has its own, so that a report can disclose one and no other. */
  byte[] keyOf(RoomEvent post) {
    return derive("post", nonceOf(post.head()), KEY_BYTES);
  }

  /** It ends with the event's salt. AES-GCM-SIV stays safe even if one is repeated. */
  private static byte[] nonceOf(byte[] head) {
    return Arrays.copyOfRange(head, head.length - NONCE_BYTES, head.length);
  }

  private static byte[] crypt(boolean seals, byte[] key, RoomEvent event, byte[] input)
      throws InvalidCipherTextException {
    byte[] head = event.head();

    GCMSIVBlockCipher cipher = new GCMSIVBlockCipher();
    cipher.init(seals, new AEADParameters(new KeyParameter(key), TAG_BITS, nonceOf(head), head));
    byte[] output = new byte[cipher.getOutputSize(input.length)];
    cipher.doFinal(output, cipher.processBytes(input, 0, input.length, output, 0));
    return output;
  }

  private byte[] derive(String purpose, byte[] input, int length) {
    byte[] info = new WireWriter().sizedText("harbor/3/" + purpose).bytes(input).toBytes();
    HKDFBytesGenerator hkdf = new HKDFBytesGenerator(new SHA256Digest());
    hkdf.init(new HKDFParameters(secret, room.toBytes(), info));
    byte[] derived = new byte[length];
    hkdf.generateBytes(derived, 0, length);
    return derived;
  }
}
