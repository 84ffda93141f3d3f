package org.lossmeter.adapters.server;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;

/** The part of {@code failover.manager: command} that depends on the database. */
public interface ToolAccess {
  /** Returns the name of the server's program. The tool finds its siblings on PATH. */
  String getServerProgram();

  /** Returns the name of the signal at which the server shuts down, such as {@code TERM}. */
  String getShutdownSignal();

  /** Returns what the server's command gains whenever {@code lossmeter-server} starts it. */
  default List<String> listRestartArguments(ServerDirectory directory) {
    return List.of();
  }

  /** Returns the account with which the tool administers the servers. */
  DatabaseLogin getAdminLogin(AttemptPlan plan);

  /** Returns the account of the load, which is also the routers' account. */
  DatabaseLogin getLoadLogin(AttemptPlan plan);

  /**
   * Writes the files with which the database's clients log in as {@code login}, and returns the
   * variables that they need. The tool's home is {@link CommandTool#DIRECTORY}.
   */
  Map<String, String> prepareClients(
      ProcessPlan process, DatabaseLogin login, ServerDirectory directory) throws IOException;
}
