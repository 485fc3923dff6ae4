package harbor.sync.link;

import java.util.List;

/**
 * What a phone offers to those around it, and what it seeks from them. Rooms go by their hints. A
 * room's <em>history</em> is all of it, and its <em>page</em> only the newest talk.
 *
 * @param isBehind whether it lacks anything, even if it is waiting for its turn to seek that
 */
public record Rooms(
    List<Integer> historiesOffered,
    List<Integer> pagesOffered,
    List<Integer> pagesSought,
    List<Integer> historiesSought,
    boolean isBehind) {
  public static final Rooms NONE = new Rooms(List.of(), List.of(), List.of(), List.of(), false);

  public boolean seeks(int room) {
    return pagesSought.contains(room) || historiesSought.contains(room);
  }
}
