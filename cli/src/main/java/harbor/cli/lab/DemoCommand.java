package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.demo.Demo;
import harbor.lab.process.Program;
import harbor.node.link.badge.BadgeLink;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = "Start a small venue on this machine, with a page to talk in it and break it.")
final class DemoCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  // Keeps the demo from opening a window. It is off because the page is the demo. Turn it on in a
  // script, or to use another browser than the default. There is no figure for the gain. See
  // journal/demo.md.
  @Option(names = "--no-browser", description = "Only print the page's address.")
  boolean noBrowser;

  @Option(
      names = "--homes",
      paramLabel = "N",
      description = "Run so many home servers at once. Default: 1.")
  int homes = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (homes < 1 || homes > BadgeLink.HOMES_MAX)
      throw new Failure("--homes must be from 1 to " + BadgeLink.HOMES_MAX);
    Program program = Self.program();
    Demo.run(
        program,
        program.jar().resolveSibling("demo"),
        homes,
        this::show,
        spec.commandLine().getOut());
    return ExitCode.OK;
  }

  private void show(URI page) {
    boolean hasDesktop =
        System.getenv("DISPLAY") != null || System.getenv("WAYLAND_DISPLAY") != null;
    if (noBrowser || !hasDesktop) return;
    try {
      new ProcessBuilder("xdg-open", page.toString())
          .redirectErrorStream(true)
          .redirectOutput(Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      spec.commandLine().getOut().println("There is no xdg-open to start a browser with.");
    }
  }
}
