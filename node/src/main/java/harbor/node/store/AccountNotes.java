package harbor.node.store;

import harbor.room.identity.UserId;

/** Where the store keeps each person's account record. */
public final class AccountNotes {
  public static final String PREFIX = "account/";

  private AccountNotes() {}

  public static String of(UserId user) {
    return PREFIX + user;
  }
}
