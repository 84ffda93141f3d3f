package org.lossmeter.adapters.redis;

import java.util.List;
import java.util.Locale;
import org.lossmeter.settings.TrialSettings;

/** Refuses a {@code rename-command} line whose removal for the trial would repair the cluster. */
final class RenamedCommands {
  /** A Sentinel promotes a replica in one transaction, which any unknown command aborts. */
  private static final List<String> SENTINEL_COMMANDS =
      List.of("PING", "INFO", "MULTI", "SLAVEOF", "CONFIG", "CLIENT", "EXEC");

  private RenamedCommands() {}

  /** Without {@code sentinelLines}, the user's Sentinels may know any new name. */
  static void refuseMissingCommands(
      TrialSettings settings, List<RedisLine> serverLines, List<RedisLine> sentinelLines) {
    for (RedisLine line : serverLines) {
      List<String> words = line.listWords();
      if (!line.getName().equals("rename-command") || words.size() != 2) {
        continue;
      }
      String command = words.get(0).toUpperCase(Locale.ROOT);
      boolean disabled = words.get(1).isEmpty();
      if (disabled
          && command.equals(settings.load().waitForFsync() ? "WAITAOF" : "WAIT")
          && settings.replication().countAwaitedReplicas(settings.database().nodes()) > 0) {
        throw line.createError(command + " is disabled, so replication.mode must be async");
      }
      boolean knownToSentinels =
          sentinelLines.isEmpty()
              || sentinelLines.stream().anyMatch(other -> declaresName(other, words));
      if (SentinelTool.isSelected(settings)
          && SENTINEL_COMMANDS.contains(command)
          && (disabled || !knownToSentinels)) {
        throw line.createError(
            command
                + " is disabled or renamed without `sentinel rename-command`, so no Sentinel can promote a replica");
      }
    }
  }

  private static boolean declaresName(RedisLine sentinelLine, List<String> renaming) {
    List<String> words = sentinelLine.listWords();
    return words.size() == 4
        && words.get(0).equalsIgnoreCase("rename-command")
        && words.get(2).equalsIgnoreCase(renaming.get(0))
        && words.get(3).equalsIgnoreCase(renaming.get(1));
  }
}
