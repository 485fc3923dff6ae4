package harbor.node.accounts;

import harbor.room.identity.UserId;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A node's account records. Each is a delta-state CRDT: a <em>fragment</em> is any piece of one,
 * and fragments merge in any order and any number of times. It is called on the node's thread.
 */
public interface Records {
  int FRAGMENT_BYTES_MAX = 160 * 1024;
  int ITEMS_MAX = 8_192;

  /** One for each item of that part, and the same on each node that has that version. */
  Set<Integer> digestsOf(UserId user, Part part);

  /** Fragments with all that part's items that have none of these digests. */
  List<byte[]> fragmentsBesides(UserId user, Part part, Set<Integer> digests);

  /** How much those two have read from the store so far. */
  long bytesRead();

  /** Gives whether the record has changed, once that is durable. Fails if it cannot be stored. */
  CompletableFuture<Boolean> merge(UserId user, byte[] fragment);
}
