package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.oracle.tap.WireProtocol;

/** One database node of a running trial, reached with a stock client. */
record DatabaseNode(String name, String address, NodeDump client, ProbeChecker probes) {
  private static final Pattern ATTEMPT_DIRECTORY = Pattern.compile(".*/attempts/([^/]+)/.*");

  /** Returns the nodes in processes.json, whether or not they are running. */
  static List<DatabaseNode> listNodes(TrialFiles files, String databaseType) throws IOException {
    String token = Files.readString(files.directory().resolve("database.token")).strip();
    boolean tls = files.hasFile("database.pem");
    return files.listProcesses().stream()
        .filter(process -> process.required("role").asText().equals("database"))
        .map(process -> createNode(process, databaseType, token, tls))
        .toList();
  }

  private static DatabaseNode createNode(
      JsonNode process, String databaseType, String token, boolean tls) {
    Matcher directory = ATTEMPT_DIRECTORY.matcher(process.required("data_directory").asText());
    if (!directory.matches()) {
      throw new IllegalArgumentException("No attempt ID in the data_directory of " + process);
    }
    String attemptId = directory.group(1);
    NodeDump client =
        switch (WireProtocol.forDatabase(databaseType)) {
          case RESP ->
              new RespDump(
                  token, databaseType.equals("builtin") ? "" : "lossmeter-" + attemptId + ":", tls);
          case MYSQL -> new MysqlDump(attemptId, token, tls);
          case POSTGRESQL -> new PostgresqlDump(attemptId, token, tls);
        };
    return new DatabaseNode(
        process.required("name").asText(),
        process.required("address").asText(),
        client,
        new ProbeChecker(attemptId));
  }

  NodeDump.RoleConnection openRoleConnection() throws Exception {
    return client.openRoleConnection(address);
  }

  /** Returns the identities of the rows with a valid checksum. */
  IdentitySet readIdentities() throws IOException {
    return client.readIdentities(address, probes);
  }
}
