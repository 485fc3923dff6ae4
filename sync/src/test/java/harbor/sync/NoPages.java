package harbor.sync;

import harbor.room.event.EventId;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.room.window.Paging;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The paging of a node that serves no pages, and has only the gaps that it is given. */
public class NoPages implements Paging {
  private final Set<EventId> gaps;

  public NoPages(Set<EventId> gaps) {
    this.gaps = gaps;
  }

  @Override
  public @Nullable Page page(PageQuery query) {
    return null;
  }

  @Override
  public void fetched(PageQuery query, PageEnd end, boolean byKeeper) {}

  @Override
  public boolean hasGap(EventId room) {
    return gaps.contains(room);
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
  public void whole(EventId room, boolean byKeeper) {
    gaps.remove(room);
  }
}
