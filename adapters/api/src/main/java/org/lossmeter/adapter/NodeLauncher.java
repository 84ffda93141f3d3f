package org.lossmeter.adapter;

import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.lossmeter.settings.ProcessConfiguration;

/**
 * Prepares database nodes, and a failover manager that comes with the database. Runs in the agent,
 * and may block. It may also implement {@link DiskSupport} and {@link LogDamageSupport}.
 */
public interface NodeLauncher {
  /** Creates whatever the node needs on disk. Called before every start. */
  LaunchCommand prepareLaunch(ProcessConfiguration node) throws IOException;

  /**
   * Called before any other method for {@code node}. {@code wrapper} returns a command line that
   * runs a helper in the namespaces in which the node's own command will start.
   */
  default void setNetworkWrapper(String node, UnaryOperator<List<String>> wrapper) {}

  /**
   * Makes a node able to follow the primary: starts it without the primary's role, and rewinds or
   * rebuilds it if it has diverged or is damaged. Leaves a healthy replica running. Idempotent.
   *
   * <p>Before it changes the node's data, it checks that the node has the rows that its own
   * position includes. It passes missing rows and each repair to {@link
   * RestoreRequest#reportObservation}.
   */
  default void restoreNode(RestoreRequest request) throws IOException {
    request.process().startOrThrow();
  }

  /** Releases what {@link #prepareLaunch} acquired outside the node's directories. Idempotent. */
  default void cleanUp(ProcessConfiguration node) throws IOException {}
}
