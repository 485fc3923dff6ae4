package harbor.cli;

import harbor.node.store.StorageException;
import harbor.room.Refused;
import harbor.room.wire.Malformed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Says what went wrong in one line. Only a bug in Harbor gets a stack trace. */
final class Complaints {
  private Complaints() {}

  static int aboutUsage(ParameterException mistake, String[] args) {
    CommandLine command = mistake.getCommandLine();
    say(command, mistake.getMessage() + " (see '" + nameOf(command) + " --help')");
    return ExitCode.USAGE;
  }

  static int aboutFailure(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    String reason = reasonFor(failure);
    if (reason == null) throw failure;
    say(command, reason);
    return ExitCode.SOFTWARE;
  }

  /** Null if nobody should have expected this. */
  private static @Nullable String reasonFor(@Nullable Throwable failure) {
    if (failure instanceof UncheckedIOException) return reasonFor(failure.getCause());
    if (failure instanceof Malformed e) return "malformed input: " + e.flaw();
    if (failure instanceof NoSuchFileException e) return "no such file: " + e.getFile();
    if (failure instanceof AccessDeniedException e) return "permission denied: " + e.getFile();
    if (failure instanceof FileAlreadyExistsException e) return "already exists: " + e.getFile();
    if (failure instanceof Failure
        || failure instanceof Refused
        || failure instanceof StorageException
        || failure instanceof IOException) {
      return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    }
    return null;
  }

  private static void say(CommandLine command, String reason) {
    command.getErr().println(nameOf(command) + ": " + reason.replaceAll("\\s*\\R\\s*", " "));
  }

  private static String nameOf(CommandLine command) {
    return command.getCommandSpec().qualifiedName();
  }
}
