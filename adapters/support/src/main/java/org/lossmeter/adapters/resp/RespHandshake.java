package org.lossmeter.adapters.resp;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.network.Resp;
import org.lossmeter.network.SendBuffer;

/** Parses the replies to a dialect's setup commands and to {@code INFO}. */
final class RespHandshake {
  private int missingStatusCount;

  /** The unread bytes of the {@code INFO} reply, or -1 before its length line. */
  private long missingInfoBytes = -1;

  private final Map<String, String> infoFields = new HashMap<>();

  RespHandshake(RespDialect dialect) {
    missingStatusCount = dialect.setupCommands().size();
  }

  /** Parses only the reply to {@link #writeInfoRequest}. */
  RespHandshake() {}

  static void writeRequests(RespDialect dialect, SendBuffer output) {
    dialect.setupCommands().forEach(command -> output.writeBytes(Resp.encodeRequest(command)));
    writeInfoRequest(output);
  }

  static void writeInfoRequest(SendBuffer output) {
    output.writeBytes(Resp.encodeRequest(List.of("INFO")));
  }

  /**
   * Consumes a line, given without its CRLF, and returns whether the handshake is complete.
   *
   * @throws IOException if a command failed or the node is not primary
   */
  boolean acceptLine(String line) throws IOException {
    if (missingInfoBytes >= 0) {
      int colonIndex = line.indexOf(':');
      if (colonIndex > 0) {
        infoFields.putIfAbsent(line.substring(0, colonIndex), line.substring(colonIndex + 1));
      }
      missingInfoBytes -= line.length() + 2;
      if (missingInfoBytes <= 0 && !"master".equals(infoFields.get("role"))) {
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
    return infoFields.getOrDefault("run_id", "");
  }

  String getOriginTerm() {
    return RespTerms.findOriginTerm(infoFields);
  }

  /** Returns the primary's replication ID, which no other primary has. */
  String getReplicationId() {
    return infoFields.getOrDefault("master_replid", "");
  }
}
