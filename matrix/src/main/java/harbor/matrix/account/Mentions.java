package harbor.matrix.account;

import harbor.matrix.view.Ids;
import harbor.matrix.view.Names;
import harbor.matrix.view.Person;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.TextFolding;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.MessageOptions;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import java.lang.Character.UnicodeScript;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Whom a message mentions, by the rules of the app's {@code Mentions.ts}: those whose ids it lists,
 * and whom it answers. Only what lists none is read by its text.
 */
public final class Mentions {
  /** These put no space after a word. Korean puts none before a particle. */
  private static final Set<UnicodeScript> UNSPACED =
      EnumSet.of(
          UnicodeScript.HAN,
          UnicodeScript.HIRAGANA,
          UnicodeScript.KATAKANA,
          UnicodeScript.HANGUL,
          UnicodeScript.THAI,
          UnicodeScript.LAO,
          UnicodeScript.KHMER,
          UnicodeScript.MYANMAR,
          UnicodeScript.TIBETAN);

  private static final Pattern CODE_OR_ADDRESS =
      Pattern.compile("(?s)```.+?```|`[^`\\n]+`|https?://[!-~]+");
  private static final Pattern APOSTROPHE = Pattern.compile("[‘’ʼ´`]");
  private static final Pattern BADGE_NUMBER = Pattern.compile(" \\(u\\d+\\)$");

  /** The JDK normalises a run of marks in quadratic time, and no language needs a longer one. */
  private static final Pattern EXCESS_MARKS = Pattern.compile("(\\p{M}{8})\\p{M}+");

  /** Each costs a look at every member's name, and the sender chooses how many there are. */
  private static final int OUTDONE_MAX = 64;

  private Mentions() {}

  /** Whether the message mentions the user in any of these ways. */
  public static boolean areFor(UserId user, Entry message, Room room, Names names) {
    return areForUser(message.placed(), user)
        || (mayBeInText(message)
            && areInText(
                textOf(message), user, nameOf(user, names), () -> othersIn(room, user, names)));
  }

  private static List<String> othersIn(Room room, UserId user, Names names) {
    List<String> others = new ArrayList<>();
    for (Member each : room.members()) {
      if (each.membership() == Membership.JOINED && !each.user().equals(user))
        others.add(nameOf(each.user(), names));
    }
    return others;
  }

  public static String nameOf(UserId user, Names names) {
    Person person = names.of(user);
    return person == null ? Ids.user(user) : person.name();
  }

  /** Whether the message lists the user or answers the user. */
  public static boolean areForUser(Placed message, UserId user) {
    EventId answered = message.target();
    return optionsOf(message).mentions().contains(user)
        || (answered != null && answered.author().number() == (user.number() & 0xffff));
  }

  /** Those of whom {@link #areForUser} can hold, as far as an event's id tells its author. */
  static List<UserId> listedOrAnswered(Placed message) {
    List<UserId> users = new ArrayList<>(optionsOf(message).mentions());
    if (message.target() != null) users.add(message.target().author());
    return users;
  }

  /** Whether the names in a message's text count, and it may have any. An edit can list no ids. */
  public static boolean mayBeInText(Entry message) {
    MessageOptions options = optionsOf(message.placed());
    boolean lists = !options.mentions().isEmpty() || options.mentionsRoom();
    String text = textOf(message);
    return (!lists || message.edit() != null) && (text.contains("@") || text.contains("＠"));
  }

  /**
   * Whether the user's name or id follows an {@code @}, and no longer name fits there.
   *
   * @param others the other members' names, asked for only if the user's is found
   */
  public static boolean areInText(
      String text, UserId user, String name, Supplier<Collection<String>> others) {
    String prose = folded(CODE_OR_ADDRESS.matcher(text).replaceAll("\n"));
    String[] forms = {
      Ids.user(user).substring(1), folded(name), folded(BADGE_NUMBER.matcher(name).replaceAll(""))
    };
    Collection<String> rivals = null;
    int outdone = 0;
    for (int at = prose.indexOf('@'); at >= 0; at = prose.indexOf('@', at + 1)) {
      for (String form : forms) {
        if (!isAt(form, prose, at)) continue;
        if (rivals == null)
          rivals = others.get().stream().map(Mentions::folded).collect(Collectors.toList());
        if (!isOutdone(form, rivals, prose, at)) return true;
        if (++outdone == OUTDONE_MAX) return false;
      }
    }
    return false;
  }

  private static boolean isOutdone(String form, Collection<String> rivals, String prose, int at) {
    for (String rival : rivals) {
      if (rival.length() >= form.length() && isAt(rival, prose, at)) return true;
      // The sign may be a part of another's name.
      for (int sign = rival.indexOf('@'); sign >= 0; sign = rival.indexOf('@', sign + 1)) {
        int from = at - 1 - sign;
        if (prose.startsWith("@", from) && isAt(rival, prose, from)) return true;
      }
    }
    return false;
  }

  private static boolean isAt(String form, String prose, int at) {
    int end = at + 1 + form.length();
    return !form.isEmpty()
        && prose.startsWith(form, at + 1)
        && (at == 0 || !areOneWord(prose.codePointBefore(at), form.codePointAt(0)))
        && (end == prose.length()
            || !areOneWord(prose.codePointBefore(end), prose.codePointAt(end)));
  }

  private static boolean areOneWord(int before, int after) {
    return isMark(after) || (isOfSpacedWord(before) && isOfSpacedWord(after));
  }

  private static boolean isOfSpacedWord(int letter) {
    // The mark of a long vowel belongs to both kana, and so to no script.
    return (Character.isLetterOrDigit(letter) || isMark(letter))
        && letter != 'ー'
        && !UNSPACED.contains(UnicodeScript.of(letter));
  }

  private static boolean isMark(int letter) {
    int type = Character.getType(letter);
    return type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK;
  }

  private static String folded(String text) {
    String bounded =
        EXCESS_MARKS.matcher(APOSTROPHE.matcher(text).replaceAll("'")).replaceAll("$1");
    return TextFolding.lower(Normalizer.normalize(bounded, Normalizer.Form.NFKC));
  }

  private static MessageOptions optionsOf(Placed message) {
    return message.roomEvent().body() instanceof Body.Message body
        ? body.options()
        : MessageOptions.PLAIN;
  }

  /** A message as it reads now. Empty for any other event. */
  public static String textOf(Entry entry) {
    if (entry.placed().kind() != Kind.MESSAGE) return "";
    Body body = (entry.edit() == null ? entry.placed() : entry.edit()).roomEvent().body();
    if (body instanceof Body.Edit edit) return edit.text();
    return body instanceof Body.Message message ? message.text() : "";
  }
}
