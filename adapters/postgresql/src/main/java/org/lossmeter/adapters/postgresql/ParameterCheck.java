package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/** Confirms that the started servers run the user's parameters that the report lists. */
record ParameterCheck(SqlSessionPool pool, AttemptPlan plan, LocalConfiguration machine) {
  /** Omits the values that the driver has sent, and those that the server derives from -1 or 0. */
  private static final String QUERY =
      "SELECT lower(name) AS name, reset_val FROM pg_settings WHERE source NOT IN ('client', 'override')";

  void confirmParameters(List<String> nodes) throws IOException {
    TrialSettings settings = plan.settings();
    if (settings.database().configuration() == null && settings.database().settings().isEmpty()) {
      return;
    }
    // The files take a second to resolve, so every node must answer first.
    Map<String, Map<String, String>> running = new HashMap<>();
    for (String node : nodes) {
      running.put(
          node,
          pool.runQuery(node, PostgresqlObserver.STATUS_TIMEOUT, ParameterCheck::queryValues));
    }

    ServerProgram server = ServerProgram.findProgram(machine);
    Map<Parameter, String> evaluated = new HashMap<>();
    for (NodeConfiguration node : NodeConfiguration.resolveNodes(settings, machine)) {
      if (node.user.patroni() != null && node.user.patroni().content().has("tags")) {
        node.user.patroni().confirmTags(new PatroniClient(plan).queryTags(node.name));
      }
      if (node.user.patroni() != null && !node.user.patroni().dynamic().isEmpty()) {
        node.user.patroni().confirmDynamicSection(settings, queryDynamicSection(nodes.get(0)));
      }
      for (Parameter parameter : node.listEffectiveParameters()) {
        String value = Objects.requireNonNull(running.get(node.name)).get(parameter.name());
        // Patroni may set the standby names, so confirmReplication checks them.
        if (value != null
            && !parameter.name().equals(ServerParameters.STANDBY_NAMES)
            && !value.equals(parameter.value())
            && !value.equals(evaluated.computeIfAbsent(parameter, server::evaluateParameter))) {
          throw new PermanentSetupException(
              "%s, but %s runs '%s'".formatted(parameter.formatOrigin(), node.name, value));
        }
      }
    }
  }

  private JsonNode queryDynamicSection(String node) throws IOException {
    return pool.runQuery(
            node,
            PostgresqlObserver.STATUS_TIMEOUT,
            session -> Optional.ofNullable(PatroniSettings.querySettings(session)))
        .map(PatroniSettings::dynamic)
        .filter(dynamic -> !dynamic.isEmpty())
        .orElseThrow(
            () -> new IOException("Patroni has not saved its dynamic configuration on " + node));
  }

  private static Map<String, String> queryValues(SqlSession session) throws SQLException {
    Map<String, String> values = new HashMap<>();
    for (SqlRow row : session.queryRows(QUERY)) {
      values.put(row.getText("name"), row.getText("reset_val"));
    }
    return values;
  }
}
