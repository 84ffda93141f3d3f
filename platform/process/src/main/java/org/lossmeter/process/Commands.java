package org.lossmeter.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Runs short helper programs. Arguments are passed as they are, without a shell. */
public final class Commands {
  private Commands() {}

  /** Waits for {@code command}, and throws with its output unless it exits with code 0. */
  public static void runCommand(List<String> command, Map<String, String> environment)
      throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    runProcess(builder, command.get(0));
  }

  /**
   * Returns the output of {@code builder}'s command, or throws with it unless the exit code is 0.
   *
   * @param description names the command in the exception
   */
  public static String runProcess(ProcessBuilder builder, String description) throws IOException {
    Process process = builder.redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output =
        new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(description + " exited with code " + exitCode + ": " + output);
    }
    return output;
  }
}
