package harbor.lab.process;

import harbor.lab.client.Client;
import harbor.node.folder.DataFolder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's process outside any scenario, with no radio. */
public final class Loner implements AutoCloseable {
  private final Jvm jvm;
  private final String greeting;
  public final Client client;

  /** Returns once it serves. */
  public Loner(Program program, String role, Path data, String... options)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of(role, "--data", data.toString()));
    arguments.addAll(List.of("--no-lan", "--api-port", "0"));
    arguments.addAll(List.of(options));
    Path log = Path.of(data + ".log");
    jvm = new Jvm(program.with(arguments, data.resolveSibling("")), log);
    CompletableFuture<String> firstLine = new CompletableFuture<>();
    Thread watcher = new Thread(() -> watch(firstLine));
    watcher.start();
    try {
      greeting = firstLine.get();
    } catch (ExecutionException e) {
      throw new IOException("the " + role + " did not start: " + Files.readString(log), e);
    }
    String password = Files.readString(data.resolve(DataFolder.PASSWORD)).strip();
    client = new Client(URI.create(said("(http://[^; ]+)")), password, watcher::isAlive);
  }

  private void watch(CompletableFuture<String> firstLine) {
    try {
      firstLine.completeExceptionally(new IOException("exit " + jvm.watch(firstLine::complete)));
    } catch (IOException | InterruptedException e) {
      firstLine.completeExceptionally(e);
    }
  }

  /** On loopback, for home servers that must know of each other before they start. */
  public static List<String> freeAddresses(int count) throws IOException {
    List<String> addresses = new ArrayList<>();
    for (int i = 0; i < count; i++) addresses.add("127.0.0.1:" + ReservedPorts.next());
    return addresses;
  }

  /** Where other nodes dial a home server. */
  public String address() {
    return "127.0.0.1:" + port();
  }

  public int port() {
    return Integer.parseInt(said("TCP port (\\d+)"));
  }

  private String said(String pattern) {
    Matcher found = Pattern.compile(pattern).matcher(greeting);
    if (!found.find()) throw new IllegalStateException(greeting);
    return found.group(1);
  }

  public Duration cpu() {
    return jvm.usage().cpu();
  }

  public long peakBytes() {
    return jvm.usage().peakBytes();
  }

  /** By SIGKILL. */
  @Override
  public void close() {
    jvm.kill();
  }
}
