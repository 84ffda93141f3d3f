package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.configuration.DirectReplication;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.TrialSettings;

/**
 * Checks on every node of an attached cluster that the load will fit and replicate. Writes nothing.
 */
record AttachedClusterCheck(SqlSessionPool pool, List<String> nodes, AdapterContext context) {
  /** A standby that receives no WAL for this long is stalled. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private static final String SYSTEM_ID_QUERY = "SELECT system_identifier FROM pg_control_system()";
  private static final int READ_CONNECTION_COUNT = 8;
  private static final int STATUS_CONNECTION_COUNT = 4;

  /** Returns the lowest limit, less the sessions of other applications that count towards it. */
  private static final String CONNECTION_QUERY =
      """
      WITH other AS (SELECT * FROM pg_stat_activity
        WHERE backend_type = 'client backend' AND application_name NOT LIKE 'lossmeter%')
      SELECT 'max_connections' AS name, current_setting('max_connections')::int - (SELECT count(*) FROM other)
        - (SELECT coalesce(sum(setting::int), 0) FROM pg_settings
          WHERE name LIKE '%reserved_connections' AND current_setting('is_superuser') = 'off') AS free_count
      UNION ALL SELECT 'the CONNECTION LIMIT of the role',
        rolconnlimit - (SELECT count(*) FROM other WHERE usename = rolname)
        FROM pg_roles WHERE rolname = session_user AND rolconnlimit >= 0 AND NOT rolsuper
      UNION ALL SELECT 'the CONNECTION LIMIT of the database',
        datconnlimit - (SELECT count(*) FROM other WHERE datname = current_database())
        FROM pg_database WHERE datname = current_database() AND datconnlimit >= 0
          AND current_setting('is_superuser') = 'off'
      ORDER BY free_count LIMIT 1
      """;

  private static final String PUBLICATION_QUERY =
      "SELECT min(pubname::text) FROM pg_publication WHERE (pubinsert OR pubupdate) AND ";

  /** The catalog exists since PostgreSQL 15. */
  private static final String SCHEMA_CONDITION =
      """
      oid IN (SELECT pnpubid FROM pg_publication_namespace
        JOIN pg_namespace ON pg_namespace.oid = pnnspid WHERE nspname = current_schema())
      """;

  /** A subscriber gets no DDL, so its apply worker would fail for good at the first probe row. */
  void checkPublications() throws IOException {
    for (String node : nodes) {
      String query =
          PUBLICATION_QUERY
              + (queryNumber(node, "SHOW server_version_num") < 150000
                  ? "puballtables"
                  : "(puballtables OR " + SCHEMA_CONDITION + ")");
      String publication =
          pool.runQuery(
              node, PostgresqlObserver.STATUS_TIMEOUT, session -> session.queryText(query));
      if (!publication.isEmpty()) {
        throw new PermanentSetupException(
            "on %s, the publication %s would include the probe table, which stops its subscribers; use an account with a database of its own"
                .formatted(node, publication));
      }
    }
  }

  /** Each node may become the primary. A pooler that shares its sessions limits them itself. */
  void checkConnectionLimits() throws IOException {
    TrialSettings settings = context.plan().settings();
    LoadSettings load = settings.load();
    int loadCount =
        load.clients() / load.clientsPerConnection() + load.applicationClients() + load.workers();
    Optional<String> shortage = findShortage(loadCount);
    if (shortage.isPresent() && settings.database().endpoint() != null && sharesSessions()) {
      shortage = findShortage(0);
    }
    if (shortage.isPresent()) {
      throw new PermanentSetupException(shortage.get());
    }
  }

  /**
   * Returns false if each of two connections to the endpoint keeps a backend of its own, as behind
   * a TCP proxy or a pooler in session mode.
   */
  private boolean sharesSessions() throws IOException {
    AdapterContext routed = context.routeLoad();
    SqlConnector connector = PostgresqlConnector.forLoad(routed);
    try (Connection first = connector.openConnection(nodes.get(0), CONNECT_TIMEOUT);
        Connection second = connector.openConnection(nodes.get(0), CONNECT_TIMEOUT)) {
      List<String> pids = new ArrayList<>();
      for (Connection connection : List.of(first, first, second, second)) {
        pids.add(new SqlSession(connection).queryText("SELECT pg_backend_pid()"));
      }
      return !pids.get(0).equals(pids.get(1))
          || pids.get(1).equals(pids.get(2))
          || !pids.get(2).equals(pids.get(3));
    } catch (SQLException e) {
      throw new IOException("database.endpoint: " + e.getMessage(), e);
    } finally {
      routed.dialer().close();
    }
  }

  /** Describes the first limit that leaves no room for {@code loadCount} connections. */
  private Optional<String> findShortage(int loadCount) throws IOException {
    int requiredCount = Math.max(loadCount, READ_CONNECTION_COUNT) + STATUS_CONNECTION_COUNT;
    for (String node : nodes) {
      Map.Entry<String, Long> limit =
          pool.runQuery(
              node,
              PostgresqlObserver.STATUS_TIMEOUT,
              session -> {
                SqlRow row = session.queryRow(CONNECTION_QUERY);
                return Map.entry(row.getText("name"), row.getLong("free_count"));
              });
      if (limit.getValue() < requiredCount) {
        return Optional.of(
            "on %s, %s leaves %d connections, but load.clients and the read need %d"
                .formatted(node, limit.getKey(), limit.getValue(), requiredCount));
      }
    }
    return Optional.empty();
  }

  /** Throws if every standby streams, one has a standby, and {@code primary} lacks a sender. */
  void checkCascade(String primary) throws IOException {
    String senderQuery = "SELECT count(*) FROM pg_stat_replication";
    List<String> upstreams = new ArrayList<>();
    for (String node : nodes) {
      if (node.equals(primary)) {
        continue;
      }
      if (queryNumber(node, "SELECT count(*) FROM pg_stat_wal_receiver WHERE status = 'streaming'")
          == 0) {
        return;
      }
      if (queryNumber(node, senderQuery) > 0) {
        upstreams.add(node);
      }
    }
    if (!upstreams.isEmpty() && queryNumber(primary, senderQuery) < nodes.size() - 1) {
      throw DirectReplication.createCascadeRefusal(upstreams.get(0));
    }
  }

  /**
   * Returns once every standby has the WAL that {@code primary} has now. A promotion replays it, so
   * a delayed standby need only have received it.
   */
  void awaitStandbys(String primary) throws IOException {
    long systemId = queryNumber(primary, SYSTEM_ID_QUERY);
    long targetOffset = queryNumber(primary, "SELECT pg_current_wal_flush_lsn() - '0/0'");
    for (String node : nodes) {
      if (node.equals(primary)) {
        continue;
      }
      if (queryNumber(node, SYSTEM_ID_QUERY) != systemId) {
        throw new PermanentSetupException(
            "%s has another system identifier than %s, so it is no physical standby; check the cluster's nodes"
                .formatted(node, primary));
      }
      long startOffset = queryReceivedOffset(node);
      if (!Polling.waitUntil(PROGRESS_TIMEOUT, () -> queryReceivedOffset(node) >= targetOffset)) {
        String message =
            "%s did not receive the WAL of %s within %s; check its primary_conninfo and pg_stat_replication"
                .formatted(node, primary, Durations.format(PROGRESS_TIMEOUT));
        throw queryReceivedOffset(node) > startOffset
            ? new IOException(message)
            : new PermanentSetupException(message);
      }
    }
  }

  private long queryReceivedOffset(String node) throws IOException {
    return queryNumber(
        node,
        "SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn(), '0/0') - '0/0'");
  }

  private long queryNumber(String node, String sql) throws IOException {
    return Long.parseLong(
        pool.runQuery(node, PostgresqlObserver.STATUS_TIMEOUT, session -> session.queryText(sql)));
  }
}
