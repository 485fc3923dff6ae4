package harbor.matrix.view;

import harbor.node.Listener;
import harbor.node.Replica;
import harbor.room.Change;
import harbor.room.History;
import harbor.room.TextFolding;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells apart everyone in the venue. Anyone may choose any name, and a client knows only a few
 * people, so it is the node that adds a badge's number to a name that looks like another. An
 * organiser keeps a plain name unless another organiser shares it. On the node's thread.
 */
public final class Names implements Listener {
  /** A name that imitates a badge's number, as "u5" or "Olga (u5)" does. */
  private static final Pattern NUMBER = Pattern.compile("(?i)\\bu\\P{L}?\\p{N}|\\p{N}\\p{Pe}");

  private record Bearer(
      UserId user, String name, String skeleton, String folded, boolean staff, boolean visitor) {}

  private final Replica replica;
  private final Map<UserId, Bearer> bearers = new HashMap<>();
  private final Map<String, List<Bearer>> bySkeleton = new HashMap<>();
  private final Set<UserId> numbered = new HashSet<>();
  private final Set<UserId> staff = new HashSet<>();
  private final Set<UserId> everStaff = new HashSet<>();
  private Consumer<UserId> watcher = user -> {};

  /** Null until the first name is read. */
  private @Nullable Iterator<UserId> unread;

  private boolean loaded;
  private Set<UserId> banned = Set.of();

  /** The caller must pass on what the replica tells its listeners. */
  public Names(Replica replica) {
    this.replica = replica;
  }

  /** The watcher hears of each user who gains or loses the number. */
  public void watch(Consumer<UserId> watcher) {
    this.watcher = watcher;
  }

  /** Those who hold an organiser's badge, even one that is revoked. */
  Set<UserId> everStaff() {
    load();
    return everStaff;
  }

  /** Null if the node holds no badge of theirs. */
  public @Nullable Person of(UserId user) {
    load();
    Bearer bearer = bearers.get(user);
    if (bearer == null) return null;
    if (bearer.name().isEmpty())
      return new Person(user.toString(), bearer.staff(), bearer.visitor());
    String number = numbered.contains(user) ? " (" + user + ")" : "";
    return new Person(bearer.name() + number, bearer.staff(), bearer.visitor());
  }

  /**
   * The people whose name has each word of a term, or whose badge it names. Those whose name begins
   * so come first.
   */
  public List<UserId> find(String term, int limit) {
    load();
    String folded = TextFolding.plain(term).trim();
    if (folded.isEmpty()) return List.of();
    List<String> words = List.of(folded.split("\\s+", -1));
    int number =
        folded.matches("@?u?[0-9]{1,5}(:harbor)?")
            ? Integer.parseInt(folded.replaceAll("[^0-9]", ""))
            : -1;
    List<Bearer> matches = new ArrayList<>();
    for (Bearer each : bearers.values())
      if (each.user().number() == number || words.stream().allMatch(each.folded()::contains))
        matches.add(each);
    matches.sort(
        Comparator.comparing((Bearer each) -> each.user().number() != number)
            .thenComparing(each -> !each.folded().startsWith(folded))
            .thenComparing(Bearer::folded)
            .thenComparing(Bearer::user));
    return matches.stream()
        .map(Bearer::user)
        .filter(this::isReachablePerson)
        .limit(limit)
        .collect(Collectors.toList());
  }

  /** By number, the others whose names look like the user's, even if that has only just changed. */
  public Stream<UserId> namesakesOf(UserId user) {
    load();
    String name = replica.history().displayName(user);
    if (name == null) return Stream.empty();
    Bearer known = bearers.get(user);
    // A page asks this of each of its authors, and it takes five patterns to work a name out.
    if (known != null && !name.isEmpty() && known.name().equals(name))
      return othersWith(known.skeleton(), user);
    if (Confusables.tidy(name).isEmpty()) return Stream.empty();
    return othersWith(Confusables.skeleton(name), user);
  }

  private Stream<UserId> othersWith(String skeleton, UserId user) {
    return bySkeleton.getOrDefault(skeleton, List.of()).stream()
        .map(Bearer::user)
        .filter(other -> !other.equals(user));
  }

  private boolean isReachablePerson(UserId user) {
    Badge badge = replica.history().badgeOf(user);
    return badge != null
        && (badge.role() == Role.ATTENDEE || badge.role() == Role.ORGANISER)
        && !user.isVenue()
        && !replica.history().isBadgeRevoked(user);
  }

  /** The organisers whose badges are valid. */
  public Set<UserId> staff() {
    load();
    return staff;
  }

  private void load() {
    if (!loaded) loadSome(Integer.MAX_VALUE);
  }

  /** Reads so many more names from the store. Returns whether any are left. */
  public boolean loadSome(int count) {
    if (loaded) return false;
    if (unread == null) {
      unread = replica.history().users().iterator();
      banned = replica.history().bannedUsers();
    }
    for (int i = 0; i < count && unread.hasNext(); i++) {
      UserId user = unread.next();
      if (!bearers.containsKey(user)) index(user);
    }
    if (unread.hasNext()) return true;
    for (List<Bearer> namesakes : bySkeleton.values()) renumber(namesakes);
    loaded = true;
    unread = Collections.emptyIterator();
    return false;
  }

  @Override
  public void placed(Placed placed) {
    if (placed.kind() == Kind.ENROLMENT) update(placed.subject());
  }

  @Override
  public void changed(Change change) {
    Placed placed = change.placed();
    if (placed.event() instanceof Revocation revocation) revocation.users().forEach(this::update);
    else if (placed.room().equals(EventId.VENUE)) update(placed.subject());
  }

  /** A ban from the venue renames even someone who has no profile for it to withdraw. */
  @Override
  public void settled() {
    Set<UserId> before = banned;
    banned = replica.history().bannedUsers();
    for (UserId user : before) if (!banned.contains(user)) update(user);
    for (UserId user : banned) if (!before.contains(user)) update(user);
  }

  private void update(@Nullable UserId user) {
    if (unread == null || user == null) return;
    Bearer before = bearers.get(user);
    if (before != null) {
      bySkeleton.computeIfPresent(
          before.skeleton(), (key, all) -> all.remove(before) && all.isEmpty() ? null : all);
    }
    index(user);
    for (Bearer each : new @Nullable Bearer[] {before, bearers.get(user)}) {
      if (each != null) renumber(bySkeleton.getOrDefault(each.skeleton(), List.of()));
    }
  }

  private void index(UserId user) {
    History history = replica.history();
    String name = history.displayName(user);
    if (name == null) return;
    Badge badge = history.badgeOf(user);
    Bearer bearer =
        new Bearer(
            user,
            Confusables.tidy(name),
            Confusables.skeleton(name),
            TextFolding.plain(name),
            history.isStaff(user),
            badge != null && badge.isVisitors());
    bearers.put(user, bearer);
    if (badge != null && badge.role() == Role.ORGANISER) everStaff.add(user);
    if (bearer.staff()) staff.add(user);
    else staff.remove(user);
    List<Bearer> alike = bySkeleton.computeIfAbsent(bearer.skeleton(), key -> new ArrayList<>(1));
    alike.add(~Collections.binarySearch(alike, bearer, Comparator.comparing(Bearer::user)), bearer);
  }

  private void renumber(List<Bearer> namesakes) {
    long organisers = namesakes.stream().filter(Bearer::staff).count();
    for (Bearer each : namesakes) {
      boolean ambiguous = each.staff() ? organisers > 1 : namesakes.size() > 1 || isSuspect(each);
      boolean changed = ambiguous ? numbered.add(each.user()) : numbered.remove(each.user());
      if (changed && loaded) watcher.accept(each.user());
    }
  }

  private static boolean isSuspect(Bearer bearer) {
    return Confusables.mixesScripts(bearer.name())
        || NUMBER.matcher(bearer.name()).find()
        || bearer.skeleton().endsWith("staff");
  }
}
