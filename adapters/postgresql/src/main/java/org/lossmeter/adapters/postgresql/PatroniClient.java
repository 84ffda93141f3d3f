package org.lossmeter.adapters.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.common.IoFutures;
import org.lossmeter.common.Json;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Uses Patroni's REST API. Thread-safe. */
final class PatroniClient implements ManagerClient {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration VERSION_TIMEOUT = Duration.ofSeconds(5);

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final AttemptPlan plan;
  private final List<ProcessPlan> nodes;

  /** The last leader is asked first, so that a silent node delays no request. */
  private volatile int leaderIndex;

  PatroniClient(AttemptPlan plan) {
    this.plan = plan;
    nodes = plan.getProcesses(Role.DATABASE);
  }

  /** In synchronous mode, Patroni promotes only a standby that etcd lists as synchronous. */
  @Override
  public void confirmMonitoring() throws IOException {
    ProcessPlan leader = requireLeader();
    List<String> roles = new ArrayList<>();
    queryJson(leader, "cluster")
        .path("members")
        .forEach(member -> roles.add(member.path("role").asText()));
    int expectedCount =
        new PatroniSettings(queryJson(leader, "config")).isSynchronous()
            ? plan.settings().replication().countAwaitedReplicas(nodes.size())
            : 0;
    if (roles.size() != nodes.size()
        || roles.stream().filter(role -> role.endsWith("_standby")).count() < expectedCount) {
      throw new IOException(
          "Patroni's members have the roles %s; expected %s members, %s of them synchronous standbys"
              .formatted(roles, nodes.size(), expectedCount));
    }
  }

  @Override
  public boolean isElectionUnderWay() {
    return !locateLeader();
  }

  /** Patroni chooses the candidate, and replies once that is the leader. */
  @Override
  public CompletableFuture<Void> requestSwitchover() {
    return BlockingTasks.runAsync(
        () -> {
          ProcessPlan leader = requireLeader();
          byte[] login = (PostgresqlConnector.USER + ":" + plan.managerPassword()).getBytes(UTF_8);
          sendRequest(
              createRequest(leader, "switchover")
                  .timeout(plan.settings().failover().deadline())
                  .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login))
                  .POST(
                      HttpRequest.BodyPublishers.ofByteArray(
                          Json.toBytes(Map.of("leader", leader.name())))));
        });
  }

  JsonNode queryTags(String node) throws IOException {
    return queryJson(plan.getProcess(node), "patroni").path("tags");
  }

  /** Returns the version of the Patroni process that runs on {@code node}. */
  String queryVersion(String node) throws IOException {
    String body =
        sendRequest(createRequest(plan.getProcess(node), "patroni").timeout(VERSION_TIMEOUT));
    String version = Json.getMapper().readTree(body).at("/patroni/version").asText();
    if (version.isEmpty()) {
      throw new IOException("GET /patroni on " + node + " returned no patroni.version");
    }
    return version;
  }

  private JsonNode queryJson(ProcessPlan node, String path) throws IOException {
    return Json.getMapper().readTree(sendRequest(createRequest(node, path)));
  }

  private ProcessPlan requireLeader() throws IOException {
    if (!locateLeader()) {
      throw new IOException("no Patroni member runs a primary and holds the leader lock");
    }
    return nodes.get(leaderIndex);
  }

  /** Returns whether a member runs a primary and holds the leader lock. */
  private boolean locateLeader() {
    int firstIndex = leaderIndex;
    for (int offset = 0; offset < nodes.size(); offset++) {
      int index = (firstIndex + offset) % nodes.size();
      if (isLeader(nodes.get(index))) {
        leaderIndex = index;
        return true;
      }
    }
    return false;
  }

  private boolean isLeader(ProcessPlan node) {
    try {
      sendRequest(createRequest(node, "primary"));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static HttpRequest.Builder createRequest(ProcessPlan node, String path) {
    return HttpRequest.newBuilder(
            URI.create("http://" + node.resolvePort(PatroniTool.API_PORT) + "/" + path))
        .timeout(STATUS_TIMEOUT);
  }

  /** Returns the response's body, or throws unless its status is 200. */
  private String sendRequest(HttpRequest.Builder builder) throws IOException {
    HttpRequest request = builder.build();
    // The request's own timeout ends with the headers, and a member may be stopped after those.
    HttpResponse<String> response =
        IoFutures.awaitResult(
            http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .orTimeout(request.timeout().orElseThrow().toMillis(), TimeUnit.MILLISECONDS));
    if (response.statusCode() != HttpURLConnection.HTTP_OK) {
      throw new IOException(
          "%s returned status %s: %s"
              .formatted(response.uri(), response.statusCode(), response.body()));
    }
    return response.body();
  }
}
