package harbor.node.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing here connects: the driver is only asked what it has understood. */
class DatabaseUrlTest {
  private static final String URL = "postgresql://harbor@db/chat";

  @TempDir Path home;

  @ParameterizedTest
  @CsvSource({
    "sslmode, PGSSLMODE, verify-full, sslmode, verify-full",
    "requiressl, PGREQUIRESSL, 1, sslmode, require",
    "sslrootcert, PGSSLROOTCERT, /etc/ca.pem, sslrootcert, /etc/ca.pem",
    "sslrootcert, PGSSLROOTCERT, system, sslmode, verify-full",
    "sslcert, PGSSLCERT, me.crt, sslcert, me.crt",
    "sslkey, PGSSLKEY, me.key, sslkey, me.key",
    "sslnegotiation, PGSSLNEGOTIATION, postgres, sslNegotiation, postgres",
    "channel_binding, PGCHANNELBINDING, require, channelBinding, require",
    "require_auth, PGREQUIREAUTH, scram-sha-256, requireAuth, scram-sha-256",
    "gssencmode, PGGSSENCMODE, require, gssEncMode, require",
    "krbsrvname, PGKRBSRVNAME, chat, kerberosServerName, chat",
    "target_session_attrs, PGTARGETSESSIONATTRS, read-write, targetServerType, primary",
    "target_session_attrs, PGTARGETSESSIONATTRS, standby, targetServerType, secondary",
    "load_balance_hosts, PGLOADBALANCEHOSTS, random, loadBalanceHosts, true",
    "connect_timeout, PGCONNECT_TIMEOUT, 7, connectTimeout, 7",
    "options, PGOPTIONS, -csearch_path, options, -csearch_path",
    "port, PGPORT, 6543, PGPORT, 6543"
  })
  void aSettingReachesTheDriverFromTheUrlAndFromTheEnvironment(
      String name, String variable, String value, String property, String translated)
      throws SQLException {
    assertThat(understood(URL + "?" + name + "=" + value, Map.of()))
        .containsEntry(property, translated);
    assertThat(understood(URL, Map.of(variable, value))).containsEntry(property, translated);
  }

  @Test
  void theUrlComesBeforeTheEnvironment() throws SQLException {
    Map<String, String> environment =
        Map.of("PGSSLMODE", "disable", "PGUSER", "other", "PGHOST", "/run", "PGPORT", "1");

    assertThat(understood("postgres://me@db:2/chat?sslmode=require", environment))
        .containsAllEntriesOf(
            Map.of("sslmode", "require", "user", "me", "PGHOST", "db", "PGPORT", "2"));
  }

  @Test
  void severalHostsMayEachHaveAPort() throws SQLException {
    assertThat(understood("postgresql://a:1,[::1],b:3/chat", Map.of()))
        .containsEntry("PGHOST", "a,[::1],b")
        .containsEntry("PGPORT", "1,5432,3");
  }

  @ParameterizedTest
  @CsvSource({
    "sslmode, PGSSLMODE, s3cret",
    "sslcrl, PGSSLCRL, s3cret",
    "service, PGSERVICE, s3cret",
    "hostaddr, PGHOSTADDR, s3cret",
    "application_name, PGAPPNAME, s3cret",
    "ssl_min_protocol_version, PGSSLMINPROTOCOLVERSION, TLSv1.3",
    "sslcertmode, PGSSLCERTMODE, require"
  })
  void whatCannotBeHonouredIsRefusedByName(String name, String variable, String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new DatabaseUrl(URL + "?" + name + "=" + value))
        .withMessageContaining(name)
        .withMessageNotContaining(value);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> understood(URL, Map.of(variable, value)))
        .withMessageContaining(variable)
        .withMessageNotContaining(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"sslMode=require", "socketFactory=x", "pass%77ord=x", "=x", "sslmode", "user=%zz"})
  void soIsWhatPsqlWouldNotTake(String query) {
    assertThatIllegalArgumentException().isThrownBy(() -> new DatabaseUrl(URL + "?" + query));
  }

  @Test
  void theUsersFilesCountAsTheyDoForPsql() throws Exception {
    String url = URL + "?sslmode=require";
    put("root.crt");
    assertThat(understood(url, Map.of())).containsEntry("sslmode", "verify-ca");

    put("root.crl");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> understood(url, Map.of()))
        .withMessageContaining("root.crl");
  }

  @Test
  void anyNameArrivesAsItWasMeant() throws SQLException {
    Random random = new Random(1);
    String letters = "aZ9 +%@:/?&=#,.\u00e9\u6797";
    for (int i = 0; i < 500; i++) {
      String name =
          random
              .ints(1 + random.nextInt(8), 0, letters.length())
              .mapToObj(at -> letters.substring(at, at + 1))
              .collect(Collectors.joining());
      String escaped = URLEncoder.encode(name, UTF_8).replace("+", "%20").replace("%2B", "+");

      assertThat(understood("postgresql://" + escaped + "@db/" + escaped, Map.of()))
          .containsEntry("user", name)
          .containsEntry("PGDBNAME", name);
    }
  }

  private void put(String name) throws IOException {
    Files.createFile(Files.createDirectories(home.resolve(".postgresql")).resolve(name));
  }

  private Map<String, String> understood(String url, Map<String, String> variables)
      throws SQLException {
    Map<String, String> environment = new HashMap<>(variables);
    environment.put("HOME", home.toString());
    DatabaseUrl.Jdbc jdbc = new DatabaseUrl(url).forJdbc(environment);
    Map<String, String> values = new HashMap<>();
    for (DriverPropertyInfo each :
        DriverManager.getDriver(jdbc.url()).getPropertyInfo(jdbc.url(), jdbc.properties()))
      values.put(each.name, each.value);
    return values;
  }
}
