package harbor.node.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One fact that a node keeps in its store beside the events: its key, its version and its codec.
 * Declare each as a constant, and give it a row in docs/stored-state.md, which a test compares.
 *
 * <p>Version 1 is stored as the bare text, which must not begin with {@code #}. Any later one has
 * {@code #}, its number and a space before the text. So a form is never guessed from its fields.
 */
public final class Note<T> {
  /** A store, or a node that reads its own. */
  public interface Source {
    /** The text that is stored under the key. */
    @Nullable String note(String key);
  }

  private static final String VERSION_MARK = "#";

  private final String key;

  /** One for each version, the first first. Only the last writes. */
  private final List<Codec<T>> codecs;

  public Note(String key, Codec<T> codec) {
    this(key, List.of(codec));
  }

  private Note(String key, List<Codec<T>> codecs) {
    this.key = key;
    this.codecs = codecs;
  }

  /** A note that says all by being there. Write it as true, and remove it for false. */
  public static Note<Boolean> flag(String key, String word) {
    return new Note<>(key, new Codec<>(any -> true, set -> word));
  }

  /** The next version, which writes a new form and goes on reading the earlier ones. */
  public Note<T> nextVersion(Codec<T> codec) {
    List<Codec<T>> all = new ArrayList<>(codecs);
    all.add(codec);
    return new Note<>(key, all);
  }

  /** Where there is a note for each user, room or page, that one's. Its name ends the key. */
  public Note<T> of(Object subject) {
    return new Note<>(key + subject, codecs);
  }

  public String key() {
    return key;
  }

  public int version() {
    return codecs.size();
  }

  public boolean isIn(Source source) {
    return source.note(key) != null;
  }

  public @Nullable T read(Source source) {
    String stored = source.note(key);
    return stored == null ? null : decode(stored);
  }

  public T readOr(Source source, T otherwise) {
    T value = read(source);
    return value == null ? otherwise : value;
  }

  /** Part of the store's transaction. Null removes. */
  public void write(Store store, @Nullable T value) {
    store.putNote(key, value == null ? null : encode(value));
  }

  public void remove(Store store) {
    write(store, null);
  }

  private T decode(String stored) {
    if (!stored.startsWith(VERSION_MARK)) return codecs.get(0).read(stored);
    for (int version = 2; version <= version(); version++) {
      String mark = markOf(version);
      if (stored.startsWith(mark))
        return codecs.get(version - 1).read(stored.substring(mark.length()));
    }
    throw new IllegalStateException("a later Harbor has written the note " + key + ", so upgrade");
  }

  private String encode(T value) {
    String text = codecs.get(version() - 1).write(value);
    if (version() > 1) return markOf(version()) + text;
    if (text.startsWith(VERSION_MARK))
      throw new IllegalArgumentException("the note " + key + " would pass for a later version");
    return text;
  }

  private static String markOf(int version) {
    return VERSION_MARK + version + " ";
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Note<?> note && key.equals(note.key);
  }

  @Override
  public int hashCode() {
    return key.hashCode();
  }

  @Override
  public String toString() {
    return key;
  }
}
