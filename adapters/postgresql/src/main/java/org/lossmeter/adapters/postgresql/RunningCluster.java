package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.settings.TrialSettings;

/**
 * The parameters that the running servers report.
 *
 * @param servers by node, what it would run as the primary
 */
record RunningCluster(ServerConfiguration primary, Map<String, ServerConfiguration> servers) {
  static RunningCluster queryCluster(SqlSessionPool pool, List<String> nodes, String primaryNode)
      throws IOException {
    Map<String, ServerConfiguration> servers = new LinkedHashMap<>();
    for (String node : nodes) {
      servers.put(
          node,
          pool.runQuery(
              node, PostgresqlObserver.STATUS_TIMEOUT, ServerConfiguration::queryConfiguration));
    }
    ServerConfiguration primary = Objects.requireNonNull(servers.get(primaryNode));
    servers.replaceAll(
        (node, server) ->
            server.hasManagedNames() || primary.hasManagedNames()
                ? new ServerConfiguration(
                    server.parameters(), primary.namedCount(), primary.patroni())
                : server);
    return new RunningCluster(primary, servers);
  }

  ConfigurationInspection inspectReplication(TrialSettings settings) {
    Map.Entry<String, ServerConfiguration> weakest =
        Collections.min(
            servers.entrySet(), Map.Entry.comparingByValue(ServerConfiguration.DURABILITY_ORDER));
    return new ConfigurationInspection(
        weakest.getValue().observeReplication(settings),
        weakest.getValue().formatOrigin(weakest.getKey()),
        Map.of());
  }
}
