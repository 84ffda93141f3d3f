package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.server.CommandTool;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ToolAccess;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Gives a {@link CommandTool} the account with which the replicas also connect. */
record MysqlToolAccess(Flavor flavor) implements ToolAccess {
  @Override
  public String getServerProgram() {
    return flavor.getServerProgram();
  }

  @Override
  public String getShutdownSignal() {
    return "TERM";
  }

  /** The server runs the last init file, and only this one follows the user's {@code read_only}. */
  @Override
  public List<String> listRestartArguments(ServerDirectory directory) {
    return List.of("--init-file=" + directory.resolveServerPath(MysqlServerSetup.RESTART_SCRIPT));
  }

  @Override
  public DatabaseLogin getAdminLogin(AttemptPlan plan) {
    return new DatabaseLogin(NodeSchema.ADMIN_USER, NodeSchema.derivePassword(plan));
  }

  @Override
  public DatabaseLogin getLoadLogin(AttemptPlan plan) {
    return new DatabaseLogin(NodeSchema.LOAD_USER, NodeSchema.deriveLoadPassword(plan));
  }

  /** The host and port keep a client from the socket of the machine's own server. */
  @Override
  public Map<String, String> prepareClients(
      ProcessPlan process, DatabaseLogin login, ServerDirectory directory) throws IOException {
    String options =
        "[client]\nprotocol=tcp\nuser=%s\npassword=%s\n".formatted(login.user(), login.password());
    if (process.role() == Role.DATABASE) {
      options += "host=%s\nport=%s\n".formatted(process.address().host(), process.address().port());
    }
    directory.writeFile(CommandTool.DIRECTORY + "/.my.cnf", options);
    return Map.of("LOSSMETER_DATABASE", NodeSchema.DATABASE);
  }
}
