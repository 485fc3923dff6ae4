package harbor.sync;

import harbor.room.event.EventId;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.room.window.Paging;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The paging of a node that serves no pages, and fills every room in order. */
enum NoWindows implements Paging {
  INSTANCE;

  @Override
  public @Nullable Page page(PageQuery query) {
    return null;
  }

  @Override
  public void fetched(PageQuery query, PageEnd end) {}

  @Override
  public boolean hasGap(EventId room) {
    return false;
  }

  @Override
  public @Nullable PageQuery next(EventId room, int messages) {
    return null;
  }

  @Override
  public List<PageQuery> wanted() {
    return List.of();
  }

  @Override
  public boolean isOpen(EventId room) {
    return false;
  }

  @Override
  public void lacks(EventId room, int events) {}

  @Override
  public void whole(EventId room) {}
}
