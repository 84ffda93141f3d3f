package org.lossmeter.adapters.resp;

import java.io.IOException;
import java.util.List;
import org.lossmeter.network.Resp;
import org.lossmeter.network.SendBuffer;

/** Parses the replies to a dialect's setup commands and to {@code INFO}. */
final class RespHandshake {
  private int missingStatusCount;

  /** The unread bytes of the {@code INFO} reply, or -1 before its length line. */
  private long missingInfoBytes = -1;

  private boolean primary;
  private String replicationId = "";
  private String processIdentity = "";

  RespHandshake(RespDialect dialect) {
    missingStatusCount = dialect.setupCommands().size();
  }

  static void writeRequests(RespDialect dialect, SendBuffer output) {
    dialect.setupCommands().forEach(command -> output.writeBytes(Resp.encodeRequest(command)));
    output.writeBytes(Resp.encodeRequest(List.of("INFO")));
  }

  /**
   * Consumes a line, given without its CRLF, and returns whether the handshake is complete.
   *
   * @throws IOException if a command failed or the node is not primary
   */
  boolean acceptLine(String line) throws IOException {
    if (missingInfoBytes >= 0) {
      primary |= line.equals("role:master");
      if (line.startsWith("master_replid:")) {
        replicationId = line.substring(line.indexOf(':') + 1);
      } else if (line.startsWith("run_id:")) {
        processIdentity = line.substring(line.indexOf(':') + 1);
      }
      missingInfoBytes -= line.length() + 2;
      if (missingInfoBytes <= 0 && !primary) {
        throw new IOException("the node is not primary");
      }
      return missingInfoBytes <= 0;
    }
    if (missingStatusCount > 0 && line.startsWith("+")) {
      missingStatusCount--;
    } else if (missingStatusCount == 0 && line.matches("\\$[0-9]{1,6}")) {
      missingInfoBytes = Long.parseLong(line.substring(1)) + 2;
    } else {
      throw new IOException("unexpected handshake reply " + RespErrors.removeArguments(line));
    }
    return false;
  }

  String getProcessIdentity() {
    return processIdentity;
  }

  /** Returns the primary's replication ID, which no other primary has. */
  String getReplicationId() {
    return replicationId;
  }
}
