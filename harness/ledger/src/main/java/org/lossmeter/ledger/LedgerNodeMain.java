package org.lossmeter.ledger;

import java.io.IOException;
import java.nio.file.Path;
import org.lossmeter.ledger.network.LedgerServer;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.process.RoleProcess;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.storage.FileStorage;

/** The entry point of a ledger node process. */
public final class LedgerNodeMain {
  private LedgerNodeMain() {}

  public static void main(String[] arguments) {
    RoleProcess.run(arguments, context -> startServer(context).awaitReady().join());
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
