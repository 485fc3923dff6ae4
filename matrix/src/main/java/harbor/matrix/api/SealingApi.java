package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.Secrets;
import harbor.matrix.view.Ids;
import harbor.matrix.view.RoomView;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.seal.Audience;
import harbor.room.seal.Invitations;
import harbor.room.seal.KeyGrants;
import harbor.room.seal.Opener;
import harbor.room.seal.PostKeys;
import harbor.room.seal.Sealing;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** What a browser needs in order to seal and open posts by itself. None of it is secret. */
final class SealingApi {
  private static final int SHARES_MAX = 64;

  private SealingApi() {}

  static void addTo(Api api, NeedsCursors cursors) {
    api.addExtension("POST", "/rooms/:room/audience", exchange -> audience(exchange, cursors));
    api.addExtension("POST", "/rooms/:room/keys", SealingApi::keys);
  }

  private static CompletableFuture<JsonNode> audience(Exchange exchange, NeedsCursors cursors) {
    Fields body = exchange.call().body();
    EventId inUse = body.has("share") ? Ids.parseEvent(body.text("share")) : null;
    EventId last = body.has("last_share") ? Ids.parseEvent(body.text("last_share")) : null;
    DeviceId device = exchange.session().device().id();
    return exchange.read(
        replica -> {
          Room room = sealed(exchange.view(replica));
          if (room.membership(device.user()) != Membership.JOINED)
            throw Exchange.missing(replica, notIn(room, device.user()));
          Sealing sealing = Sealing.of(replica.history());
          Audience.Exclusions without = exclusions(body, replica.history());
          Audience audience = sealing.sealer.audienceOf(room, without);
          if (inUse != null && sealing.sealer.fits(inUse, audience))
            return Json.object().put("unchanged", true);
          List<KeyGrants.Due> toExtend =
              last == null
                  ? null
                  : sealing.sealer.grantsToExtend(device, last, room, audience, without);
          if (toExtend != null && toExtend.isEmpty() && Objects.equals(inUse, last))
            return Json.object().put("unchanged", true);
          boolean isKnown = audience.digest().toString().equals(body.text("digest", ""));
          ObjectNode json =
              isKnown
                  ? Json.object().put("unchanged", true)
                  : describe(audience, device, toExtend != null, room, replica.history());
          if (!isKnown) AudienceGrounds.describe(audience, device, replica, cursors, json);
          if (body.texts("grounds").stream().anyMatch(id -> lacks(replica.history(), id))) {
            json.put("lacks_grounds", true)
                .put("caught_up", replica.status().online() && !replica.status().catchingUp());
          }
          return json.set(
              "grants",
              grants(sealing.keyGrants.dueFrom(device, room), audience, replica.history()));
        },
        json -> json);
  }

  private static MatrixError notIn(Room room, UserId user) {
    boolean isBanned = room.membership(user) == Membership.BANNED;
    return Refusals.forbidden(isBanned ? Verdict.BANNED : Verdict.NOT_JOINED);
  }

  /** Where this node holds the event by which someone went, it knows what has come of it. */
  private static Audience.Exclusions exclusions(Fields body, History history) {
    Set<UserId> users = new HashSet<>();
    for (Fields gone : List.of(body.object("departures"), body.object("sanctions")))
      for (String user : gone.names())
        if (lacks(history, gone.text(user))) users.add(Ids.parseUser(user));
    return new Audience.Exclusions(users, devicesIn(body, "revoked"));
  }

  private static Set<DeviceId> devicesIn(Fields body, String name) {
    Set<DeviceId> devices = new HashSet<>();
    for (String device : body.texts(name))
      devices.add(DeviceId.read(new WireReader(Secrets.bytes(device))));
    return devices;
  }

  private static boolean lacks(History history, String event) {
    EventId id = Ids.eventBehind(event);
    return id != null && history.placed(id) == null && !history.isVoid(id);
  }

  private static ObjectNode describe(
      Audience audience, DeviceId device, boolean lasts, Room room, History history) {
    ObjectNode json = Json.object().put("digest", audience.digest().toString());
    addAll(audience.devices(), json.putArray("enrolments"));
    Set<UserId> users = new HashSet<>(audience.invited());
    for (Enrolment each : audience.devices()) users.add(each.author());
    Invitations invitations = new Invitations(room, history);
    addProof(invitations.proofOf(users), List.of(), history, json);
    ArrayNode gone = json.putArray("gone");
    ObjectNode goneAt = json.putObject("gone_at");
    invitations
        .lastDepartures()
        .forEach(
            (user, departure) -> {
              gone.add(Ids.user(user));
              goneAt.put(Ids.user(user), departure.time());
            });
    ObjectNode sanctions = json.putObject("sanctions");
    for (Placed each : history.venueSanctions()) {
      UserId user = each.subject();
      if (user != null && room.member(user) != null && history.isBadgeRevoked(user))
        sanctions.put(Ids.user(user), Ids.event(each.id()));
    }
    ArrayNode invited = json.putArray("invited");
    for (UserId user : audience.invited()) invited.add(Ids.user(user));
    ArrayNode revoked = json.putArray("revoked");
    for (DeviceId each : audience.revoked()) {
      WireWriter out = new WireWriter();
      each.write(out);
      revoked.add(Secrets.text(out.toBytes()));
    }
    if (lasts) json.put("lasts", true);
    List<List<Placed>> offers = Sealing.of(history).sealer.offersTo(device, audience);
    try {
      audience.requireWritableBy(device);
      if (!lasts && offers.isEmpty()) audience.requireEpochAffordableBy(device.user(), history);
    } catch (Refused refusal) {
      json.put("obstacle", refusal.getMessage());
    }
    ArrayNode epochs = json.putArray("epochs");
    for (List<Placed> parts : offers) addPlaced(parts, epochs.addArray());
    return json;
  }

  /** Only to the audience, which leaves out those whom the browser knows to be gone. */
  private static ArrayNode grants(List<KeyGrants.Due> all, Audience audience, History history) {
    ArrayNode grants = Json.array();
    for (KeyGrants.Due due : all) {
      List<Enrolment> devices = new ArrayList<>(due.devices());
      if (devices.removeIf(each -> !audience.includes(each.device())) && devices.isEmpty())
        continue;
      ObjectNode grant = grants.addObject().put("follows", Ids.event(due.follows()));
      grant.put("source", Secrets.text(due.source().event().bytes()));
      Placed post = due.post();
      if (post != null) grant.put("post", Secrets.text(post.event().bytes()));
      addAll(devices, grant.putArray("enrolments"));
      addProof(due.invitations(), List.of(), history, grant);
    }
    return grants;
  }

  private static CompletableFuture<JsonNode> keys(Exchange exchange) {
    List<String> asked = exchange.call().body().texts("shares");
    if (asked.size() > SHARES_MAX) throw MatrixError.tooLarge("Ask for fewer.");
    List<EventId> ids = asked.stream().map(Ids::parseEvent).collect(Collectors.toList());
    Set<DeviceId> writers = devicesIn(exchange.call().body(), "writers");
    if (writers.size() > Audience.SIZE_MAX) throw MatrixError.tooLarge("Ask for fewer.");
    DeviceId device = exchange.session().device().id();
    return exchange.read(
        replica -> {
          Room room = sealed(exchange.view(replica));
          // Whoever is banned still reads their own events.
          if (room.member(device.user()) == null) throw notIn(room, device.user());
          ObjectNode json = Json.object();
          List<Placed> all = new ArrayList<>();
          for (EventId id : ids) {
            Opener.Given given = Sealing.of(replica.history()).opener.givenTo(device, room, id);
            ObjectNode key =
                json.withObjectProperty("epochs")
                    .putObject(Ids.event(id))
                    .put("awaited", given.isAwaited());
            addPlaced(given.shares(), key.putArray("shares"));
            all.addAll(given.shares());
          }
          for (PostKeys.Told each :
              Sealing.of(replica.history()).postKeys.toldTo(device, room.id(), ids)) {
            ObjectNode key = json.withObjectProperty("posts").putObject(Ids.event(each.post()));
            addPlaced(
                each.shares(),
                key.put("key", Objects.toString(each.keyId(), "")).putArray("shares"));
          }
          Set<DeviceId> signers = new LinkedHashSet<>(writers);
          signers.removeIf(
              each -> !replica.history().roomsConcerning(each.user()).contains(room.id()));
          for (Placed each : all) signers.add(each.roomEvent().device());
          Set<UserId> authors = new HashSet<>();
          for (DeviceId each : signers) authors.add(each.user());
          addProof(
              new Invitations(room, replica.history()).proofOf(authors),
              signers,
              replica.history(),
              json);
          return json;
        },
        json -> json);
  }

  /** With the enrolments of those who signed the invitations, and of these. */
  private static void addProof(
      List<Placed> invitations, Collection<DeviceId> others, History history, ObjectNode json) {
    addPlaced(invitations, json.putArray("invitations"));
    Set<DeviceId> signers = new LinkedHashSet<>();
    for (Placed each : invitations) signers.add(each.roomEvent().device());
    signers.addAll(others);
    ArrayNode list = json.putArray("signers");
    for (DeviceId each : signers) addAll(history.keysOf(each), list);
  }

  private static Room sealed(RoomView view) {
    if (view.room().isSealed()) return view.room();
    throw MatrixError.invalid("This room is not encrypted.");
  }

  private static void addPlaced(List<Placed> events, ArrayNode list) {
    for (Placed each : events) list.add(Secrets.text(each.event().bytes()));
  }

  private static void addAll(List<Enrolment> events, ArrayNode list) {
    for (Enrolment each : events) list.add(Secrets.text(each.bytes()));
  }
}
