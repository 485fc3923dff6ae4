package harbor.cli.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.zerodeplibs.webpush.MessageEncryptions;
import com.zerodeplibs.webpush.PushMessage;
import com.zerodeplibs.webpush.VAPIDKeyPair;
import com.zerodeplibs.webpush.VAPIDKeyPairs;
import com.zerodeplibs.webpush.jwt.VAPIDJWTParam;
import com.zerodeplibs.webpush.key.PrivateKeySources;
import com.zerodeplibs.webpush.key.PublicKeySources;
import harbor.room.identity.SigningKey;
import io.netty.handler.codec.DateFormatter;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x9.ECNamedCurveTable;
import org.bouncycastle.crypto.params.ECNamedDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyInfoFactory;
import org.jspecify.annotations.Nullable;

/** The browser makers' push services, called as RFC 8030, 8291 and 8292 say. */
final class PushServices {
  /** Those of Chrome, Firefox, Safari and Edge. A client can make this server call nothing else. */
  private static final Pattern KNOWN =
      Pattern.compile(
          "https://(?:(fcm\\.googleapis\\.com|updates\\.push\\.services\\.mozilla\\.com)"
              + "|[a-z0-9-]+\\.(push\\.apple\\.com|notify\\.windows\\.com))/");

  /** RFC 8030 allows 32 characters of base64url. */
  private static final int TOPIC_BYTES = 24;

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final List<URI> others;
  private final VAPIDKeyPair keys;
  private final SigningKey deviceKey;
  private final Map<String, HttpClient> clients = new ConcurrentHashMap<>();

  record Answer(int status, Duration retryAfter) {
    boolean isGone() {
      return status == 404 || status == 410;
    }

    /** Whether it is a refusal that may end. Edge's service throttles with 406. */
    boolean isPassing() {
      return status == 406 || status == 408 || status == 429 || status >= 500;
    }
  }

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
    this.deviceKey = deviceKey;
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
    return serviceOf(endpoint) != null;
  }

  /** The name of the service to which an address leads, or null if it is none's. */
  @Nullable String serviceOf(String endpoint) {
    Matcher known = KNOWN.matcher(endpoint);
    if (known.lookingAt()) return Objects.requireNonNullElse(known.group(1), known.group(2));
    for (URI origin : others)
      if (endpoint.startsWith(origin.resolve("/").toString())) return origin.getAuthority();
    return null;
  }

  /** A service that still holds a push with the same tag drops that one. */
  Answer send(Subscription to, String tag, String payload, Duration lifetime)
      throws IOException, InterruptedException {
    VAPIDJWTParam claims =
        VAPIDJWTParam.getBuilder()
            .resourceURLString(to.endpoint())
            .expiresAfter(12, TimeUnit.HOURS)
            .subject(to.origin())
            .build();
    byte[] body = MessageEncryptions.of().encrypt(to.keys(), PushMessage.ofUTF8(payload)).toBytes();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(to.endpoint()))
            .header("Authorization", keys.generateAuthorizationHeaderValue(claims))
            .header("Content-Encoding", "aes128gcm")
            .header("TTL", Long.toString(lifetime.toSeconds()))
            .header("Topic", topicOf(to, tag))
            .header("Urgency", "high")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    HttpResponse<?> response = call(Objects.requireNonNull(serviceOf(to.endpoint())), request);
    return new Answer(
        response.statusCode(),
        response
            .headers()
            .firstValue("Retry-After")
            .map(PushServices::waitIn)
            .orElse(Duration.ZERO));
  }

  /** The JDK's client would use a dead connection again, so a silence ends the whole client. */
  private HttpResponse<?> call(String service, HttpRequest request)
      throws IOException, InterruptedException {
    HttpClient http = clients.computeIfAbsent(service, none -> newClient());
    Future<HttpResponse<Void>> response =
        http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    try {
      return response.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException silence) {
      response.cancel(true);
      clients.remove(service, http);
      throw new IOException("it did not answer", silence);
    } catch (ExecutionException failure) {
      throw new IOException(String.valueOf(failure.getCause()), failure);
    }
  }

  private static HttpClient newClient() {
    return HttpClient.newBuilder()
        .followRedirects(HttpClient.Redirect.NEVER)
        .connectTimeout(PATIENCE)
        .build();
  }

  /** It differs between browsers, so that a service cannot tell who shares a room. */
  private String topicOf(Subscription to, String tag) {
    byte[] hash = deviceKey.derive("push topic", (to.endpoint() + " " + tag).getBytes(UTF_8));
    return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(hash, TOPIC_BYTES));
  }

  /** The header has a number of seconds, or a date. */
  private static Duration waitIn(String header) {
    if (header.matches("\\d{1,9}")) return Duration.ofSeconds(Long.parseLong(header));
    var date = DateFormatter.parseHttpDate(header);
    return date == null ? Duration.ZERO : Duration.between(Instant.now(), date.toInstant());
  }
}
