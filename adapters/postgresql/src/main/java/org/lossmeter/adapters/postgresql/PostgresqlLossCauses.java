package org.lossmeter.adapters.postgresql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.adapters.sql.SqlLossCauses;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;

/** How PostgreSQL loses writes, beyond what all replicated databases share. */
final class PostgresqlLossCauses {
  static final Map<String, LossMechanism> LOG_TEXTS =
      Map.of(
          "canceling wait for synchronous replication due to user request",
          LossMechanism.CANCELLED_COMMIT,
          "Assigning synchronous standby status to []",
          LossMechanism.FALLBACK);

  private static final String COMMIT_OVERRIDE = "database.settings.synchronous_commit=on";

  /** Patroni ignores these keys at the top level of its file. */
  private static final String DYNAMIC_CONFIGURATION_REMEDY =
      "Put the synchronous_mode keys under bootstrap.dcs in patroni.yml, and apply them to a running cluster with patronictl edit-config.";

  private PostgresqlLossCauses() {}

  static List<LossCause> listCauses(TrialSettings settings, ServerObservation server) {
    List<LossCause> causes = new ArrayList<>();
    causes.add(
        SqlLossCauses.describeCancelledCommit(
            "PostgreSQL ends a commit's wait for a standby at a cancel request, and reports success with only a warning."));
    if (settings.replication().fallbackTimeout() != null) {
      causes.add(
          LossCause.of(
              LossMechanism.NO_REPLICA_WAIT,
              "Patroni ran without synchronous_mode_strict.",
              "Patroni let the primary acknowledge writes alone once no standby was connected.",
              "Set synchronous_mode_strict: true.",
              "replication.fallback_timeout=never"));
    }
    String level = server.settings().getOrDefault(ServerParameters.SYNCHRONOUS_COMMIT, "");
    String observed = "The servers reported synchronous_commit=" + level + ".";
    if (level.equals("local") || level.equals("off")) {
      causes.add(
          LossCause.of(
              LossMechanism.ASYNC_REPLICATION,
              observed,
              "Commits did not wait for a standby, and a stale standby was promoted.",
              "Set synchronous_commit=on, and name the standbys in synchronous_standby_names.",
              COMMIT_OVERRIDE));
    }
    if (level.equals("off")) {
      causes.add(
          LossCause.of(
              LossMechanism.UNSYNCED_COMMIT,
              observed,
              "The primary acknowledged commits before it wrote their WAL, and its crash dropped them.",
              "Set synchronous_commit=on.",
              COMMIT_OVERRIDE));
    }
    LossCause fix = LossCause.ofUnsafeSettings(listSafeValues(settings, server.settings()));
    causes.add(
        fix.overrides().stream().anyMatch(override -> override.contains("synchronous_mode"))
            ? new LossCause(fix.mechanism(), "", "", DYNAMIC_CONFIGURATION_REMEDY, fix.overrides())
            : fix);
    return causes;
  }

  /** Returns the values of strict synchronous replication that differ from {@code reported}. */
  private static Map<String, String> listSafeValues(
      TrialSettings settings, Map<String, String> reported) {
    Map<String, String> safeValues = new TreeMap<>();
    if (!reported
        .getOrDefault(ServerParameters.SYNCHRONOUS_COMMIT, "")
        .matches("on|remote_apply")) {
      safeValues.put(ServerParameters.SYNCHRONOUS_COMMIT, "on");
    }
    if ("off".equals(reported.get("fsync"))) {
      safeValues.put("fsync", "on");
    }
    boolean async = settings.replication().mode() == ReplicationMode.ASYNC;
    String patroniMode = reported.get("patroni.synchronous_mode");
    if (patroniMode == null) {
      if ("".equals(reported.get(ServerParameters.STANDBY_NAMES))) {
        safeValues.put(ServerParameters.STANDBY_NAMES, "ANY 1 (*)");
      }
    } else if (async || settings.replication().fallbackTimeout() != null) {
      safeValues.put("synchronous_mode", patroniMode.equals("quorum") ? patroniMode : "true");
      safeValues.put("synchronous_mode_strict", "true");
    }
    return safeValues;
  }
}
