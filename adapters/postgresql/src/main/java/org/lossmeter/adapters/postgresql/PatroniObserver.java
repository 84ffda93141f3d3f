package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapters.ReplicaCatchUp;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.LocalConfiguration;

/**
 * Observes the servers of a started Patroni cluster. The harness uses none of the inherited
 * operations that change a role. Thread-safe.
 */
final class PatroniObserver extends ToolManagedObserver {
  private static final String STALL_TABLE = "lossmeter_apply_stall";
  private static final Pattern VERSION = Pattern.compile("(?i)version:? (\\d\\S*)");

  private final Map<String, Connection> stallConnections = new HashMap<>();
  private final PatroniClient client;
  private final LocalConfiguration localConfiguration;
  private final Map<String, String> toolVersions = new ConcurrentHashMap<>();

  PatroniObserver(AdapterContext context) {
    super(context);
    client = new PatroniClient(plan);
    localConfiguration = context.localConfiguration();
  }

  /** The tools decide the failover, so attempts under different versions must not pool. */
  @Override
  public ServerObservation describeServer(String node) throws IOException {
    ServerObservation server = super.describeServer(node);
    SortedMap<String, String> settings = new TreeMap<>(server.settings());
    settings.put("patroni_version", client.queryVersion(node));
    settings.put("etcd_version", getToolVersion(PatroniTool.ETCD, "--version"));
    settings.put("haproxy_version", getToolVersion(PatroniTool.HAPROXY, "-v"));
    return server.withSettings(settings);
  }

  /** Caches the version, because a later upgrade does not change a running process. */
  private String getToolVersion(String tool, String option) throws IOException {
    String version = toolVersions.get(tool);
    if (version == null) {
      String program = ServerPrograms.findTool(tool, localConfiguration).toString();
      String output = ServerPrograms.runProgram(PatroniSetup.createCommand(program, option));
      Matcher matcher = VERSION.matcher(output);
      version = matcher.find() ? matcher.group(1) : output.strip();
      toolVersions.put(tool, version);
    }
    return version;
  }

  /** Patroni assigns the roles. */
  @Override
  public void initializeCluster() throws IOException {
    parameterCheck.confirmParameters(nodes);
    workload.prepareDatabase(connector, nodes.get(0));
    if (ServerFaults.listDatabaseActions(plan.settings()).contains(Action.APPLY_STALL)) {
      pool.runUpdate(
          nodes.get(0),
          STATUS_TIMEOUT,
          session ->
              session.executeStatement(
                  "SELECT set_config('synchronous_commit', 'local', true); CREATE TABLE IF NOT EXISTS "
                      + STALL_TABLE
                      + " ()"));
    }
  }

  /**
   * Patroni resumes a paused replay in each loop, so a recovery conflict stalls it instead. The
   * server ends that conflict after {@code max_standby_streaming_delay}.
   */
  @Override
  public synchronized void setApplyStalled(String node, boolean stalled) throws IOException {
    CloseHelper.quietClose(stallConnections.remove(node));
    if (!stalled) {
      return;
    }
    String primary = getStatus(node).upstream();
    if (primary == null) {
      throw new IOException("cannot stall the replay of " + node + ", which receives no WAL");
    }
    try {
      Connection connection = connector.openConnection(node, STATUS_TIMEOUT);
      stallConnections.put(node, connection);
      new SqlSession(connection)
          .executeStatement("BEGIN; LOCK " + STALL_TABLE + " IN ACCESS SHARE MODE");
    } catch (SQLException e) {
      throw new IOException("cannot lock " + STALL_TABLE + " on " + node, e);
    }
    pool.runUpdate(
        primary,
        STATUS_TIMEOUT,
        session -> session.executeStatement("BEGIN; LOCK " + STALL_TABLE + "; ROLLBACK"));
  }

  @Override
  public synchronized void close() {
    CloseHelper.quietCloseAll(stallConnections.values());
    super.close();
  }

  /** A delayed standby need only have received the WAL. */
  @Override
  public void restoreReplication(String primary) throws IOException {
    String delayedNodes = String.join(",", listDelayedStandbys());
    pool.runUpdate(
        primary,
        STATUS_TIMEOUT,
        session -> {
          String target = session.queryText("SELECT pg_current_wal_flush_lsn()");
          Polling.awaitCondition(
              "the standbys of " + primary + " to replay up to " + target,
              ReplicaCatchUp.TIMEOUT,
              SQLTimeoutException::new,
              () ->
                  session
                          .queryRows(
                              "SELECT DISTINCT application_name FROM pg_stat_replication WHERE state = 'streaming' AND CASE WHEN application_name = ANY (string_to_array(?, ',')) THEN flush_lsn ELSE replay_lsn END >= ?::pg_lsn",
                              delayedNodes,
                              target)
                          .size()
                      >= nodes.size() - 1);
        });
  }
}
