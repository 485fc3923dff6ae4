package harbor.matrix.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.node.Replica;
import harbor.node.Status;
import harbor.node.partial.Searches;

/**
 * What a phone says of a list of rooms or people, which it has from other nodes.
 *
 * @param isSearching more may have come if the request is repeated in a second
 * @param isIncomplete no server has answered
 */
record SearchProgress(boolean isSearching, boolean isIncomplete) {
  static final String SEARCHING = "chat.harbor.searching";
  static final SearchProgress WHOLE = new SearchProgress(false, false);

  static SearchProgress of(Searches.Progress progress, Replica replica) {
    if (progress == Searches.Progress.WHOLE) return WHOLE;
    Status status = replica.status();
    boolean canAsk = (status.online() || status.neighbours() > 0) && !status.storageFull();
    boolean isSearching = progress == Searches.Progress.ASKING && canAsk;
    return new SearchProgress(isSearching, !isSearching);
  }

  void addTo(ObjectNode json) {
    if (isSearching) json.put(SEARCHING, true);
    if (isIncomplete) json.put("chat.harbor.incomplete", true);
  }
}
