package org.lossmeter.adapters.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.DiskActions;

/** Locates the commands in a server's append-only file, for the steps that damage its tail. */
final class AppendOnlyFile {
  private static final String SINGLE_FILE = "appendonly.aof";
  private static final String MANIFEST = "appendonlydir/appendonly.aof.manifest";
  private static final byte[] SNAPSHOT_MAGIC = "REDIS".getBytes(US_ASCII);

  /** Precedes the first write after a snapshot. Its first byte occurs only once in it. */
  private static final byte[] SELECT_COMMAND = "*2\r\n$6\r\nSELECT\r\n".getBytes(US_ASCII);

  private AppendOnlyFile() {}

  /** Throws a {@link UsageException} if a step damages a log's tail and a node keeps no log. */
  static void requireForTailDamage(TrialSettings settings, LocalConfiguration machine)
      throws IOException {
    for (FaultStep step : ServerFaults.listSteps(settings)) {
      if (step.parameters() instanceof DiskActions.Wipe wipe && wipe.wipe().damagesLogTail()) {
        for (String node : settings.describeTopology().listNames(Role.DATABASE)) {
          if (!ServerLines.readLines(settings, machine, node).enablesAppendOnly()) {
            throw new UsageException(
                "step %s of fault %s (wipe: %s) needs an append-only file, but %s has appendonly no"
                    .formatted(step.name(), settings.fault().type(), wipe.wipe().getLabel(), node));
          }
        }
      }
    }
  }

  /** Redis 6 has one file. Later, the manifest's last line is {@code file NAME seq N type i}. */
  static Path findNewestFile(ServerDirectory directory) throws IOException {
    Path manifest = directory.resolveLocalPath(MANIFEST);
    if (!Files.exists(manifest)) {
      return directory.resolveLocalPath(SINGLE_FILE);
    }
    List<String> lines = Files.readAllLines(manifest);
    return manifest.resolveSibling(lines.get(lines.size() - 1).split(" ", -1)[1]);
  }

  /** Returns the offset after the snapshot with which Redis 6 starts a rewritten file. */
  static long findFirstCommand(Path file) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      if (!Arrays.equals(input.readNBytes(SNAPSHOT_MAGIC.length), SNAPSHOT_MAGIC)) {
        return 0;
      }
      long offset = SNAPSHOT_MAGIC.length;
      int matchLength = 0;
      for (int value = input.read(); value >= 0; value = input.read()) {
        offset++;
        if (value != SELECT_COMMAND[matchLength]) {
          matchLength = value == SELECT_COMMAND[0] ? 1 : 0;
        } else if (++matchLength == SELECT_COMMAND.length) {
          return offset - matchLength;
        }
      }
      return offset;
    }
  }
}
