package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.matrix.http.Json;
import harbor.matrix.session.AccountData.Item;
import harbor.node.Replica;
import harbor.node.accounts.Records;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The {@link AccountData}, as the replicator sees it. A fragment has the form of a note. */
record AccountRecords(AccountData data, Replica replica) implements Records {
  /** A fragment ends with the item that passes this. */
  private static final int FRAGMENT_BYTES = 32 * 1024;

  @Override
  public Set<Integer> digestsOf(UserId user) {
    AccountNote note = AccountData.stored(replica, user);
    Set<Integer> digests = new HashSet<>();
    for (Item each : note.items())
      if (!AccountNote.isIgnoreList(each)) digests.add(note.digestOf(each));
    return digests;
  }

  @Override
  public List<byte[]> fragmentsBesides(UserId user, Set<Integer> digests) {
    AccountNote note = AccountData.stored(replica, user);
    List<AccountNote> fragments = new ArrayList<>();
    int bytes = FRAGMENT_BYTES;
    for (Item each : note.items()) {
      if (AccountNote.isIgnoreList(each) || digests.contains(note.digestOf(each))) continue;
      if (bytes >= FRAGMENT_BYTES) {
        fragments.add(new AccountNote(null));
        bytes = 0;
      }
      fragments.get(fragments.size() - 1).put(each, note.timeOf(each));
      bytes += 2 * (each.room() + each.type()).length() + Json.bytes(each.content()).length;
    }
    List<byte[]> written = new ArrayList<>();
    for (AccountNote each : fragments) written.add(each.toBytes());
    return written;
  }

  @Override
  public boolean hasOnlyMarks(byte[] fragment) {
    return new AccountNote(new String(fragment, UTF_8))
        .items().stream().allMatch(each -> AccountNote.isMarker(each.type()));
  }

  @Override
  public CompletableFuture<Boolean> merge(UserId user, byte[] fragment) {
    return data.merge(user, new String(fragment, UTF_8));
  }
}
