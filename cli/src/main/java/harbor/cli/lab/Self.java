package harbor.cli.lab;

import harbor.lab.process.Program;
import java.nio.file.Path;

/** The program beside this one, without the lab, for the commands that run nodes. */
final class Self {
  /** Set by ./harbor. */
  private static final String NODE_OPTIONS = "harbor.node.options";

  private Self() {}

  static Program program() {
    String options = System.getProperty(NODE_OPTIONS);
    return new Program(
        Path.of(System.getProperty("java.class.path")).resolveSibling("harbor.jar"),
        options == null ? null : Path.of(options));
  }
}
