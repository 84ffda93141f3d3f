package org.lossmeter.oracle.check;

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
    TrialFiles.readRows(
        process.inputReader(StandardCharsets.UTF_8),
        row -> {
          int clientId = Integer.parseInt(row.get(0));
          long sequence = Long.parseLong(row.get(1));
          if (row.isSet("round")) {
            listing
                .membersByRound
                .computeIfAbsent(Integer.valueOf(row.get("round")), unused -> new IdentitySet())
                .addRange(clientId, sequence, sequence);
          }
          if (!listing.members.addRange(clientId, sequence, sequence)) {
            listing.listedTwice.addRange(clientId, sequence, sequence);
          }
        });
    if (process.waitFor() != (valid ? 0 : ReprocessingCheck.INVALID_EXIT_CODE)) {
      throw new IOException(command.command() + " exited with code " + process.exitValue());
    }
    return listing;
  }
}
