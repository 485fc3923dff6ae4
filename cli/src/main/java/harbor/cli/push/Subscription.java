package harbor.cli.push;

import com.fasterxml.jackson.databind.JsonNode;
import com.zerodeplibs.webpush.UserAgentMessageEncryptionKeyInfo;
import harbor.cli.words.Phrases;
import harbor.matrix.http.Fields;
import harbor.matrix.http.MatrixError;
import harbor.matrix.own.Choices;
import harbor.matrix.view.Ids;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.net.URI;

/** Where one browser is reached, and what its user wants to be told. */
record Subscription(DeviceId device, Fields settings) {
  /** Throws unless all of it can be used. */
  void check() {
    settings.flag("urgent_only");
    settings.texts("muted");
    settings.texts("blocked");
    settings.text("language", "");
    if (!origin().matches("https://[\\w.:-]{1,260}") || endpoint().isEmpty())
      throw MatrixError.invalid("Only a page with HTTPS can subscribe.");
    try {
      var unused = URI.create(endpoint());
      var unusedKeys = keys();
    } catch (RuntimeException nonsense) {
      throw MatrixError.invalid("That is not a subscription to Web Push.");
    }
  }

  String endpoint() {
    return settings.text("endpoint");
  }

  /** The venue's page, which is whom a push service would contact. */
  String origin() {
    return settings.text("origin");
  }

  Phrases phrases() {
    return new Phrases(settings.text("language", ""));
  }

  UserAgentMessageEncryptionKeyInfo keys() {
    Fields keys = settings.object("keys");
    return UserAgentMessageEncryptionKeyInfo.of(keys.text("p256dh"), keys.text("auth"));
  }

  /** Her choices on any device count before what this browser said when it was last open. */
  boolean wants(EventId room, UserId sender, JsonNode choices) {
    String interest = Choices.interestIn(choices);
    return !(interest == null ? settings.flag("urgent_only") : interest.equals("nothing"))
        && !isChosen(choices, Choices.MUTE, "muted", Ids.room(room))
        && !isChosen(choices, Choices.BLOCK, "blocked", Ids.user(sender));
  }

  private boolean isChosen(JsonNode choices, String kind, String list, String id) {
    Boolean chosen = Choices.valueOf(choices, kind + id);
    return chosen != null ? chosen : settings.texts(list).contains(id);
  }

  JsonNode json() {
    return settings.copy();
  }
}
