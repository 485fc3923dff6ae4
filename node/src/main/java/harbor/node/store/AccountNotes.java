package harbor.node.store;

import harbor.room.identity.UserId;

/** Where the store keeps each person's account record. */
public final class AccountNotes {
  /** JSON, which only the client API reads. */
  public static final Note<String> ALL = new Note<>("account/", Codec.TEXT);

  private AccountNotes() {}

  public static Note<String> of(UserId user) {
    return ALL.of(user);
  }
}
