package harbor.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Follows the links between the documents, in a checkout or an unpacked release. */
public final class DocumentLinks {
  /** A release has these, so a link to anything else is dead there. */
  static final List<String> RELEASED =
      List.of(
          "README.md",
          "CHANGELOG.md",
          "CONTRIBUTING.md",
          "SECURITY.md",
          "LICENSE",
          "docs",
          "journal",
          "audit",
          "examples",
          "systemd");

  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

  private DocumentLinks() {}

  /** Each link that leads to no file or no heading, with its page. */
  public static List<String> deadIn(Path root) throws IOException {
    List<String> dead = new ArrayList<>();
    for (Path page : pagesIn(root)) {
      Matcher link = RELATIVE_LINK.matcher(proseOf(page).replaceAll("`[^`\n]*`", ""));
      while (link.find()) {
        if (!leadsSomewhere(root, page, link.group(1)))
          dead.add(root.relativize(page) + ": " + link.group(1));
      }
    }
    return dead;
  }

  private static List<Path> pagesIn(Path root) throws IOException {
    List<Path> pages = new ArrayList<>();
    for (String each : RELEASED) {
      try (Stream<Path> files = Files.walk(root.resolve(each))) {
        files.filter(file -> file.toString().endsWith(".md")).sorted().forEach(pages::add);
      }
    }
    return pages;
  }

  private static boolean leadsSomewhere(Path root, Path page, String link) throws IOException {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]).normalize();
    return Files.exists(target)
        && RELEASED.stream().map(root::resolve).anyMatch(target::startsWith)
        && (parts.length == 1 || anchorsOf(target).contains(parts[1]));
  }

  /** As GitHub makes them. */
  private static List<String> anchorsOf(Path page) throws IOException {
    return HEADING
        .matcher(proseOf(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(title -> title.replaceAll("(?U)[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String proseOf(Path page) throws IOException {
    return Files.readString(page).replaceAll("(?ms)^```.*?^```", "");
  }
}
