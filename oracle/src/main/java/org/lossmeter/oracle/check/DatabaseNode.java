package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.oracle.tap.WireProtocol;

/** One database node of a running trial, reached with a stock client. */
record DatabaseNode(String name, String address, NodeDump client, ProbeChecker probes) {
  private static final Pattern ATTEMPT_DIRECTORY = Pattern.compile(".*/attempts/([^/]+)/.*");

  /** Returns the existing cluster's nodes, or those in processes.json, running or not. */
  static List<DatabaseNode> listNodes(TrialFiles files, String databaseType) throws IOException {
    List<JsonNode> processes = files.listProcesses();
    Matcher directory =
        ATTEMPT_DIRECTORY.matcher(processes.get(0).required("data_directory").asText());
    if (!directory.matches()) {
      throw new IllegalArgumentException(
          "No attempt ID in the data_directory of " + processes.get(0));
    }
    ExistingCluster cluster = files.existingCluster();
    Map<String, String> addressesByName = new TreeMap<>();
    if (cluster != null) {
      cluster
          .addresses()
          .forEach(
              address -> addressesByName.put("database-" + (addressesByName.size() + 1), address));
    }
    processes.stream()
        .filter(process -> process.required("role").asText().equals("database"))
        .forEach(
            process ->
                addressesByName.put(
                    process.required("name").asText(), process.required("address").asText()));
    String token =
        cluster != null
            ? cluster.password()
            : Files.readString(files.directory().resolve("database.token")).strip();
    boolean tls = files.hasFile("database.pem");
    String attemptId = directory.group(1);
    NodeDump client =
        switch (WireProtocol.forDatabase(databaseType)) {
          case RESP ->
              new RespDump(
                  token, databaseType.equals("builtin") ? "" : "lossmeter-" + attemptId + ":", tls);
          case MYSQL -> new MysqlDump(attemptId, token, tls);
          case POSTGRESQL -> new PostgresqlDump(attemptId, token, tls);
        };
    return addressesByName.entrySet().stream()
        .map(
            node ->
                new DatabaseNode(
                    node.getKey(), node.getValue(), client, new ProbeChecker(attemptId)))
        .toList();
  }

  NodeDump.RoleConnection openRoleConnection() throws Exception {
    return client.openRoleConnection(address);
  }

  /** Returns the identities of the rows with a valid checksum. */
  IdentitySet readIdentities() throws IOException {
    return client.readIdentities(address, probes);
  }

  /** See {@link NodeDump#readIncrementally}. */
  IdentitySet readIncrementally() throws IOException {
    return client.readIncrementally(address, probes);
  }
}
