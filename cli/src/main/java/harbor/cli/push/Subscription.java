package harbor.cli.push;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.zerodeplibs.webpush.UserAgentMessageEncryptionKeyInfo;
import harbor.cli.words.Phrases;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.own.Choices;
import harbor.matrix.view.Ids;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.net.URI;
import java.util.List;

/**
 * Where one browser is reached, and what its user wants to be told.
 *
 * @param origin the venue's page, which is whom a push service would contact
 * @param latestChoices some of her {@link Choices}, which her host may not have passed on yet
 */
record Subscription(
    DeviceId device,
    String endpoint,
    String p256dh,
    String auth,
    String origin,
    String language,
    boolean isUrgentOnly,
    List<String> muted,
    List<String> blocked,
    JsonNode latestChoices) {

  /** Keeps only the settings that it knows, and throws if one has the wrong type. */
  Subscription(DeviceId device, Fields settings) {
    this(
        device,
        settings.text("endpoint"),
        settings.object("keys").text("p256dh"),
        settings.object("keys").text("auth"),
        settings.text("origin"),
        settings.text("language", ""),
        settings.flag("urgent_only"),
        settings.texts("muted"),
        settings.texts("blocked"),
        Choices.merged(Json.object(), settings.object("choices").copy()));
  }

  /** Throws unless all of it can be used. */
  void check() {
    if (!origin.matches("https://[\\w.:-]{1,260}") || endpoint.isEmpty())
      throw MatrixError.invalid("Only a page with HTTPS can subscribe.");
    if (!isUsable()) throw MatrixError.invalid("That is not a subscription to Web Push.");
  }

  private boolean isUsable() {
    try {
      var unused = URI.create(endpoint);
      var unusedKeys = keys();
      return !auth.isEmpty();
    } catch (RuntimeException nonsense) {
      return false;
    }
  }

  Phrases phrases() {
    return new Phrases(language);
  }

  UserAgentMessageEncryptionKeyInfo keys() {
    return UserAgentMessageEncryptionKeyInfo.of(p256dh, auth);
  }

  /** Her choices on any device count before what this browser said when it was last open. */
  boolean wants(EventId room, UserId sender, JsonNode recorded) {
    JsonNode choices = latestChoices.isEmpty() ? recorded : Choices.merged(recorded, latestChoices);
    String interest = Choices.interestIn(choices);
    return !(interest == null ? isUrgentOnly : interest.equals("nothing"))
        && !isChosen(choices, Choices.MUTE, muted, Ids.room(room))
        && !isChosen(choices, Choices.BLOCK, blocked, Ids.user(sender));
  }

  private static boolean isChosen(JsonNode choices, String kind, List<String> own, String id) {
    Boolean chosen = Choices.valueOf(choices, kind + id);
    return chosen != null ? chosen : own.contains(id);
  }

  /** The settings, as the constructor reads them. */
  JsonNode json() {
    ObjectNode json = Json.object().put("endpoint", endpoint).put("origin", origin);
    json.put("language", language).put("urgent_only", isUrgentOnly);
    json.putObject("keys").put("p256dh", p256dh).put("auth", auth);
    muted.forEach(json.putArray("muted")::add);
    blocked.forEach(json.putArray("blocked")::add);
    return json.set("choices", latestChoices);
  }
}
