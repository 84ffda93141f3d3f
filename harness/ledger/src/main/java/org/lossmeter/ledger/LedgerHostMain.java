package org.lossmeter.ledger;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.process.RoleHost;
import org.lossmeter.process.ShutdownDelay;

/** The entry point of a process that runs ledger nodes of several attempts. */
public final class LedgerHostMain {
  /** Makes the process outlast SIGTERM, so that its attempts keep their majority. */
  public static final String DELAY_SHUTDOWN_OPTION = "--delay-shutdown";

  private LedgerHostMain() {}

  public static void main(String[] arguments) throws IOException {
    if (List.of(arguments).contains(DELAY_SHUTDOWN_OPTION)) {
      ShutdownDelay.delayShutdown(() -> {}, new CompletableFuture<Void>());
    }
    RoleHost.run(LedgerNodeMain::startServer);
  }
}
