package harbor.node.link.internet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harbor.room.event.Device;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Just enough of a TLS 1.3 client (RFC 8446) to choose which messages share a record. */
final class HandmadeClient {
  private static final String X25519_PREFIX = "302a300506032b656e032100";
  private static final int KEY_BYTES = 32;
  private static final int ENCRYPTED = 23;
  private static final int FINISHED = 20;

  private final Socket socket;
  private final ByteArrayOutputStream transcript = new ByteArrayOutputStream();
  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private final byte[] secret;
  private int recordsSent;

  /** Sends its hello, and reads the server's whole answer. */
  HandmadeClient(Socket socket) throws IOException, GeneralSecurityException {
    this.socket = socket;
    KeyPair share = KeyPairGenerator.getInstance("X25519").generateKeyPair();
    byte[] extensions =
        join(
            hex("002b0003020304" + "000d000400020403" + "000a00040002001d"),
            hex("003300260024001d0020"),
            lastKeyIn(share.getPublic().getEncoded()));
    byte[] hello = hex("0303" + "00".repeat(32) + "00" + "00021301" + "0100");
    byte[] first = message(1, join(hello, sized(2, extensions)));
    socket.getOutputStream().write(join(hex("160301"), sized(2, first)));

    byte[] answer = readRecord(22);
    transcript.writeBytes(answer);
    KeyAgreement agreement = KeyAgreement.getInstance("X25519");
    agreement.init(share.getPrivate());
    // The JDK puts the key share last.
    var theirs = new X509EncodedKeySpec(join(hex(X25519_PREFIX), lastKeyIn(answer)));
    agreement.doPhase(KeyFactory.getInstance("X25519").generatePublic(theirs), true);
    byte[] early = mac(new byte[KEY_BYTES], new byte[KEY_BYTES]);
    byte[] salt = expand(early, "derived", hash(new byte[0]), KEY_BYTES);
    byte[] shared = mac(salt, agreement.generateSecret());
    secret = expand(shared, "c hs traffic", transcriptHash(), KEY_BYTES);
    readUntilFinished(expand(shared, "s hs traffic", transcriptHash(), KEY_BYTES));
  }

  private void readUntilFinished(byte[] serverSecret) throws IOException, GeneralSecurityException {
    for (int number = 0, type = 0; type != FINISHED; number++) {
      byte[] sealed = readRecord(ENCRYPTED);
      byte[] plain =
          cipher(Cipher.DECRYPT_MODE, serverSecret, number, sealed.length).doFinal(sealed);
      int end = plain.length - 1;
      while (plain[end] == 0) end--;
      transcript.write(plain, 0, end);
      for (int at = 0; at < end; at += 4 + (ByteBuffer.wrap(plain).getInt(at) & 0xffffff))
        type = plain[at];
    }
  }

  /** Adds the certificate and its signature to the next record. */
  void showBadge(Device device) throws IOException, GeneralSecurityException {
    KeyPair keys = Tls.freshKeys();
    byte[] proof = DeviceCertificate.proof(device, keys.getPublic());
    byte[] entry =
        join(sized(3, DeviceCertificate.selfSigned(keys, proof).getEncoded()), hex("0000"));
    byte[] certificate = message(11, join(hex("00"), sized(3, entry)));
    Signature signer = Signature.getInstance("SHA256withECDSA");
    signer.initSign(keys.getPrivate());
    signer.update((" ".repeat(64) + "TLS 1.3, client CertificateVerify\0").getBytes(US_ASCII));
    signer.update(transcriptHash());
    unsent.writeBytes(join(certificate, message(15, join(hex("0403"), sized(2, signer.sign())))));
  }

  /** Adds the handshake's last message to the next record, and key updates behind it. */
  void finishWith(int keyUpdates) throws GeneralSecurityException {
    byte[] key = expand(secret, "finished", new byte[0], KEY_BYTES);
    unsent.writeBytes(
        join(message(FINISHED, mac(key, transcriptHash())), hex("1800000100".repeat(keyUpdates))));
  }

  void sendRecord() throws IOException, GeneralSecurityException {
    byte[] plain = join(unsent.toByteArray(), hex("16"));
    unsent.reset();
    Cipher cipher = cipher(Cipher.ENCRYPT_MODE, secret, recordsSent++, plain.length + 16);
    socket.getOutputStream().write(join(hex("170303"), sized(2, cipher.doFinal(plain))));
  }

  private byte[] readRecord(int wanted) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    while (true) {
      int type = in.readUnsignedByte();
      in.skipNBytes(2);
      byte[] body = in.readNBytes(in.readUnsignedShort());
      if (type == wanted) return body;
    }
  }

  private byte[] message(int type, byte[] body) {
    byte[] message = join(new byte[] {(byte) type}, sized(3, body));
    transcript.writeBytes(message);
    return message;
  }

  private byte[] transcriptHash() throws GeneralSecurityException {
    return hash(transcript.toByteArray());
  }

  private static Cipher cipher(int mode, byte[] secret, int number, int sealedBytes)
      throws GeneralSecurityException {
    byte[] nonce = expand(secret, "iv", new byte[0], 12);
    nonce[11] ^= (byte) number;
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    SecretKeySpec key = new SecretKeySpec(expand(secret, "key", new byte[0], 16), "AES");
    cipher.init(mode, key, new GCMParameterSpec(128, nonce));
    cipher.updateAAD(hex("170303%04x".formatted(sealedBytes)));
    return cipher;
  }

  private static byte[] expand(byte[] secret, String label, byte[] context, int bytes)
      throws GeneralSecurityException {
    byte[] name = sized(1, ("tls13 " + label).getBytes(US_ASCII));
    byte[] info = join(hex("%04x".formatted(bytes)), name, sized(1, context), hex("01"));
    return Arrays.copyOf(mac(secret, info), bytes);
  }

  private static byte[] mac(byte[] key, byte[] data) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, "HmacSHA256"));
    return mac.doFinal(data);
  }

  private static byte[] hash(byte[] data) throws GeneralSecurityException {
    return MessageDigest.getInstance("SHA-256").digest(data);
  }

  private static byte[] lastKeyIn(byte[] bytes) {
    return Arrays.copyOfRange(bytes, bytes.length - KEY_BYTES, bytes.length);
  }

  private static byte[] sized(int lengthBytes, byte[] body) {
    byte[] length = ByteBuffer.allocate(4).putInt(body.length).array();
    return join(Arrays.copyOfRange(length, 4 - lengthBytes, 4), body);
  }

  private static byte[] join(byte[]... parts) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (byte[] part : parts) all.writeBytes(part);
    return all.toByteArray();
  }

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }
}
