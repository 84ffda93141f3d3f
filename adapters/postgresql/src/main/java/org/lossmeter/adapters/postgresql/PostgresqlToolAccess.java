package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.server.CommandTool;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ToolAccess;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Gives a {@link CommandTool} a superuser with a database of its own. That role can run programs,
 * so only the namespaces of the nodes and the monitor may log in with it.
 */
final class PostgresqlToolAccess implements ToolAccess {
  private static final String TOOL_USER = "lossmeter_tool";
  private static final String PASSWORD_FILE = CommandTool.DIRECTORY + "/.pgpass";

  /** Returns the statements that create the role, or nothing under another manager. */
  static String formatSetupScript(AttemptPlan plan) throws IOException {
    if (!plan.settings().failover().hasCommandManager()) {
      return "";
    }
    if (!plan.managerPassword().matches("[\\w-]+")) {
      throw new IOException("the manager's password must match [A-Za-z0-9_-]+");
    }
    return """
        CREATE ROLE %1$s LOGIN SUPERUSER REPLICATION PASSWORD '%2$s'
        CREATE DATABASE %1$s OWNER %1$s
        REVOKE CONNECT ON DATABASE %1$s FROM PUBLIC
        """
        .formatted(TOOL_USER, plan.managerPassword());
  }

  /** Returns the lines of pg_hba.conf that admit the role, or nothing under another manager. */
  static String formatAccessRules(AttemptPlan plan) throws IOException {
    StringBuilder rules = new StringBuilder();
    for (ProcessPlan process : plan.processes()) {
      if (plan.settings().failover().hasCommandManager()
          && (process.role() == Role.DATABASE
              || process.name().equals(Role.FAILOVER_MANAGER.getLabel()))) {
        rules.append(
            "host all,replication %s %s/32 scram-sha-256\n"
                .formatted(TOOL_USER, PatroniSetup.requireNumeric(process.address()).host()));
      }
    }
    return rules.toString();
  }

  @Override
  public String getServerProgram() {
    return PostgresqlAdapter.SERVER_PROGRAM;
  }

  @Override
  public String getShutdownSignal() {
    return "INT";
  }

  @Override
  public DatabaseLogin getAdminLogin(AttemptPlan plan) {
    return new DatabaseLogin(TOOL_USER, plan.managerPassword());
  }

  @Override
  public DatabaseLogin getLoadLogin(AttemptPlan plan) {
    return new DatabaseLogin(PostgresqlConnector.USER, plan.token());
  }

  @Override
  public Map<String, String> prepareClients(
      ProcessPlan process, DatabaseLogin login, ServerDirectory directory) throws IOException {
    directory.writeFile(PASSWORD_FILE, "*:*:*:*:" + login.password() + "\n");
    Map<String, String> variables = new HashMap<>();
    variables.put("LOSSMETER_DATABASE", login.user());
    variables.put("PGDATABASE", login.user());
    variables.put("PGUSER", login.user());
    variables.put("PGPASSFILE", directory.resolveServerPath(PASSWORD_FILE));
    if (process.role() == Role.DATABASE) {
      variables.put("PGHOST", process.address().host());
      variables.put("PGPORT", Integer.toString(process.address().port()));
      variables.put("PGDATA", directory.resolveServerPath(PostgresqlSetup.DATA_DIRECTORY));
    }
    return variables;
  }
}
