package harbor.matrix.json;

import harbor.matrix.http.MatrixError;
import harbor.room.event.Attachment;
import harbor.room.event.BlobId;
import harbor.room.wire.Malformed;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.function.UnaryOperator;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.util.encoders.Hex;

/**
 * What follows {@code mxc://harbor/}: a blob's name and its key. Whoever has it can read the file.
 */
public record MediaId(BlobId blob, String key) {
  private static final String PREFIX = "mxc://harbor/";
  private static final SecureRandom RANDOM = new SecureRandom();

  public static MediaId parse(String text) {
    String[] parts = text.split("_", -1);
    if (parts.length != 2 || !parts[1].matches("[0-9a-f]{32}")) throw unknown();
    return new MediaId(parseBlob(parts[0]), parts[1]);
  }

  static MediaId parseUri(String uri) {
    if (!uri.startsWith(PREFIX)) throw unknown();
    return parse(uri.substring(PREFIX.length()));
  }

  public static BlobId parseBlob(String text) {
    try {
      return BlobId.parse(text);
    } catch (Malformed nonsense) {
      throw unknown();
    }
  }

  private static MatrixError unknown() {
    return MatrixError.invalid("That is not the address of a file in Harbor.");
  }

  public String uri() {
    return PREFIX + blob + "_" + key;
  }

  public static String drawKey() {
    byte[] key = new byte[Attachment.KEY_BYTES];
    RANDOM.nextBytes(key);
    return Hex.toHexString(key);
  }

  public static byte[] encrypt(String key, byte[] file) {
    return crypt(Cipher.ENCRYPT_MODE, key, file);
  }

  public byte[] decrypt(byte[] bytes) {
    return crypt(Cipher.DECRYPT_MODE, key, bytes);
  }

  /**
   * Decrypts a blob slice by slice, in order and without its tag, so it checks nothing. GCM is
   * counter mode from the count of 2 (NIST SP 800-38D, section 7.1).
   */
  public UnaryOperator<byte[]> decrypter() {
    byte[] counter = new byte[16];
    counter[15] = 2;
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.DECRYPT_MODE,
          new SecretKeySpec(Hex.decode(key), "AES"),
          new IvParameterSpec(counter));
      return cipher::update;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A key encrypts one file, so the nonce can be zero. */
  private static byte[] crypt(int mode, String key, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      GCMParameterSpec nonce = new GCMParameterSpec(8 * BlobId.TAG_BYTES, new byte[12]);
      cipher.init(mode, new SecretKeySpec(Hex.decode(key), "AES"), nonce);
      return cipher.doFinal(input);
    } catch (GeneralSecurityException damaged) {
      throw MatrixError.notFound("This file is damaged, or that is not its key.");
    }
  }
}
