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
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(
          command.get(0) + " exited with code " + exitCode + ": " + output.strip());
    }
  }
}
