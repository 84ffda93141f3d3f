package org.lossmeter.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.lossmeter.common.Polling;
import org.lossmeter.ledger.network.LedgerServer;
import org.lossmeter.ledger.protocol.NodeState;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.process.RoleProcess;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.storage.FileStorage;

/** The entry point of a ledger node process. */
public final class LedgerNodeMain {
  private LedgerNodeMain() {}

  public static void main(String[] arguments) {
    RoleProcess.run(arguments, LedgerNodeMain::startNode);
  }

  /**
   * A replacement is ready only once it has caught up, so that no second one starts before that.
   */
  private static void startNode(ProcessContext context) throws IOException {
    LedgerServer server = startServer(context);
    if (context.getPlan().countReplacements(context.getName()) > 0) {
      Polling.waitUntil(
          Duration.ofNanos(Long.MAX_VALUE), () -> server.getState() == NodeState.IN_SERVICE);
    }
  }

  /** Starts a node on the directories that {@code context} names. */
  public static LedgerServer startServer(ProcessContext context) throws IOException {
    ProcessConfiguration configuration = context.getConfiguration();
    return new LedgerServer(
        context,
        FileStorage.open(
            Path.of(configuration.dataDirectory()), Path.of(configuration.runtimeDirectory())));
  }
}
