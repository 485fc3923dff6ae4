package harbor.node.store;

import harbor.room.event.Event;
import harbor.room.graph.EventStore;
import harbor.room.identity.UserId;

/**
 * The running total of each badge's events, so that a start need not read them all. A row's weight
 * and its balance add up to its author, which shows damage without a read before each write.
 */
final class Weights {
  private final CommitGroup group;

  Weights(CommitGroup group) {
    this.group = group;
  }

  /** For an event that was not held before. */
  void add(Event event) {
    UserId author = event.author();
    if (author != null) add(author, event.weight());
  }

  void add(UserId author, long weight) {
    String raise = "UPDATE weights SET weight = weight + ?, balance = balance - ? WHERE author = ?";
    if (group.update(raise, weight, weight, author.number()) > 0) return;
    group.update(
        "INSERT INTO weights (author, weight, balance) VALUES (?, ?, ?)",
        author.number(),
        weight,
        author.number() - weight);
  }

  void forEach(EventStore.Scale scale) {
    group.visit(
        "SELECT author, weight, balance FROM weights",
        row -> {
          if (row.number(1) + row.number(2) != row.number(0)) {
            throw StorageException.damaged("a badge's weight fails its check");
          }
          scale.add(new UserId((int) row.number(0)), row.number(1));
        });
  }
}
