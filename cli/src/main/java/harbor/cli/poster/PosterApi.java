package harbor.cli.poster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.cli.venue.plan.Holder;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.Routes;
import harbor.matrix.session.Secrets;
import harbor.matrix.view.Confusables;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.poster.Ledger;
import harbor.node.poster.Lot;
import harbor.node.poster.PosterRules;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.Badge;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.Limits;
import harbor.room.wire.Malformed;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's side of the poster, as docs/poster.md describes it. */
public final class PosterApi {
  private static final Logger LOG = LoggerFactory.getLogger(PosterApi.class);
  private static final String PATH = "/_matrix/client/unstable/chat.harbor/poster";
  private static final int TYPED_LENGTH_MAX = 200;
  private static final long RELEASE_MILLIS_MAX = 2_000;

  private final Path file;
  private final Device device;
  private final Node node;
  private final CompletableFuture<Doorway> doorway;
  private @Nullable FileTime readAt;

  /** To be made before the node starts. */
  public PosterApi(Path file, Device device, Node node) {
    this.file = file;
    this.device = device;
    this.node = node;
    Ledger ledger = new Ledger(Path.of(file + "-ledger"), device);
    doorway = node.ask(replica -> new Doorway(replica, ledger, Clock.SYSTEM));
    node.watch(() -> doorway.isDone() ? doorway.join().numbers.advance() : Long.MAX_VALUE);
    poll();
  }

  /** Takes in the file if it has changed. The venue must be able to talk without it. */
  public void poll() {
    FileTime changedAt = FileTime.fromMillis(file.toFile().lastModified());
    if (changedAt.equals(readAt)) return;
    readAt = changedAt;
    try {
      List<Lot> lots = Lot.readAll(file);
      for (Lot each : lots)
        if (!each.issuer().equals(device.user()) || !each.certificate().isIssuedBy(device.venue()))
          throw new IOException(file + " is another server's");
      var unused =
          ask(
              (door, replica) -> {
                door.numbers.add(lots);
                return lots;
              });
    } catch (IOException e) {
      LOG.warn("The poster gets no numbers from its file: {}", e.toString());
    }
  }

  /** The node is about to stop. What cannot be released in time is only lost. */
  public void close() {
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    node.tell(
        replica -> {
          if (!doorway.isDone()) return;
          var unused =
              doorway
                  .join()
                  .numbers
                  .close()
                  .whenComplete((done, refusal) -> released.complete(true));
        });
    released.completeOnTimeout(false, RELEASE_MILLIS_MAX, TimeUnit.MILLISECONDS).join();
  }

  public void addTo(Routes routes) {
    routes.add("GET", PATH, call -> ask(PosterApi::describe));
    routes.add("POST", PATH + "/word", this::checkWord);
    routes.add("POST", PATH + "/badge", this::admit);
  }

  private <T> CompletableFuture<T> ask(BiFunction<Doorway, Replica, T> question) {
    return node.ask(replica -> question.apply(doorway.join(), replica));
  }

  private static JsonNode describe(Doorway door, Replica replica) {
    return Json.object()
        .put("open", PosterRules.in(replica.history()).isOpen())
        .put("admitted", door.numbers.visitorCount())
        .put("ready", door.numbers.ready());
  }

  private CompletableFuture<JsonNode> checkWord(Call call) {
    String word = textIn(call.body(), "word");
    return ask((door, replica) -> door.check(word, call.peer())).thenApply(rules -> Json.object());
  }

  private CompletableFuture<JsonNode> admit(Call call) {
    Fields body = call.body();
    byte[] key = Secrets.bytes(body.text("key"));
    if (key.length != VerifyingKey.BYTES) throw MatrixError.invalid("That is no key.");
    Doorway.Application application =
        new Doorway.Application(textIn(body, "word"), nameIn(body), new VerifyingKey(key));
    return ask((door, replica) -> answer(door.admit(application, call.peer()), replica));
  }

  private JsonNode answer(Badge badge, Replica replica) {
    byte[] head = PrintedBadge.beforeSecret(device.venue(), badge, device.frameKey());
    ObjectNode json = Json.object().put("badge", Secrets.text(head)).put("name", badge.name());
    String room = PosterRules.in(replica.history()).room();
    return room.isEmpty() ? json : json.put("room_id", room);
  }

  private static String textIn(Fields body, String field) {
    String text = body.text(field);
    if (text.length() > TYPED_LENGTH_MAX)
      throw MatrixError.invalid("That " + field + " is too long.");
    return text;
  }

  private static String nameIn(Fields body) {
    String typed = textIn(body, "name");
    String name = Holder.tidy(typed);
    if (Confusables.tidy(name).isEmpty()) throw MatrixError.invalid("A badge needs a name.");
    try {
      // Tidying would hide half of a surrogate pair.
      Limits.text(typed, Integer.MAX_VALUE);
      Limits.text(name, Badge.NAME_BYTES_MAX);
    } catch (Malformed e) {
      throw MatrixError.invalid("That name is too long, or is no text.");
    }
    return name;
  }
}
