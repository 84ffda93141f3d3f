package org.lossmeter.oracle.check;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** The output of {@code lossmeter writes --class NAME}. */
record ListedClass(
    IdentitySet members, IdentitySet listedTwice, Map<Integer, IdentitySet> membersByRound) {
  /** {@code valid} is false for an invalid trial, which lists what its finished rounds lost. */
  static ListedClass readClass(Launcher launcher, TrialFiles files, String name, boolean valid)
      throws IOException, InterruptedException {
    ProcessBuilder command =
        launcher.createCommand("writes", files.directory().toString(), "--class", name);
    Process process = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    ListedClass listing = new ListedClass(new IdentitySet(), new IdentitySet(), new HashMap<>());
    try (BufferedReader lines = process.inputReader(StandardCharsets.UTF_8)) {
      String header = lines.readLine();
      boolean hasRounds = header != null && header.endsWith(",round");
      lines.lines().forEach(line -> listing.addLine(line, hasRounds));
    }
    if (process.waitFor() != (valid ? 0 : ReprocessingCheck.INVALID_EXIT_CODE)) {
      throw new IOException(command.command() + " exited with code " + process.exitValue());
    }
    return listing;
  }

  /** Parses only the numeric columns, because a listing can have hundreds of millions of lines. */
  private void addLine(String line, boolean hasRounds) {
    int commaIndex = line.indexOf(',');
    int clientId = Integer.parseInt(line, 0, commaIndex, 10);
    long sequence = Long.parseLong(line, commaIndex + 1, line.indexOf(',', commaIndex + 1), 10);
    if (hasRounds) {
      membersByRound
          .computeIfAbsent(
              Integer.parseInt(line, line.lastIndexOf(',') + 1, line.length(), 10),
              unused -> new IdentitySet())
          .addRange(clientId, sequence, sequence);
    }
    if (!members.addRange(clientId, sequence, sequence)) {
      listedTwice.addRange(clientId, sequence, sequence);
    }
  }
}
