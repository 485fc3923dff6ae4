package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.matrix.http.Json;
import harbor.matrix.session.AccountData.Item;
import harbor.node.Replica;
import harbor.node.accounts.Part;
import harbor.node.accounts.Records;
import harbor.node.store.Note;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The {@link AccountData}, as the replicator sees it. A fragment has the form of a note. */
final class AccountRecords implements Records, Note.Source {
  /** A fragment ends with its row, or with the item that passes this. */
  private static final int FRAGMENT_BYTES = 32 * 1024;

  private final AccountData data;
  private final Replica replica;
  private long bytesRead;

  AccountRecords(AccountData data, Replica replica) {
    this.data = data;
    this.replica = replica;
  }

  @Override
  public @Nullable String note(String key) {
    String text = replica.note(key);
    if (text != null) bytesRead += text.length();
    return text;
  }

  @Override
  public long bytesRead() {
    return bytesRead;
  }

  @Override
  public Set<Integer> digestsOf(UserId user, Part part) {
    Set<Integer> digests = new HashSet<>();
    for (AccountNote row : new Account(this, user).rowsOf(part))
      for (Item each : row.items()) if (!AccountNote.isLocal(each)) digests.add(row.digestOf(each));
    return digests;
  }

  @Override
  public List<byte[]> fragmentsBesides(UserId user, Part part, Set<Integer> digests) {
    List<AccountNote> fragments = new ArrayList<>();
    for (AccountNote row : new Account(this, user).rowsOf(part)) {
      int bytes = FRAGMENT_BYTES;
      for (Item each : row.items()) {
        if (AccountNote.isLocal(each) || digests.contains(row.digestOf(each))) continue;
        if (bytes >= FRAGMENT_BYTES) {
          fragments.add(new AccountNote(null));
          bytes = 0;
        }
        fragments.get(fragments.size() - 1).put(each, row.timeOf(each));
        bytes += 2 * (each.room() + each.type()).length() + Json.bytes(each.content()).length;
      }
    }
    List<byte[]> written = new ArrayList<>();
    for (AccountNote each : fragments) written.add(each.toBytes());
    return written;
  }

  @Override
  public CompletableFuture<Boolean> merge(UserId user, byte[] fragment) {
    return data.merge(user, new String(fragment, UTF_8));
  }
}
