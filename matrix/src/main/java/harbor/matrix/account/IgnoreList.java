package harbor.matrix.account;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.AccountData;
import harbor.matrix.view.Ids;
import harbor.node.Replica;
import harbor.room.identity.UserId;
import java.util.HashSet;
import java.util.Set;

/** The users whose messages and invitations a user does not want. It is kept as account data. */
public final class IgnoreList {
  public static final String TYPE = "m.ignored_user_list";

  private IgnoreList() {}

  /** On the node's thread. */
  public static Set<String> of(Replica replica, UserId user) {
    JsonNode list = AccountData.of(replica, user).content(AccountData.GLOBAL, TYPE);
    Set<String> ignored = new HashSet<>();
    list.path("ignored_users").fieldNames().forEachRemaining(ignored::add);
    ignored.remove(Ids.user(user));
    return ignored;
  }
}
