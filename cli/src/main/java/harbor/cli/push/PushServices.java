package harbor.cli.push;

import com.zerodeplibs.webpush.MessageEncryptions;
import com.zerodeplibs.webpush.PushMessage;
import com.zerodeplibs.webpush.VAPIDKeyPair;
import com.zerodeplibs.webpush.VAPIDKeyPairs;
import com.zerodeplibs.webpush.jwt.VAPIDJWTParam;
import com.zerodeplibs.webpush.key.PrivateKeySources;
import com.zerodeplibs.webpush.key.PublicKeySources;
import harbor.room.identity.SigningKey;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x9.ECNamedCurveTable;
import org.bouncycastle.crypto.params.ECNamedDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyInfoFactory;

/** The browser makers' push services, called as RFC 8030, 8291 and 8292 say. */
final class PushServices {
  /** Those of Chrome, Firefox, Safari and Edge. A client can make this server call nothing else. */
  private static final Pattern KNOWN =
      Pattern.compile(
          "https://(fcm\\.googleapis\\.com|updates\\.push\\.services\\.mozilla\\.com"
              + "|[a-z0-9-]+\\.push\\.apple\\.com|[a-z0-9-]+\\.notify\\.windows\\.com)/");

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final List<URI> others;
  private final VAPIDKeyPair keys;
  private final HttpClient http =
      HttpClient.newBuilder()
          .followRedirects(HttpClient.Redirect.NEVER)
          .connectTimeout(PATIENCE)
          .build();

  /**
   * @param deviceKey gives the key for VAPID, so that a standby and a restored backup have the same
   * @param others the origins of further services, which the operator trusts
   */
  PushServices(SigningKey deviceKey, List<URI> others) throws IOException {
    for (URI origin : others) {
      if (!origin.toString().matches("https?://[\\w.:-]+/?"))
        throw new IOException("'" + origin + "' should look like https://push.example.org");
    }
    this.others = others;
    var name = SECObjectIdentifiers.secp256r1;
    var curve = new ECNamedDomainParameters(name, ECNamedCurveTable.getByOID(name));
    BigInteger secret = new BigInteger(1, deviceKey.derive("push", new byte[0])).mod(curve.getN());
    var info =
        PrivateKeyInfoFactory.createPrivateKeyInfo(new ECPrivateKeyParameters(secret, curve));
    keys =
        VAPIDKeyPairs.of(
            PrivateKeySources.ofPKCS8Bytes(info.getEncoded()),
            PublicKeySources.ofUncompressedBytes(curve.getG().multiply(secret).getEncoded(false)));
  }

  String publicKey() {
    return keys.extractPublicKeyInUncompressedFormAsString();
  }

  boolean isService(String endpoint) {
    return KNOWN.matcher(endpoint).lookingAt()
        || others.stream().anyMatch(origin -> endpoint.startsWith(origin.resolve("/").toString()));
  }

  /** Returns the service's status, or 404 for an address that is no longer a service's. */
  int send(Subscription to, String payload, Duration lifetime)
      throws IOException, InterruptedException {
    if (!isService(to.endpoint())) return 404;
    VAPIDJWTParam claims =
        VAPIDJWTParam.getBuilder()
            .resourceURLString(to.endpoint())
            .expiresAfter(12, TimeUnit.HOURS)
            .subject(to.origin())
            .build();
    byte[] body = MessageEncryptions.of().encrypt(to.keys(), PushMessage.ofUTF8(payload)).toBytes();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(to.endpoint()))
            .timeout(PATIENCE)
            .header("Authorization", keys.generateAuthorizationHeaderValue(claims))
            .header("Content-Encoding", "aes128gcm")
            .header("TTL", Long.toString(lifetime.toSeconds()))
            .header("Urgency", "high")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
