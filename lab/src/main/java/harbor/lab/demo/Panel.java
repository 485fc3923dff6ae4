package harbor.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.HttpLimits;
import harbor.matrix.http.HttpServer;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.Routes;
import harbor.node.link.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Serves the demo's page and what is behind its switches, on loopback. Any website that the visitor
 * has open can call loopback too, so each call needs a key that only the printed address holds.
 */
final class Panel implements AutoCloseable {
  private interface Control {
    JsonNode use(Fields body) throws IOException, InterruptedException;
  }

  private final Site site;
  private final Outages outages;
  private final Chatter chatter;
  private final FurtherHomes homes;
  private final String key = UUID.randomUUID().toString();
  private final Routes routes = new Routes();
  private final Network network = new Network();
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  /** The controls block, and only this thread touches the outages. */
  private final ExecutorService thread = Executors.newSingleThreadExecutor();

  private final HttpServer server;

  Panel(Site site, Outages outages, Chatter chatter, FurtherHomes homes) throws IOException {
    this.homes = homes;
    this.site = site;
    this.outages = outages;
    this.chatter = chatter;
    add("GET", "/demo/state", body -> StateJson.of(site, outages, chatter.isOn(), homes));
    add("POST", "/demo/switch", this::turn);
    add("POST", "/demo/say", this::say);
    add("POST", "/demo/stop", body -> stop());
    harbor.web.Site.addFramingTo(routes);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpLimits limits = HttpLimits.forHeap(Runtime.getRuntime().maxMemory());
    server = new HttpServer(anyPort, null, routes, limits, network.loop());
  }

  URI address() {
    return URI.create("http://" + Network.name(server.address()) + "/demo#key=" + key);
  }

  /** The stop is the thread's next task, so that this answer is on its way first. */
  private JsonNode stop() {
    thread.execute(() -> stopped.complete(true));
    return Json.object().put("stopping", true);
  }

  void awaitStop() {
    stopped.join();
  }

  private JsonNode turn(Fields body) throws IOException, InterruptedException {
    String name = body.text("name");
    boolean on = body.flag("on");
    switch (name) {
      case Outages.INTERNET, Outages.FOYER -> outages.setDown(name, !on);
      case "chatter" -> chatter.turn(on);
      default -> {
        if (homes.switches().containsKey(name)) homes.turn(name, on);
        else outages.setAway(site.phone(name).name(), !on);
      }
    }
    return Json.object();
  }

  private JsonNode say(Fields body) throws IOException, InterruptedException {
    site.phone(body.text("phone")).say(site.room(Site.LOBBY), body.text("text"));
    return Json.object();
  }

  private void add(String method, String path, Control control) {
    routes.add(
        method,
        path,
        call -> {
          byte[] given = Objects.requireNonNullElse(call.accessToken(), "").getBytes(UTF_8);
          if (!MessageDigest.isEqual(given, key.getBytes(UTF_8))) {
            throw MatrixError.forbidden("Open the address that ./harbor demo printed.");
          }
          Fields body = call.body();
          return CompletableFuture.supplyAsync(() -> use(control, body), thread);
        });
  }

  private static JsonNode use(Control control, Fields body) {
    try {
      return control.use(body);
    } catch (IOException | InterruptedException e) {
      throw new MatrixError(502, "M_UNKNOWN", "A node said: " + e.getMessage());
    }
  }

  @Override
  public void close() {
    server.close();
    thread.shutdownNow();
    network.close();
  }
}
