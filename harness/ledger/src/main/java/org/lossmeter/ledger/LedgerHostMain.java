package org.lossmeter.ledger;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.process.RoleHost;
import org.lossmeter.process.ShutdownDelay;

/** The entry point of a process that runs ledger nodes of several attempts. */
public final class LedgerHostMain {
  private LedgerHostMain() {}

  public static void main(String[] arguments) throws IOException {
    // After a SIGTERM to every process, the attempts need their majority to keep their rounds.
    ShutdownDelay.delayShutdown(() -> {}, new CompletableFuture<Void>());
    RoleHost.run(LedgerNodeMain::startServer);
  }
}
