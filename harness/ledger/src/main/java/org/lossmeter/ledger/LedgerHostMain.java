package org.lossmeter.ledger;

import java.io.IOException;
import org.lossmeter.process.RoleHost;

/** The entry point of a process that runs ledger nodes of several attempts. */
public final class LedgerHostMain {
  private LedgerHostMain() {}

  public static void main(String[] arguments) throws IOException {
    RoleHost.run(LedgerNodeMain::startServer);
  }
}
