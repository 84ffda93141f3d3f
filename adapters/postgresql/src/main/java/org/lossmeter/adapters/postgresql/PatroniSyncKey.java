package org.lossmeter.adapters.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.Json;
import org.lossmeter.recording.observation.RestoreObservation;

/**
 * Patroni's {@code sync} key in etcd. Patroni 3.0 writes the key's leader only when it promotes a
 * standby. A paused primary that takes back the leader lock after another node's promotion finds
 * the key "updated by someone else", and never registers a synchronous standby again.
 */
record PatroniSyncKey(RestoreRequest request) {
  private static final String POST_SCRIPT =
      "import sys, urllib.request as r; print(r.urlopen(sys.argv[1], sys.argv[2].encode(), 5).read().decode())";

  private record Entry(String value, String revision) {}

  /**
   * Writes what a promotion writes, if the primary holds the leader lock and the key names another
   * node.
   */
  void correctLeader() throws IOException {
    String primary = request.primary();
    Entry sync = readEntry("sync");
    String syncLeader = Json.getMapper().readTree(sync.value()).path("leader").asText(primary);
    if (syncLeader.equals(primary) || !readEntry("leader").value().equals(primary)) {
      return;
    }
    request
        .listener()
        .accept(
            new RestoreObservation(
                request.round(),
                primary,
                RestoreObservation.Kind.MANAGER_CORRECTED,
                0,
                "Patroni's sync key named " + syncLeader + " as the leader"));
    byte[] value =
        Json.toBytes(
            Json.getMapper().createObjectNode().put("leader", primary).putNull("sync_standby"));
    callEtcd(
        "txn",
        Map.of(
            "compare",
                List.of(
                    Map.of(
                        "key",
                        encodeKey("sync"),
                        "target",
                        "MOD",
                        "mod_revision",
                        sync.revision())),
            "success",
                List.of(Map.of("request_put", Map.of("key", encodeKey("sync"), "value", value)))));
  }

  /** An absent key has an empty value. */
  private Entry readEntry(String name) throws IOException {
    JsonNode entry = callEtcd("range", Map.of("key", encodeKey(name))).at("/kvs/0");
    return new Entry(
        new String(Base64.getDecoder().decode(entry.path("value").asText()), UTF_8),
        entry.path("mod_revision").asText());
  }

  /** Only the nodes' namespaces reach etcd, whose gateway takes byte arrays in Base64. */
  private JsonNode callEtcd(String method, Map<String, ?> body) throws IOException {
    String interpreter =
        PatroniFile.findInterpreter(ServerPrograms.loadConfiguration(request.node()));
    IOException failure = new IOException("no etcd member answered the request kv/" + method);
    for (String member : PatroniTool.ETCD_MEMBERS) {
      String url =
          PatroniSetup.formatUrl(request.node().plan(), member, PatroniSetup.ETCD_CLIENT_PORT)
              + "/v3/kv/"
              + method;
      List<String> command =
          PatroniSetup.createCommand(
              interpreter, "-I", "-c", POST_SCRIPT, url, new String(Json.toBytes(body), UTF_8));
      try {
        return Json.getMapper()
            .readTree(ServerPrograms.runProgram(request.process().wrapCommand(command)));
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }

  private static byte[] encodeKey(String name) {
    return ("/service/lossmeter/" + name).getBytes(UTF_8);
  }
}
