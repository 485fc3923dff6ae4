package harbor.sync.held;

import harbor.room.identity.UserId;
import harbor.sync.frame.Question;
import harbor.sync.frame.SearchHit;
import java.util.List;
import java.util.stream.Stream;

/** What sync needs of its node to find rooms and people, for the node's users and for others. */
public interface Catalogue {
  /** For a node that finds nothing, and looks for nothing. */
  Catalogue NONE = search -> List.of();

  /** Among what this node holds, in order: at most {@link SearchHit#PER_ANSWER_MAX}. */
  List<SearchHit> find(Question.Search search);

  /** By number, the others whom this node holds and whose names look like the user's. */
  default Stream<UserId> namesakesOf(UserId user) {
    return Stream.empty();
  }

  /** What users are waiting for, the latest first. */
  default List<Question.Search> wanted() {
    return List.of();
  }

  /**
   * All who could be asked have answered, and what they named is stored as far as it came.
   *
   * @param whole a server was among them
   */
  default void found(Question.Search search, List<SearchHit> findings, boolean whole) {}
}
