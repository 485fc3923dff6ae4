package harbor.node.accounts;

import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The gateways that hold the second copy of a server's choices, while no partner takes all its
 * records. Each user's goes to one of them, by rendezvous hashing, so that few copies move when a
 * gateway comes or goes.
 */
record CopyHolders(List<Partner> gateways) {
  static final CopyHolders NONE = new CopyHolders(List.of());

  static CopyHolders among(Collection<Partner> partners) {
    List<Partner> servers = new ArrayList<>(partners);
    servers.removeIf(each -> !each.isServer() || !each.connection.isOpen() || !each.answers());
    return servers.stream().anyMatch(Partner::takesAll) ? NONE : new CopyHolders(servers);
  }

  @Nullable Partner of(UserId user) {
    Partner best = null;
    for (Partner each : gateways)
      if (best == null || weight(user, each) > weight(user, best)) best = each;
    return best;
  }

  private static long weight(UserId user, Partner gateway) {
    long mixed = ((long) user.number() << 32 | gateway.key.author().number()) * 0x9e3779b97f4a7c15L;
    return (mixed ^ (mixed >>> 31)) * 0xbf58476d1ce4e5b9L;
  }
}
