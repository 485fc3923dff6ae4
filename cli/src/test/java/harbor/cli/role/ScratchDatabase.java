package harbor.cli.role;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.process.ReservedPorts;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** A real PostgreSQL server that wants a password, with one empty database. */
final class ScratchDatabase implements AutoCloseable {
  static final String PASSWORD = "never-in-a-log";

  /** Its programs find the password. */
  final Shell shell;

  final int port = ReservedPorts.next();
  private final Process script;
  private final BufferedReader answers;

  ScratchDatabase(Path folder) throws Exception {
    Path passwords = Files.writeString(folder.resolve("pgpass"), "*:*:*:harbor:" + PASSWORD);
    Files.setPosixFilePermissions(passwords, PosixFilePermissions.fromString("rw-------"));
    shell = new Shell(folder, List.of("env", "PGPASSFILE=" + passwords));
    String path = Path.of(Shell.HARBOR).resolveSibling("scripts/scratch-postgres").toString();
    ProcessBuilder builder = new ProcessBuilder(path, "" + port).redirectErrorStream(true);
    builder.environment().put("PGPASSWORD", PASSWORD);
    script = builder.start();
    answers = script.inputReader(UTF_8);
    assertThat(answers.readLine()).isEqualTo("up");
  }

  static String urlOf(int port, String database) {
    return "postgresql://harbor@127.0.0.1:" + port + "/" + database;
  }

  String url() {
    return urlOf(port, "postgres");
  }

  String sql(String sql) throws Exception {
    return shell.run("psql", "-XAtq", "-c", sql, url());
  }

  void crash() throws IOException {
    command("crash", "down");
  }

  void start() throws IOException {
    command("start", "up");
  }

  private void command(String command, String answer) throws IOException {
    script.getOutputStream().write((command + "\n").getBytes(UTF_8));
    script.getOutputStream().flush();
    assertThat(answers.readLine()).isEqualTo(answer);
  }

  @Override
  public void close() throws Exception {
    script.getOutputStream().close();
    script.waitFor();
  }
}
