package harbor.cli.role;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A real Matrix client in a process of its own, worked through a script in src/test/clients. */
final class StockClient {
  private static final ObjectMapper JSON = new ObjectMapper();

  enum Kind {
    JS_SDK("node", "js-sdk.js"),
    NIO("/usr/bin/python3", "nio-bot.py"),
    HYDROGEN("node", "hydrogen.js");

    private final String runtime;
    private final String script;

    Kind(String runtime, String script) {
      this.runtime = runtime;
      this.script = script;
    }
  }

  private final Process process;

  StockClient(Kind kind) throws IOException {
    this(kind.runtime, kind.script);
  }

  StockClient(String runtime, String script) throws IOException {
    process =
        new ProcessBuilder(runtime, Path.of("src/test/clients", script).toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  void logIn(RunningNode node, String user, String password) throws Exception {
    does("logIn", node.url(), user, password);
  }

  /** Returns the texts that the verb gives, if any. */
  List<String> does(String... verbAndArguments) throws IOException {
    JsonNode answer = tries(verbAndArguments);
    assertThat(answer.has("error")).as("%s: %s", verbAndArguments[0], answer).isFalse();
    List<String> texts = new ArrayList<>();
    answer.path("result").forEach(each -> texts.add(each.asText()));
    return texts;
  }

  JsonNode tries(String... verbAndArguments) throws IOException {
    process.outputWriter(UTF_8).write(JSON.writeValueAsString(verbAndArguments) + "\n");
    process.outputWriter(UTF_8).flush();
    while (true) {
      String line = process.inputReader(UTF_8).readLine();
      if (line == null) throw new AssertionError("the client stopped early");
      if (line.startsWith("> ")) return JSON.readTree(line.substring(2));
    }
  }

  /** Asks until the verb gives just these texts. */
  void awaits(String verb, List<String> texts) throws Exception {
    try {
      Shell.await(verb + " gives " + texts, () -> does(verb).equals(texts));
    } catch (AssertionError late) {
      throw new AssertionError(late.getMessage() + ", and not " + does(verb), late);
    }
  }

  /** The end of its input lets it close its browser. */
  void stop() throws Exception {
    process.getOutputStream().close();
    if (!process.waitFor(5, TimeUnit.SECONDS)) process.destroyForcibly().waitFor();
  }
}
