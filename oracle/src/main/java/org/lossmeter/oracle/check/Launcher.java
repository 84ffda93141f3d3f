package org.lossmeter.oracle.check;

import java.util.List;
import java.util.stream.Stream;

/** The command that starts lossmeter. */
public record Launcher(List<String> prefix) {
  public ProcessBuilder createCommand(String... arguments) {
    return new ProcessBuilder(Stream.concat(prefix.stream(), Stream.of(arguments)).toList());
  }
}
