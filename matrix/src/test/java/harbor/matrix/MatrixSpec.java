package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The schemas of the Matrix specification. See the README beside them. */
final class MatrixSpec {
  private static final Path DATA = Path.of("src/test/matrix-spec").toAbsolutePath();
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(
          SpecificationVersion.DRAFT_2020_12,
          registry ->
              registry.schemaLoader(
                  loader ->
                      loader
                          .fetchRemoteResources()
                          .allow(iri -> iri.toString().startsWith("file:"))));

  /**
   * @param endpoint "METHOD path", as the specification writes it
   */
  record Operation(String method, Pattern path, String endpoint, String schema) {}

  static final List<Operation> OPERATIONS = operations();

  private MatrixSpec() {}

  /** The rest of the specification, whose schemas are not kept: "METHOD path" for each. */
  static List<String> otherEndpoints() throws IOException {
    return Files.readAllLines(DATA.resolve("other-endpoints.txt"));
  }

  static synchronized void check(String method, String path, JsonNode response) {
    if (method.equals("OPTIONS") || path.startsWith(Client.HARBOR)) return;
    // The schema of a piece of state is "one of any object and an event", which no event can meet.
    boolean isWholeEvent =
        method.equals("GET") && path.contains("/state/") && response.has("event_id");
    // A report's answer may be any object.
    if (!isWholeEvent && !path.matches(".*/report(/[^/]+)?"))
      validate(operationOf(method, path).schema(), response);
    checkEventsIn(response);
  }

  static synchronized void checkError(JsonNode response) {
    validate(
        DATA.resolve("api/client-server/definitions/errors/error.yaml").toUri().toString(),
        response);
  }

  static Operation operationOf(String method, String path) {
    String local = path.replaceFirst("/_matrix/client(/v3|/r0|/v1)?", "");
    return OPERATIONS.stream()
        .filter(each -> each.method().equals(method) && each.path().matcher(local).matches())
        .findFirst()
        .orElseThrow(() -> new AssertionError("no schema is kept for " + method + local));
  }

  private static void checkEventsIn(JsonNode json) {
    // What is redacted or withdrawn has no content.
    // What a browser is to open by itself has only an extension's.
    JsonNode content = json.path("content");
    if (json.has("event_id")
        && json.has("type")
        && !content.isEmpty()
        && !content.path("chat.harbor.sealed").isTextual()) {
      String type = json.path("type").asText();
      Path schema = DATA.resolve("event-schemas/schema/" + type + ".yaml");
      if (type.startsWith("m.")) validate(schema.toUri().toString(), json);
    }
    json.forEach(MatrixSpec::checkEventsIn);
  }

  private static void validate(String schema, JsonNode json) {
    assertThat(SCHEMAS.getSchema(SchemaLocation.of(schema)).validate(json))
        .as("%s against %s", json, schema)
        .isEmpty();
  }

  private static List<Operation> operations() {
    List<Operation> operations = new ArrayList<>();
    try (Stream<Path> files = Files.list(DATA.resolve("api/client-server"))) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        JsonNode api = new YAMLMapper().readTree(file.toFile());
        String base = api.at("/servers/0/variables/basePath/default").asText();
        for (var path : api.path("paths").properties()) {
          path.getValue()
              .fieldNames()
              .forEachRemaining(
                  method -> operations.add(operation(file, base, path.getKey(), method)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return operations;
  }

  private static Operation operation(Path file, String base, String path, String method) {
    String pattern =
        path.trim().replace("/{stateKey}", "(/[^/]*)?").replaceAll("\\{\\w+}", "[^/]+");
    String pointer = "/paths/" + path.replace("/", "~1") + "/" + method;
    return new Operation(
        method.toUpperCase(Locale.ROOT),
        Pattern.compile(pattern),
        method.toUpperCase(Locale.ROOT) + " " + base + path.trim(),
        file.toUri() + "#" + pointer + "/responses/200/content/application~1json/schema");
  }
}
