package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** 'harbor install' on another machine, which here is a folder with stand-ins for its programs. */
class RemoteInstallIT {
  private static final String INSTALLER =
      Path.of(Shell.HARBOR).resolveSibling("scripts/install-node").toString();

  @TempDir Path folder;
  private Path home;
  private Shell shell;

  @BeforeEach
  void layOutBothMachines() throws IOException {
    Path setup = Files.createDirectories(folder.resolve("my fest/gateway-hall"));
    Files.writeString(setup.resolve("badge"), "the badge\n");
    Files.writeString(setup.resolve("start"), "");
    Files.writeString(folder.resolve("harbor_1_all.deb"), "");
    home = Files.createDirectory(folder.resolve("home"));
    Path bin = Files.createDirectory(folder.resolve("bin"));
    standIn("ssh", "while [ $1 != -- ]; do shift; done; cd home && exec sh -c \"$2\"");
    standIn("id", "echo 1000");
    standIn("sudo", "echo sudo; exec \"$@\"");
    standIn("apt-get", "echo apt-get \"$@\"");
    standIn("harbor", "echo harbor \"$@\"; cat $2/badge");
    shell = new Shell(folder, List.of("env", "PATH=" + bin + ":" + System.getenv("PATH")));
  }

  private void standIn(String program, String script) throws IOException {
    Path file = Files.writeString(folder.resolve("bin/" + program), "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }

  private Shell.Outcome install(String file) throws Exception {
    return shell.attempt(List.of(INSTALLER, "my fest/gateway-hall/", "ana@hall", file));
  }

  @Test
  void itInstallsThePackageAndThenTheFolderAndLeavesNoSecretBehind() throws Exception {
    Shell.Outcome outcome = install("harbor_1_all.deb");

    assertThat(outcome.output())
        .containsSubsequence(
            "sudo",
            "apt-get install",
            "./harbor_1_all.deb",
            "harbor install gateway-hall",
            "the badge");
    assertThat(outcome.exitCode()).isZero();
    assertThat(home).isEmptyDirectory();
  }

  @Test
  void aPackageThatFailsToInstallStopsItAndLeavesNoSecretBehind() throws Exception {
    standIn("apt-get", "exit 100");

    assertThat(install("harbor_1_all.deb")).isEqualTo(new Shell.Outcome(100, "sudo"));
    assertThat(home).isEmptyDirectory();
  }

  @Test
  void itSendsNeitherAWrongPackageNorAFolderInWhichANodeHasRun() throws Exception {
    standIn("ssh", "touch called");
    assertThat(install("absent.deb").output()).contains("absent.deb is no Debian package");

    Files.createDirectory(folder.resolve("my fest/gateway-hall/data"));
    assertThat(install("harbor_1_all.deb").output()).contains("a node has run in");
    assertThat(folder.resolve("called")).doesNotExist();
  }
}
