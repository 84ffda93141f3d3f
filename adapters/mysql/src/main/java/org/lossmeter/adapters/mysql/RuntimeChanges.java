package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.TrialSettings;

/**
 * Finds a SET GLOBAL between two descriptions of a server, even if its value was restored in
 * between. Thread-safe.
 */
final class RuntimeChanges {
  /** The reported setting that names the variables. Absent if there is none. */
  static final String SETTING = "set_during_trial";

  /** The variables that decide an ack's durability, and that lossmeter sets only in a step. */
  private static final List<String> WATCHED_NAMES =
      List.of(
          "innodb_flush_log_at_trx_commit",
          "sync_binlog",
          ServerVariables.SYNC_RELAY_LOG,
          ServerVariables.WAIT_NO_REPLICA);

  private final Flavor flavor;
  private final List<String> names;
  private final Map<String, Sample> firstSamplesByNode = new ConcurrentHashMap<>();

  /** A restart or a role change starts anew, because a failover tool may set variables then. */
  private record Sample(String startTime, boolean writable, ServerVariables markers) {
    boolean continuesWith(Sample later) {
      return startTime.equals(later.startTime) && writable == later.writable;
    }
  }

  RuntimeChanges(TrialSettings settings, Flavor flavor) {
    this.flavor = flavor;
    List<String> stepNames =
        OptionPolicy.INSTANCE.listChangedNames(settings).stream()
            .map(ServerVariables::normalizeName)
            .toList();
    names = WATCHED_NAMES.stream().filter(name -> !stepNames.contains(name)).toList();
  }

  /** Adds {@link #SETTING} to {@code server} if a variable was set since an earlier call. */
  ServerObservation addChanges(ServerObservation server, SqlSession session) throws SQLException {
    Sample sample =
        new Sample(
            MysqlDialect.queryStartTime(session, flavor),
            NodeControl.isWritable(session),
            ServerVariables.queryVariables(session, flavor.getVariableChangesSql()));
    Sample first =
        firstSamplesByNode.merge(
            server.node(),
            sample,
            (earlier, later) -> earlier.continuesWith(later) ? earlier : later);
    List<String> changedNames =
        names.stream()
            .filter(name -> !first.markers().getText(name).equals(sample.markers().getText(name)))
            .map(name -> sample.markers().getServerName(name).toLowerCase(Locale.ROOT))
            .toList();
    if (changedNames.isEmpty()) {
      return server;
    }
    SortedMap<String, String> settings = new TreeMap<>(server.settings());
    settings.put(SETTING, String.join(" ", changedNames));
    return server.withSettings(settings);
  }
}
