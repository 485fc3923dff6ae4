package harbor.cli.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.Routes;
import harbor.matrix.session.Durably;
import harbor.node.Node;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.wire.Malformed;
import java.io.IOException;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells locked phones of what reaches a home server: see docs/client-api.md. */
public final class WebPush implements AutoCloseable {
  private static final String PATH = "/_matrix/client/unstable/chat.harbor/push";
  private static final int SETTINGS_BYTES_MAX = 16_384;

  private final Device device;
  private final Node node;
  private final PushServices services;
  private final PushQueue queue;
  private final CompletableFuture<Subscriptions> subscriptions = new CompletableFuture<>();

  /**
   * @param otherServices origins that may be called besides the browser makers'
   */
  public WebPush(Device device, Node node, List<URI> otherServices) throws IOException {
    this.device = device;
    this.node = node;
    services = new PushServices(device.key(), otherServices);
    queue =
        new PushQueue(services, gone -> node.tell(replica -> subscriptions.join().remove(gone)));
    node.tellUnguarded(
        replica -> {
          subscriptions.complete(new Subscriptions(replica));
          replica.listen(new Notifier(node, replica, subscriptions.join(), queue));
        });
  }

  public void addTo(Routes routes) {
    routes.add(
        "GET", PATH, call -> completedFuture(Json.object().put("key", services.publicKey())));
    routes.add("PUT", PATH, this::subscribe);
  }

  /** A page usually has its session at a gateway, so it signs this request instead. */
  private CompletableFuture<JsonNode> subscribe(Call call) {
    byte[] settings = call.body().text("settings").getBytes(UTF_8);
    if (settings.length > SETTINGS_BYTES_MAX)
      throw MatrixError.tooLarge("The settings are too long.");
    Subscription subscription =
        new Subscription(signerOf(settings, call.body()).device(), Json.parse(settings));
    subscription.check();
    if (!services.isService(subscription.endpoint()))
      throw MatrixError.forbidden("Harbor does not know this browser's push service.");
    return Durably.write(node, (replica, then) -> subscriptions.join().put(subscription, then))
        .handle(
            (stored, failure) -> {
              if (failure == null) return Json.object();
              throw failure instanceof Refused it && it.reason() == Refused.Reason.FORBIDDEN
                  ? MatrixError.forbidden("This device is revoked.")
                  : MatrixError.overloaded();
            });
  }

  private Enrolment signerOf(byte[] settings, Fields body) {
    try {
      Base64.Decoder base64 = Base64.getUrlDecoder();
      byte[] proof = base64.decode(body.text("proof"));
      if (Event.decode(base64.decode(body.text("enrolment"))) instanceof Enrolment enrolment
          && enrolment.deviceKey().verifies(device.venue().statement("push", settings), proof)
          && enrolment.isGenuine(device.venue())) return enrolment;
    } catch (Malformed | IllegalArgumentException nonsense) {
      throw MatrixError.invalid("That is no enrolment and proof.");
    }
    throw MatrixError.forbidden("No device of this venue has signed that.");
  }

  @Override
  public void close() {
    queue.close();
  }
}
