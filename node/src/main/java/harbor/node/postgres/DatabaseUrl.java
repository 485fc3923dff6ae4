package harbor.node.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.UnsupportedEncodingException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a PostgreSQL database is, in the form that psql takes. It names its host and its database,
 * so that it means the same to every command. It never holds a password, so it may be shown and
 * kept. The password comes from PGPASSWORD, PGPASSFILE or ~/.pgpass, as for psql.
 */
public final class DatabaseUrl {
  private static final Pattern FORM =
      Pattern.compile("postgres(?:ql)?://(?:([^@/?]+)@)?([^@/?]+)/([^@/?]+)(?:\\?(.*))?");
  private static final Pattern SERVER = Pattern.compile("(?:\\[([^]]+)]|([^:]+))(?::([^:]*))?");

  /** What the JDBC driver takes. */
  record Jdbc(String url, Properties properties) {}

  private final String text;

  /** By libpq's names. */
  private final Map<String, String> parameters = new HashMap<>();

  /**
   * @throws IllegalArgumentException with a message that does not repeat the text
   */
  public DatabaseUrl(String text) {
    this.text = text;
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) throw malformed();
    String user = parts.group(1);
    if ((user != null && user.contains(":"))
        || text.toLowerCase(Locale.ROOT).contains("password=")) {
      throw new IllegalArgumentException(
          "others could read a password there: put it in ~/.pgpass, PGPASSFILE or PGPASSWORD");
    }
    if (user != null) parameters.put("user", decode(user));
    readServers(parts.group(2));
    parameters.put("dbname", decode(parts.group(3)));
    if (parts.group(4) != null && !parts.group(4).isEmpty()) readQuery(parts.group(4));
    LibpqSettings.check(parameters);
  }

  private void readServers(String servers) {
    List<String> hosts = new ArrayList<>();
    List<String> ports = new ArrayList<>();
    for (String each : servers.split(",", -1)) {
      Matcher server = SERVER.matcher(each);
      if (!server.matches()) throw malformed();
      hosts.add(decode(server.group(1) != null ? server.group(1) : server.group(2)));
      ports.add(server.group(3) == null ? "" : decode(server.group(3)));
    }
    parameters.put("host", String.join(",", hosts));
    if (ports.size() > 1 || !ports.get(0).isEmpty())
      parameters.put("port", String.join(",", ports));
  }

  private void readQuery(String query) {
    for (String pair : query.split("&", -1)) {
      String[] sides = pair.split("=", -1);
      if (sides.length != 2) throw malformed();
      // psql takes this for "require", but stored URLs have always meant the stricter mode.
      if (pair.equals("ssl=true")) parameters.putIfAbsent("sslmode", "verify-full");
      else parameters.put(decode(sides[0]), decode(sides[1]));
    }
  }

  /**
   * @throws IllegalArgumentException if the environment asks for what the driver cannot do
   */
  Jdbc forJdbc(Map<String, String> environment) {
    LibpqSettings settings = new LibpqSettings(parameters, environment);
    String url = "jdbc:postgresql://" + settings.servers() + "/" + encode(settings.database());
    return new Jdbc(url, settings.driverProperties());
  }

  /** Unlike in a form, a plus sign is itself. */
  private static String decode(String escaped) {
    try {
      return URLDecoder.decode(escaped.replace("+", "%2B"), UTF_8.name());
    } catch (IllegalArgumentException | UnsupportedEncodingException e) {
      throw malformed();
    }
  }

  private static String encode(String name) {
    try {
      return URLEncoder.encode(name, UTF_8.name());
    } catch (UnsupportedEncodingException e) {
      throw new AssertionError(e);
    }
  }

  private static IllegalArgumentException malformed() {
    return new IllegalArgumentException(
        "it is not like postgresql://USER@HOST:PORT/DATABASE?NAME=VALUE");
  }

  @Override
  public String toString() {
    return text;
  }
}
