package harbor.matrix.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.PageTokens;
import harbor.node.partial.Gap;
import org.jspecify.annotations.Nullable;

/** Where a room's missing talk ends, and how much of it has come. */
public final class GapJson {
  public static final String FIELD = "chat.harbor.gap";

  private GapJson() {}

  public static JsonNode of(@Nullable Gap gap) {
    if (gap == null) return NullNode.getInstance();
    return Json.object()
        .put("end", PageTokens.tokenBefore(gap.end()))
        .put("events_missing", gap.missing())
        .put("events_missing_at_first", gap.missingAtFirst());
  }
}
