package org.lossmeter.adapter;

import java.io.IOException;
import org.lossmeter.settings.ProcessConfiguration;
import org.slf4j.LoggerFactory;

/**
 * The arguments of {@link NodeLauncher#restoreNode}.
 *
 * @param primary the settled primary, which is not {@code node}
 * @param cursor a {@link RowReader} cursor from before the node's previous restore, or {@link
 *     RowReader#NO_CURSOR}
 */
public record RestoreRequest(
    AdapterContext context,
    ProcessConfiguration node,
    NodeProcess process,
    String primary,
    String cursor) {
  /** Kills the node, which cannot be repaired because of {@code cause}, and logs that. */
  public void stopForRebuild(IOException cause) throws IOException {
    LoggerFactory.getLogger(RestoreRequest.class)
        .warn("Rebuilding {} from {}: {}", node.name(), primary, cause.getMessage());
    process.killProcess();
  }
}
