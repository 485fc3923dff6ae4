package harbor.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.postgres.DatabaseUrl;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** A new, empty database in a real server. One server serves this JVM, and ends with it. */
final class ScratchPostgres {
  private static @Nullable Process server;
  private static int port;
  private static int databases;

  private final String name;

  ScratchPostgres() {
    this.name = createDatabase();
  }

  private static synchronized String createDatabase() {
    try {
      if (server == null) server = start();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    String name = "test" + ++databases;
    run("postgres", "CREATE DATABASE " + name);
    return name;
  }

  private static Process start() throws IOException {
    // While this is bound and does not listen, only one who asks for the port by number gets it.
    try (Socket holder = new Socket()) {
      holder.setReuseAddress(true);
      holder.bind(new InetSocketAddress(0));
      port = holder.getLocalPort();
      return startOnPort();
    }
  }

  private static Process startOnPort() throws IOException {
    ProcessBuilder script = new ProcessBuilder("../scripts/scratch-postgres", "" + port);
    script.environment().remove("PGPASSWORD");
    Process process = script.redirectErrorStream(true).start();
    assertThat(
            new BufferedReader(new InputStreamReader(process.getInputStream(), UTF_8)).readLine())
        .isEqualTo("up");
    return process;
  }

  DatabaseUrl url() {
    return new DatabaseUrl("postgresql://harbor@127.0.0.1:" + port + "/" + name);
  }

  /** Returns the first value of the answer, or "". */
  String run(String sql) {
    return run(name, sql);
  }

  Connection connect() throws SQLException {
    return connect(name);
  }

  private static Connection connect(String database) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=harbor");
  }

  private static String run(String database, String sql) {
    try (Connection connection = connect(database);
        Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) return "";
      try (ResultSet results = statement.getResultSet()) {
        return results.next() ? results.getString(1) : "";
      }
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
