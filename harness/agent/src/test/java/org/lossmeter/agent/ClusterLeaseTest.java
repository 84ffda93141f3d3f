package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.control.ClusterLeaseLimits;
import org.lossmeter.control.Credentials;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.process.Uptime;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** An agent that lost contact with its coordinator. An older lease start stands for the delay. */
class ClusterLeaseTest extends AgentFixture {
  private Path configuration;
  private Path hookLog;

  @BeforeEach
  void startAttemptAndRunFaultHook() throws IOException {
    TrialSettings settings =
        SettingsLoader.load(
            null, List.of("seed=1", "database.cluster=staging", "fault.type=none"), 2);
    AttemptPlan plan = LoopbackPlans.createPlan(settings).withAttemptId(ATTEMPT_ID);
    List<Endpoint> nodes =
        plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::address).toList();
    hookLog = directory.resolve("hooks.log");
    Files.writeString(directory.resolve("password"), "unused\n");
    configuration =
        Files.write(
            directory.resolve("local.yaml"),
            Json.toBytes(
                Map.of(
                    "clusters",
                    Map.of(
                        "staging",
                        Map.of(
                            "nodes",
                            nodes,
                            "password_file",
                            "password",
                            "cleanup_hook",
                            "cleanup")),
                    "hooks",
                    Map.of(
                        "fault",
                        createLogCommand("fault"),
                        "cleanup",
                        createLogCommand("cleanup")))));
    startConfiguredAgent();
    api.prepareAttempt(GENERATION, ATTEMPT_ID, settings, List.of()).join();
    api.grantClusterLease(GENERATION, ATTEMPT_ID, api.readUptime().join()).join();
    api.startAttempt(GENERATION, plan).join();
    api.runHook(ATTEMPT_ID, "fault", Map.of()).join();
  }

  @Test
  void stopCleansUpOnceAndReleasesTheLease() {
    assertThat(api.listClusterLeases().join()).containsExactly(ATTEMPT_ID);

    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();
    api.grantClusterLease(GENERATION, ATTEMPT_ID, api.readUptime().join()).join();

    assertThat(api.listClusterLeases().join()).isEmpty();
    api.deleteAttempt(GENERATION, ATTEMPT_ID).join();
    assertThat(hookLog).hasContent("fault\ncleanup");
  }

  @Test
  void listsLeaseHoldersUntilTheirRemoval() throws IOException {
    Endpoint first = new Endpoint("127.0.0.1", 1);
    Endpoint second = new Endpoint("127.0.0.1", 2);
    api.addLeaseHolders(GENERATION, List.of(first, second)).join();

    api.removeLeaseHolders(GENERATION, List.of(first)).join();

    server.close();
    startConfiguredAgent();

    assertThat(api.listLeaseHolders().join()).containsExactly(second);
  }

  @Test
  void cleansUpWithoutItsCoordinatorBeforeTheLeaseExpires() throws IOException {
    setLeaseAge(ClusterLeaseLimits.MAX_RUN_AGE);

    waitUntil(() -> api.listClusterLeases().join().isEmpty());

    assertThat(hookLog).hasContent("fault\ncleanup");
  }

  @Test
  void renewsItsLeaseOnceNoApproverHasACoordinator() throws IOException {
    api.renewClaim(GENERATION, "run").join();
    assertThat(api.approveLeaseRenewal().join()).isFalse();
    api.setLeaseApprovers(GENERATION, ATTEMPT_ID, List.of(server.getEndpoint())).join();
    setLeaseAge(Duration.ofMinutes(2));
    String previousLease = Files.readString(getLeaseFile());

    api.renewClaim(GENERATION, "").join();

    waitUntil(() -> !Files.readString(getLeaseFile()).equals(previousLease));
    assertThat(hookLog).hasContent("fault");
  }

  @Test
  void unreachableApproverPreventsTheRenewal() throws IOException {
    try (Socket unconnected = new Socket()) {
      unconnected.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Endpoint unreachable = new Endpoint(AgentOptions.LOOPBACK_HOST, unconnected.getLocalPort());
      Uptime start = setLeaseAge(Duration.ofMinutes(2));
      api.setLeaseApprovers(GENERATION, ATTEMPT_ID, List.of(server.getEndpoint(), unreachable))
          .join();

      for (int requestCount = 0; requestCount < 2; requestCount++) {
        long startNanos = System.nanoTime();
        waitUntil(
            () -> System.nanoTime() - startNanos > api.getLeaseApprovalAge().join().toNanos());
      }

      assertThat(getLeaseFile()).hasBinaryContent(Json.toBytes(start));
      // Without a renewal, the attempt does not outlive its coordinator by more than MAX_RUN_AGE.
      byte[] lease = Files.readAllBytes(getLeaseFile());
      KnownIssue.expectFailure(
          "unattended-lease-expires", () -> assertThat(lease).isNotEqualTo(Json.toBytes(start)));
    }
  }

  @Test
  void runsNoHookAfterTheLeaseHasExpired() throws IOException {
    setLeaseAge(ClusterLeaseLimits.MAX_CLEANUP_AGE);
    api.renewClusterLease(GENERATION, ATTEMPT_ID, api.readUptime().join()).join();

    assertThatThrownBy(api.runHook(ATTEMPT_ID, "fault", Map.of())::join)
        .hasMessageContaining("has expired");
    waitUntil(() -> !api.getAttempt(ATTEMPT_ID).join().active());
    api.deleteAttempt(GENERATION, ATTEMPT_ID).join();

    assertThat(hookLog).hasContent("fault");
  }

  @Test
  void queuedGrantAllowsNoCleanup() throws IOException {
    Uptime start = setLeaseAge(ClusterLeaseLimits.MAX_CLEANUP_AGE);

    api.grantClusterLease(GENERATION, ATTEMPT_ID, start).join();
    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();

    assertThat(hookLog).hasContent("fault");
  }

  @Test
  void renewalAdvancesTheLeaseStartToTheGivenReading() throws IOException {
    Uptime start = setLeaseAge(Duration.ofMinutes(1));
    Uptime reading = new Uptime(start.bootId(), start.millis() + 30_000);

    api.renewClusterLease(GENERATION, ATTEMPT_ID, reading).join();
    api.renewClusterLease(GENERATION, ATTEMPT_ID, start).join();

    assertThat(getLeaseFile()).hasBinaryContent(Json.toBytes(reading));
  }

  @Test
  void rebootDefersTheCleanupUntilACoordinatorAllowsIt() throws IOException {
    server.close();
    Files.write(getLeaseFile(), Json.toBytes(new Uptime("earlier", Uptime.readClock().millis())));
    startConfiguredAgent();

    assertThat(api.getAttempt(ATTEMPT_ID).join().active()).isFalse();
    assertThat(hookLog).hasContent("fault");
    assertThat(api.listClusterLeases().join()).containsExactly(ATTEMPT_ID);

    api.grantClusterLease(GENERATION, ATTEMPT_ID, api.readUptime().join()).join();
    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();

    assertThat(hookLog).hasContent("fault\ncleanup");
    assertThat(api.listClusterLeases().join()).isEmpty();
  }

  @Test
  void cleansUpAfterALongPauseWithoutACoordinator() throws IOException {
    api.setLeaseApprovers(GENERATION, ATTEMPT_ID, List.of(server.getEndpoint())).join();

    setLeaseAge(Duration.ofHours(1));

    waitUntil(() -> api.listClusterLeases().join().isEmpty());
    assertThat(hookLog).hasContent("fault\ncleanup");
    server.close();
    startConfiguredAgent();
    assertThat(api.listCleanupHolders().join()).hasSize(1);
    api.addLeaseHolders(GENERATION, api.listCleanupHolders().join()).join();
    assertThat(api.listCleanupHolders().join()).isEmpty();
  }

  @Test
  void deferredCleanupWaitsWhileAnUnrelatedRunUsesTheCluster() throws IOException {
    awaitRefusedCleanup(FakeAdapter.BUSY_FILE);
    assertThat(hookLog).hasContent("fault");

    Files.delete(directory.resolve(FakeAdapter.BUSY_FILE));

    waitUntil(() -> api.listClusterLeases().join().isEmpty());
    assertThat(hookLog).hasContent("fault\ncleanup");
  }

  @Test
  void deferredCleanupNeedsAReachableNode() throws IOException {
    awaitRefusedCleanup(FakeAdapter.UNREACHABLE_FILE);

    KnownIssue.expectFailure(
        "cleanup-awaits-next-run", () -> assertThat(hookLog).hasContent("fault\ncleanup"));
  }

  @Test
  void approvesACleanupOnlyWithoutAnotherUserOfTheCluster() {
    Endpoint holder = server.getEndpoint();
    Endpoint laterHolder = new Endpoint("127.0.0.1", 1);
    assertThat(api.approveCleanup(ATTEMPT_ID, holder, List.of(holder)).join())
        .as("active attempt")
        .isFalse();
    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();
    api.renewClaim(GENERATION, "run").join();
    assertThat(api.approveCleanup(ATTEMPT_ID, holder, List.of(holder)).join())
        .as("coordinator")
        .isFalse();
    api.renewClaim(GENERATION, "").join();
    api.addLeaseHolders(GENERATION, List.of(laterHolder)).join();
    assertThat(api.approveCleanup(ATTEMPT_ID, holder, List.of(holder)).join())
        .as("omitted holder")
        .isFalse();
    assertThat(api.listCleanupHolders().join()).isEmpty();

    assertThat(api.approveCleanup(ATTEMPT_ID, holder, List.of(holder, laterHolder)).join())
        .isTrue();
  }

  @Test
  void restartWithinTheLeaseResumesTheAttempt() throws IOException {
    server.close();
    startConfiguredAgent();

    assertThat(api.getAttempt(ATTEMPT_ID).join().active()).isTrue();
    assertThat(hookLog).hasContent("fault");
  }

  /** Lets the lease expire, and waits until the agent starts its second check of the cluster. */
  private void awaitRefusedCleanup(String conditionFileName) throws IOException {
    Files.createFile(directory.resolve(conditionFileName));
    Path queryLog = Files.createFile(directory.resolve(FakeAdapter.QUERY_LOG_FILE));
    api.setLeaseApprovers(GENERATION, ATTEMPT_ID, List.of(server.getEndpoint())).join();
    setLeaseAge(Duration.ofHours(1));
    waitUntil(
        () ->
            Collections.frequency(Files.readAllLines(queryLog), APPENDER) > 1
                || api.listClusterLeases().join().isEmpty());
  }

  private List<String> createLogCommand(String line) {
    return List.of("sh", "-c", "echo " + line + " >>\"$0\"", hookLog.toString());
  }

  private void startConfiguredAgent() throws IOException {
    startAgent(Credentials.loadToken(directory.resolve("token")), configuration);
  }

  private Path getLeaseFile() {
    return getDataDirectory().resolve(Path.of("attempts", ATTEMPT_ID, "cluster-lease.json"));
  }

  private Uptime setLeaseAge(Duration age) throws IOException {
    Uptime now = Uptime.readClock();
    Uptime start = new Uptime(now.bootId(), now.millis() - age.toMillis());
    DurableFiles.replaceWithoutSync(getLeaseFile(), Json.toBytes(start));
    return start;
  }
}
