package harbor.matrix.feed;

import harbor.matrix.session.Reader;
import harbor.matrix.view.Page;
import harbor.room.identity.UserId;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks of a sync.
 *
 * @param client tells this client from all others, of any user
 * @param token what {@code since} says
 */
public record SyncQuery(
    Reader reader,
    String client,
    @Nullable String since,
    SyncToken token,
    SyncFilter filter,
    boolean fullState,
    ClientKind clientKind) {
  private static final int LINES_AFTER_A_BREAK = 50;

  public SyncQuery(
      Reader reader,
      String client,
      @Nullable String since,
      SyncFilter filter,
      boolean fullState,
      ClientKind clientKind) {
    this(
        reader,
        client,
        since,
        SyncToken.parse(since == null ? "" : since),
        filter,
        fullState,
        clientKind);
  }

  /**
   * How many changes a room may have before its timeline is limited. A stock client fills a gap
   * only back to the first event that it knows, so it would never see the late ones beyond.
   */
  int changesMax() {
    return clientKind == ClientKind.HARBOR ? filter.timelineLimit() : Page.LINES_MAX;
  }

  public UserId user() {
    return reader.user();
  }

  SyncQuery from(String next) {
    return new SyncQuery(reader, client, next, filter, fullState, clientKind);
  }

  /**
   * For a token that no longer holds. A client that follows asks for long timelines so as to miss
   * nothing, but after a restart a whole crowd would be given them at once.
   */
  SyncQuery afterABreak() {
    return since == null ? this : forTheLast(Math.min(filter.timelineLimit(), LINES_AFTER_A_BREAK));
  }

  public SyncQuery forTheLast(int lines) {
    return new SyncQuery(
        reader, client, since, token, filter.forTheLast(lines), fullState, clientKind);
  }

  boolean isStock() {
    return clientKind == ClientKind.STOCK || clientKind == ClientKind.NHEKO;
  }
}
