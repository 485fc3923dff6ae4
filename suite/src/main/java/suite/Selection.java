package suite;

import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;

/**
 * What the user has asked for.
 *
 * @param names simple or full names of classes, with {@code *} and {@code #method}; none for all
 * @param properties each {@code -Dname=value} for the tests
 * @param quick leaves out the slow classes, and those that need the built program
 * @param large adds the classes that need a large machine
 */
record Selection(
    List<String> modules,
    List<String> names,
    List<String> properties,
    boolean quick,
    boolean large) {

  /** The ways in which this class is named: itself, or with {@code #method}. */
  List<String> targetsIn(String className) {
    return names.stream()
        .filter(name -> isNameOf(name, className))
        .map(name -> className + name.replaceFirst("^[^#]*", ""))
        .distinct()
        .toList();
  }

  static boolean isNameOf(String name, String className) {
    String pattern = name.replaceFirst("#.*", "");
    return matches(pattern, className) || matches("*." + pattern, className);
  }

  static boolean matches(String glob, String text) {
    return FileSystems.getDefault().getPathMatcher("glob:" + glob).matches(Path.of(text));
  }
}
