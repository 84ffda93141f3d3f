package org.lossmeter.adapters.redis;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;

/** How Redis and Valkey lose writes, beyond what all replicated databases share. */
final class RedisLossCauses {
  static final Map<String, LossMechanism> LOG_TEXTS =
      Map.of("Discarding the half-loaded data", LossMechanism.EMPTIED_REPLICA);

  private static final Map<String, String> FSYNC_VALUES =
      Map.of(
          RedisConfiguration.APPEND_ONLY,
          "yes",
          RedisConfiguration.APPEND_FSYNC,
          "always",
          "no-appendfsync-on-rewrite",
          "no");

  private RedisLossCauses() {}

  static List<LossCause> listCauses(TrialSettings settings, ServerObservation server) {
    List<LossCause> causes = new ArrayList<>();
    if (settings.replication().mode() == ReplicationMode.ASYNC) {
      causes.add(
          LossCause.of(
              LossMechanism.ASYNC_REPLICATION,
              "Replication is async: the clients sent no WAIT.",
              "The primary replied before a replica had the write, and a stale replica was promoted.",
              "Follow each write with WAIT 1 0, and treat it as saved only if that succeeds.",
              "replication.mode=semi-sync"));
    }
    if ("no".equals(server.settings().get(RedisConfiguration.APPEND_ONLY))) {
      for (LossMechanism mechanism :
          List.of(LossMechanism.UNSYNCED_COMMIT, LossMechanism.UNSYNCED_REPLICA)) {
        causes.add(
            LossCause.of(
                mechanism,
                "The servers reported appendonly no.",
                "A restarted server has only its last snapshot.",
                "Set appendonly yes and appendfsync always.",
                "database.settings.appendonly=yes",
                "replication.ack_point=fsync"));
      }
    }
    if (!settings.load().waitForFsync()) {
      Map<String, String> safeValues = new TreeMap<>(FSYNC_VALUES);
      safeValues.entrySet().removeAll(server.settings().entrySet());
      causes.add(LossCause.ofUnsafeSettings(safeValues));
    }
    String disklessLoad = server.settings().getOrDefault("repl-diskless-load", "");
    if (disklessLoad.startsWith("flush")) {
      causes.add(
          LossCause.of(
              LossMechanism.EMPTIED_REPLICA,
              "The servers reported repl-diskless-load " + disklessLoad + ".",
              "The replica deleted its data before a full copy, and was promoted after that copy broke off.",
              "Set repl-diskless-load swapdb, which keeps the old data until the copy is complete.",
              "database.settings.repl-diskless-load=swapdb"));
    }
    return causes;
  }
}
