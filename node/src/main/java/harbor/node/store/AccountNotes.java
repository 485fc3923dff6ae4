package harbor.node.store;

import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;

/** Where the store keeps each person's account record. Only the client API reads the JSON. */
public final class AccountNotes {
  /** Her choices and settings. In version 1 it had her marks too. */
  public static final Note<String> CHOICES =
      new Note<>("account/", Codec.TEXT).nextVersion(Codec.TEXT);

  /** A line for each room in which she has marks, and a note for each of those rooms. */
  public static final Note<String> MARKS = new Note<>("marks/", Codec.TEXT);

  private AccountNotes() {}

  public static Note<String> of(UserId user) {
    return CHOICES.of(user);
  }

  /** Each line begins with the room, and a space. */
  public static Note<String> indexOf(UserId user) {
    return MARKS.of(user);
  }

  public static Note<String> marksOf(UserId user, String room) {
    return MARKS.of(user + "/" + room);
  }

  /** All the notes in which her record may be. */
  public static List<Note<String>> allOf(UserId user, Note.Source store) {
    List<Note<String>> notes = new ArrayList<>(List.of(of(user), indexOf(user)));
    for (String line : Codec.TEXT.list("\n").read(indexOf(user).readOr(store, "")))
      notes.add(marksOf(user, line.split(" ", 2)[0]));
    return notes;
  }
}
