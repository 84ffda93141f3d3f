package org.lossmeter.oracle.check;

import java.io.IOException;
import java.util.concurrent.Callable;

/** Reads one kind of database with its stock client. Addresses are {@code host:port}. */
interface NodeDump {
  int ROLE_TIMEOUT_MILLIS = 2000;
  int DUMP_TIMEOUT_MILLIS = 20_000;

  /** Asks the server itself whether it accepts writes, and reads nothing that lossmeter stored. */
  record RoleConnection(Callable<Boolean> writableQuery, AutoCloseable connection)
      implements AutoCloseable {
    @Override
    public void close() throws Exception {
      connection.close();
    }
  }

  RoleConnection openRoleConnection(String address) throws Exception;

  /** Returns the identities of the node's rows that pass {@code probes}. */
  IdentitySet readIdentities(String address, ProbeChecker probes) throws IOException;

  /**
   * Like {@link #readIdentities}, but may reuse an earlier read of rows that the node still has.
   */
  default IdentitySet readIncrementally(String address, ProbeChecker probes) throws IOException {
    return readIdentities(address, probes);
  }
}
