package harbor.node.postgres;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Translates the connection settings of libpq, which psql uses, for the JDBC driver. The driver has
 * other names for them, reads hardly any from the environment, and ignores what it does not know.
 * So each setting is either translated or refused: one that was ignored could send the history in
 * the clear.
 */
final class LibpqSettings {
  /**
   * @param variable gives the value where the URL does not; empty if there is none
   * @param values a pattern for those that can be honoured; null if none can
   * @param property the driver's name for it; null if it needs none
   */
  private record Setting(
      String name,
      String variable,
      @Nullable String values,
      @Nullable String property,
      UnaryOperator<String> translation) {}

  private static final String ANY = "(?s).+";
  private static final String HOST = "[\\w.:%-]+";
  private static final String DEFAULT_PORT = "5432";

  /** Those of PostgreSQL 18, but for PGPASSFILE, which the driver reads itself. */
  private static final List<Setting> SETTINGS =
      List.of(
          accepted("host", "PGHOST", HOST + "(," + HOST + ")*"),
          accepted("port", "PGPORT", "[0-9]{0,5}(,[0-9]{0,5})*"),
          accepted("dbname", "PGDATABASE", ANY),
          renamed("user", "PGUSER", ANY, "user"),
          renamed("", "PGPASSWORD", ANY, "password"),
          renamed("options", "PGOPTIONS", ANY, "options"),
          renamed("connect_timeout", "PGCONNECT_TIMEOUT", "[0-9]{1,6}", "connectTimeout"),
          renamed(
              "sslmode",
              "PGSSLMODE",
              "disable|allow|prefer|require|verify-ca|verify-full",
              "sslmode"),
          renamed("sslrootcert", "PGSSLROOTCERT", ANY, "sslrootcert"),
          renamed("sslcert", "PGSSLCERT", ANY, "sslcert"),
          renamed("sslkey", "PGSSLKEY", ANY, "sslkey"),
          renamed("sslnegotiation", "PGSSLNEGOTIATION", "postgres|direct", "sslNegotiation"),
          renamed(
              "channel_binding", "PGCHANNELBINDING", "disable|prefer|require", "channelBinding"),
          renamed("require_auth", "PGREQUIREAUTH", "[!a-z0-9,-]+", "requireAuth"),
          renamed("gssencmode", "PGGSSENCMODE", "disable|prefer|require", "gssEncMode"),
          renamed("krbsrvname", "PGKRBSRVNAME", ANY, "kerberosServerName"),
          mapped("keepalives", "", "tcpKeepAlive", Map.of("0", "false", "1", "true")),
          mapped(
              "load_balance_hosts",
              "PGLOADBALANCEHOSTS",
              "loadBalanceHosts",
              Map.of("disable", "false", "random", "true")),
          mapped(
              "target_session_attrs",
              "PGTARGETSESSIONATTRS",
              "targetServerType",
              Map.of(
                  "any", "any",
                  "primary", "primary",
                  "read-write", "primary",
                  "standby", "secondary",
                  "read-only", "secondary",
                  "prefer-standby", "preferSecondary")),
          accepted("requiressl", "PGREQUIRESSL", "0|1"),
          // These values say what the driver does anyway.
          accepted("client_encoding", "PGCLIENTENCODING", "UTF8|UTF-8|utf8|utf-8"),
          accepted("fallback_application_name", "", ANY),
          accepted("sslcompression", "PGSSLCOMPRESSION", "0"),
          accepted("sslsni", "PGSSLSNI", "1"),
          accepted("sslcertmode", "PGSSLCERTMODE", "allow"),
          accepted("gssdelegation", "PGGSSDELEGATION", "0"),
          accepted("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", "TLSv1\\.2"),
          accepted("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION", "TLSv1\\.3"),
          accepted("min_protocol_version", "PGMINPROTOCOLVERSION", "3\\.0"),
          accepted("max_protocol_version", "PGMAXPROTOCOLVERSION", "3\\.0"),
          // A successor finds a home server's connections by the name that Harbor gives them.
          refused("PGAPPNAME"),
          refused("PGHOSTADDR"),
          refused("PGSERVICE"),
          refused("PGSSLCRL"),
          refused("PGSSLCRLDIR"),
          refused("PGREQUIREPEER"),
          refused("PGGSSLIB"),
          refused("PGDATESTYLE"),
          refused("PGTZ"),
          refused("PGGEQO"));

  private final Map<String, String> values = new HashMap<>();
  private final Properties properties = new Properties();

  /**
   * @throws IllegalArgumentException with a message that names the setting, but not its value
   */
  LibpqSettings(Map<String, String> parameters, Map<String, String> environment) {
    check(parameters);
    for (Setting setting : SETTINGS) {
      String value = parameters.get(setting.name());
      if (value == null) {
        value = environment.getOrDefault(setting.variable(), "");
        if (value.isEmpty()) continue;
        check(setting, setting.variable(), value);
      }
      values.put(setting.name(), value);
      if (setting.property() != null)
        properties.setProperty(setting.property(), setting.translation().apply(value));
    }
    settleTls(new File(environment.getOrDefault("HOME", System.getProperty("user.home"))));
  }

  /** Checks a URL's parameters, as far as that can be done without the environment. */
  static void check(Map<String, String> parameters) {
    parameters.forEach(
        (name, value) -> {
          for (Setting setting : SETTINGS) {
            if (name.isEmpty() || !setting.name().equals(name)) continue;
            check(setting, name, value);
            return;
          }
          throw unsupported(name);
        });
  }

  private static void check(Setting setting, String source, String value) {
    if (setting.values() == null) throw unsupported(source);
    if (!value.matches(setting.values()))
      throw new IllegalArgumentException("Harbor cannot honour that value of " + source);
  }

  private static IllegalArgumentException unsupported(String source) {
    return new IllegalArgumentException(
        "Harbor cannot honour the setting " + source + ", so leave it out");
  }

  /** libpq infers more from these settings, and from the user's files, than the driver does. */
  private void settleTls(File home) {
    boolean trustsSystem = "system".equals(values.get("sslrootcert"));
    String mode = values.get("sslmode");
    if (mode == null && "1".equals(values.get("requiressl"))) mode = "require";
    if (mode == null) mode = trustsSystem ? "verify-full" : "prefer";
    if (trustsSystem) {
      if (!mode.equals("verify-full"))
        throw new IllegalArgumentException("sslrootcert=system needs sslmode=verify-full");
      properties.remove("sslrootcert");
      properties.setProperty("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
    } else {
      String root = values.getOrDefault("sslrootcert", home + "/.postgresql/root.crt");
      properties.setProperty("sslrootcert", root);
      if (mode.equals("require") && new File(root).exists()) mode = "verify-ca";
    }
    File revoked = new File(home, ".postgresql/root.crl");
    if (mode.startsWith("verify") && revoked.exists())
      throw new IllegalArgumentException("Harbor cannot honour the revocations in " + revoked);
    properties.setProperty("sslmode", mode);
  }

  /** As in a JDBC URL. */
  String servers() {
    String[] hosts = requireNonNull(values.get("host")).split(",", -1);
    String[] ports = values.getOrDefault("port", "").split(",", -1);
    if (ports.length != 1 && ports.length != hosts.length)
      throw new IllegalArgumentException("give one port, or one for each host");
    List<String> servers = new ArrayList<>();
    for (int i = 0; i < hosts.length; i++) {
      String port = ports[ports.length == 1 ? 0 : i];
      String host = hosts[i].contains(":") ? "[" + hosts[i] + "]" : hosts[i];
      servers.add(host + ":" + (port.isEmpty() ? DEFAULT_PORT : port));
    }
    return String.join(",", servers);
  }

  String database() {
    return requireNonNull(values.get("dbname"));
  }

  Properties driverProperties() {
    return properties;
  }

  private static Setting accepted(String name, String variable, String values) {
    return new Setting(name, variable, values, null, value -> value);
  }

  private static Setting renamed(String name, String variable, String values, String property) {
    return new Setting(name, variable, values, property, value -> value);
  }

  private static Setting mapped(
      String name, String variable, String property, Map<String, String> values) {
    return new Setting(
        name,
        variable,
        String.join("|", values.keySet()),
        property,
        value -> requireNonNull(values.get(value)));
  }

  /** In a URL, every parameter that is not listed is refused. */
  private static Setting refused(String variable) {
    return new Setting("", variable, null, null, value -> value);
  }
}
