package org.lossmeter.systemtests.trial;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;

/** Finds the installation of each database's oldest supported version. */
final class OldestServers {
  /** Names a directory with an installation in the subdirectory of each {@code database.type}. */
  private static final String VARIABLE = "LOSSMETER_OLDEST_SERVERS";

  private OldestServers() {}

  /** Returns the line of a local configuration that selects it. Skips the test if there is none. */
  static String formatLocalConfiguration(String type) {
    String directory = System.getenv(VARIABLE);
    assumeTrue(directory != null, VARIABLE + " is not set");
    return "binary_directories: {%s: '%s'}".formatted(type, Path.of(directory, type, "bin"));
  }
}
