package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.agent.attempt.ClusterReservations;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.ClusterOwnership.Assignment;
import org.lossmeter.control.Credentials;
import org.lossmeter.control.FileArea;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.HookedAction;

/** The agent that runs the controller and the hooks of an attempt on an attached cluster. */
class ClusterOwnerTest extends AgentFixture {
  private static final Duration HOOK_TIMEOUT = Duration.ofMinutes(5);
  private static final String PASSWORD = "example-password";
  private static final String SECOND_ATTEMPT_ID = "f".repeat(16);
  private static final TrialSettings ATTACHED_SETTINGS =
      SettingsLoader.load(
          null, List.of("seed=1", "database.cluster=staging", "fault.type=none"), 2);

  /** Nothing dials these addresses, which give each test a lock of its own. */
  private final List<Endpoint> nodes =
      IntStream.rangeClosed(1, 3)
          .mapToObj(
              index ->
                  new Endpoint(
                      AgentOptions.LOOPBACK_HOST,
                      ThreadLocalRandom.current().nextInt(20_000 * index - 10_000, 20_000 * index)))
          .toList();

  private Path configuration;
  private Path hookLog;

  @BeforeEach
  void startAttemptAndRunFaultHook() throws IOException {
    hookLog = directory.resolve("hooks.log");
    Files.writeString(directory.resolve("password"), PASSWORD + "\n");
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
                            "actions",
                            Map.of("restore", "restore"),
                            "cleanup_hook",
                            "cleanup")),
                    "hooks",
                    Map.of(
                        "fault",
                        createLogCommand("fault"),
                        "restore",
                        createLogCommand("$LOSSMETER_STEP"),
                        "print",
                        List.of("cat", directory.resolve("password").toString()),
                        "cleanup",
                        createLogCommand("cleanup")))));
    startConfiguredAgent();
    startAttachedAttempt(api, ATTEMPT_ID, /* runsController= */ true);
    api.runHook(ATTEMPT_ID, 0, "fault", Map.of(), HOOK_TIMEOUT).join();
  }

  @Test
  void stopCleansUpOnceAndReleasesTheLock() throws IOException {
    assertThat(reserveCluster(api)).isFalse();

    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();
    assertThat(reserveCluster(api)).isTrue();
    assertThat(assignCluster()).isTrue();
    api.deleteAttempt(GENERATION, ATTEMPT_ID).join();

    assertThat(hookLog).hasContent("fault\ncleanup");
  }

  @Test
  void lockCoversEveryNameOfANode() throws IOException {
    List<Endpoint> aliases = List.of(new Endpoint("localhost", nodes.get(1).port()));
    ClusterReservations otherRun = new ClusterReservations();
    assertThat(otherRun.tryReserve(aliases)).isFalse();

    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();
    assertThat(otherRun.tryReserve(aliases)).isTrue();
    assertThat(reserveCluster(api)).isFalse();
    otherRun.cancelReservations();
    assertThat(reserveCluster(api)).isTrue();
  }

  @Test
  void failedCleanupIsReportedToOneRun() throws IOException {
    assertThat(api.getCleanupFailure(GENERATION, "staging").join()).isEmpty();
    // The hook cannot append to a directory.
    Files.delete(hookLog);
    Files.createDirectory(hookLog);
    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();
    api.deleteAttempt(GENERATION, ATTEMPT_ID).join();

    assertThat(api.getCleanupFailure(GENERATION, "staging").join())
        .contains("exited with code", hookLog.getFileName().toString());
    assertThat(api.getCleanupFailure(GENERATION, "staging").join()).contains(ATTEMPT_ID);
    assertThat(api.getCleanupFailure(GENERATION + 1, "staging").join()).isEmpty();
  }

  @Test
  void passwordIsInNoExportedLogAndNoFileOfAStoppedAttempt() throws IOException {
    Path passwordFile =
        Files.createDirectories(getRuntimeDirectory("worker-1")).resolve("application.password");
    Files.writeString(passwordFile, PASSWORD);
    api.runHook(ATTEMPT_ID, 0, "print", Map.of(), HOOK_TIMEOUT).join();
    String masked = "*".repeat(PASSWORD.length()) + "\n";

    assertThat(api.readChunk(ATTEMPT_ID, FileArea.LOGS, "hooks/output.log", 3).join())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(masked.substring(3));
    api.stopAttempt(GENERATION, ATTEMPT_ID, /* keepData= */ true).join();
    assertThat(getRuntimeDirectory("hooks").resolve("output.log")).hasContent(masked);
    assertThat(passwordFile).doesNotExist();
  }

  @Test
  void attemptOfAnotherMachineIsVisibleOnTheNodes() throws IOException {
    assertThat(api.hasRunningAttempt(ATTACHED_SETTINGS).join()).isFalse();
    Files.createFile(directory.resolve(FakeAdapter.BUSY_FILE));
    assertThat(api.hasRunningAttempt(ATTACHED_SETTINGS).join()).isTrue();
  }

  @Test
  void repeatedRestoreRunsItsHookAgainOnlyAfterAFailure() throws IOException {
    // The hook cannot append to a directory.
    Files.delete(hookLog);
    Files.createDirectory(hookLog);
    assertThatThrownBy(() -> runRestoreHook(1)).hasMessageContaining("exited with code");
    Files.delete(hookLog);

    runRestoreHook(1);
    runRestoreHook(1);
    runRestoreHook(2);

    assertThat(hookLog).hasContent("restore-1\nrestore-2");
  }

  @Test
  void runStaysVisibleBetweenItsAttemptsAndRefusesOnlyANewRun() throws IOException {
    Path ownMarker = directory.resolve(SHELL + FakeAdapter.MARKER_SUFFIX);
    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();
    api.renewClaim(GENERATION, "first").join();
    assertThat(api.hasRunningAttempt(ATTACHED_SETTINGS).join()).isFalse();
    assertThat(ownMarker).exists();

    Files.createFile(directory.resolve(FakeAdapter.OTHER_MACHINE + FakeAdapter.MARKER_SUFFIX));
    assertThat(api.hasRunningAttempt(ATTACHED_SETTINGS).join()).as("a later attempt").isFalse();
    api.renewClaim(GENERATION, "").join();
    waitUntil(() -> !Files.exists(ownMarker));

    api.renewClaim(GENERATION, "second").join();
    assertThat(api.hasRunningAttempt(ATTACHED_SETTINGS).join()).as("a new run").isTrue();
    api.renewClaim(GENERATION, "").join();
    waitUntil(() -> !Files.exists(ownMarker));
  }

  @Test
  void runStaysVisibleWithoutItsCoordinatorUntilTheCleanupHasEnded() throws IOException {
    Path ownMarker = directory.resolve(SHELL + FakeAdapter.MARKER_SUFFIX);
    api.renewClaim(GENERATION, "").join();
    assertThat(api.hasRunningAttempt(ATTACHED_SETTINGS).join()).isFalse();
    assertThat(ownMarker).as("with an attempt and no claim").exists();

    Files.createFile(directory.resolve(FakeAdapter.OTHER_MACHINE + FakeAdapter.MARKER_SUFFIX));
    api.renewClaim(GENERATION, "second").join();
    assertThat(api.hasRunningAttempt(ATTACHED_SETTINGS).join()).as("a new run").isTrue();

    api.renewClaim(GENERATION, "").join();
    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();
    waitUntil(() -> !Files.exists(ownMarker));
  }

  @Test
  void deletionAfterTheCleanupNeedsOnePrimary() throws IOException {
    Path deletionFile = directory.resolve(FakeObserver.DELETION_FILE);
    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();

    Files.writeString(directory.resolve(FakeObserver.PRIMARIES_FILE), APPENDER + "\n" + SHELL);
    assertThatThrownBy(api.retryProbeDataDeletion(GENERATION, ATTEMPT_ID)::join)
        .hasMessageContainingAll("expected one primary", "DROP");
    assertThat(deletionFile).doesNotExist();

    Files.writeString(directory.resolve(FakeObserver.PRIMARIES_FILE), SHELL);
    api.retryProbeDataDeletion(GENERATION, ATTEMPT_ID).join();
    assertThat(deletionFile).hasContent(SHELL);
  }

  @Test
  void damageCountsOnlyIfItWasReadBeforeTheRestoreHook() throws IOException {
    Files.createFile(directory.resolve(FakeObserver.PRIMARIES_FILE));
    IdentitySet required = new IdentitySet();
    required.add(1, 1, 1);
    byte[] expected = new ExpectedRows(required, required, required, required).encodeRows();

    api.checkReplica(ATTEMPT_ID, 1, SHELL, APPENDER, "", expected).join();
    FakeAdapter.readListener = () -> runRestoreHook(2);
    api.checkReplica(ATTEMPT_ID, 2, SHELL, APPENDER, "", expected).join();
    FakeAdapter.readListener = () -> {};

    assertThat(api.listRestoreObservations(ATTEMPT_ID).join())
        .extracting(RestoreObservation::round)
        .containsExactly(1);
  }

  @Test
  void stoppedAttemptRunsNoHook() {
    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();

    assertThatThrownBy(api.runHook(ATTEMPT_ID, 0, "fault", Map.of(), HOOK_TIMEOUT)::join)
        .hasMessageContaining("has been stopped");
    assertThat(hookLog).hasContent("fault\ncleanup");
  }

  @Test
  void assignmentCleansUpAnAbandonedAttemptAndOutlastsARestart() throws IOException {
    Endpoint expectedOwner = server.getEndpoint();

    assertThat(assignCluster()).isTrue();

    assertThat(hookLog).hasContent("fault\ncleanup");
    server.close();
    startConfiguredAgent();
    assertThat(api.getClusterOwnership("staging").join().assignment())
        .isEqualTo(new Assignment(GENERATION, expectedOwner, true));
  }

  @Test
  void fencedCoordinatorCausesNoCleanup() {
    api.claim(GENERATION + 1).join();

    assertThatThrownBy(() -> assignCluster()).hasMessageContaining("is fenced");
    assertThat(hookLog).hasContent("fault");
  }

  @Test
  void secondAttemptIsRefusedAndCleansUpNothing() {
    assertThatThrownBy(
            () -> startAttachedAttempt(api, SECOND_ATTEMPT_ID, /* runsController= */ true))
        .hasMessageContaining("is using cluster staging");

    api.stopAttempt(GENERATION, SECOND_ATTEMPT_ID, false).join();
    assertThat(hookLog).hasContent("fault");
  }

  @Test
  void onlyOneOfTwoWaitingRunsMayStart() throws IOException {
    runWithOtherAgent(
        other -> {
          assertThat(reserveCluster(other)).isFalse();
          assertThat(assignCluster()).isTrue();
          assertThat(reserveCluster(api)).isTrue();

          assertThat(reserveCluster(other)).as("the second run may start").isFalse();

          startAttachedAttempt(api, SECOND_ATTEMPT_ID, /* runsController= */ true);
          assertThat(reserveCluster(other)).isFalse();
          api.stopAttempt(GENERATION, SECOND_ATTEMPT_ID, false).join();
          assertThat(reserveCluster(other)).isTrue();
        });
  }

  @Test
  void unusedReservationEndsWithTheNextAssignmentOrItsAgent() throws IOException {
    assertThat(assignCluster()).isTrue();
    assertThat(reserveCluster(api)).isTrue();

    assertThat(assignCluster()).isTrue();
    runWithOtherAgent(other -> assertThat(reserveCluster(other)).isTrue());

    assertThat(reserveCluster(api)).isTrue();
  }

  /** Waits for both timeouts of 60 s at once. */
  @Tag("extended")
  @Test
  void deadCoordinatorsAttemptIsCleanedUpAndItsReservationExpires() throws IOException {
    List<Endpoint> reservedNodes =
        nodes.stream().map(node -> new Endpoint(node.host(), node.port() + 1)).toList();
    ClusterReservations replacement = new ClusterReservations();
    assertThat(new ClusterReservations().tryReserve(reservedNodes)).isTrue();
    assertThat(replacement.tryReserve(reservedNodes)).isFalse();

    await().atMost(Duration.ofMinutes(3)).until(() -> !Files.exists(getRunningMarker()));

    assertThat(hookLog).hasContent("fault\ncleanup");
    waitUntil(() -> reserveCluster(api));
    waitUntil(() -> replacement.tryReserve(reservedNodes));
    replacement.cancelReservations();
  }

  @Test
  void agentWithoutTheControllerTakesNoLockAndCleansUpNothing() {
    startAttachedAttempt(api, SECOND_ATTEMPT_ID, /* runsController= */ false);

    api.stopAttempt(GENERATION, SECOND_ATTEMPT_ID, false).join();

    assertThat(hookLog).hasContent("fault");
  }

  @Test
  void shutdownCleansUp() throws IOException {
    server.close();

    assertThat(hookLog).hasContent("fault\ncleanup");
    startConfiguredAgent();
    assertThat(api.getAttempt(ATTEMPT_ID).join().active()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartedAgentCleansUpWithoutACoordinator(boolean nodesReachable) throws IOException {
    if (!nodesReachable) {
      Files.createFile(directory.resolve(FakeAdapter.UNREACHABLE_FILE));
    }

    restartAsAfterACrash();

    assertThat(api.getAttempt(ATTEMPT_ID).join().active()).isFalse();
    waitUntil(() -> !Files.exists(getRunningMarker()));
    assertThat(hookLog).hasContent("fault\ncleanup");
  }

  @Test
  void restartedAgentWaitsWhileAnUnrelatedRunUsesTheCluster() throws IOException {
    awaitPostponedCleanup();
    assertThat(hookLog).hasContent("fault");

    Files.delete(directory.resolve(FakeAdapter.BUSY_FILE));

    waitUntil(() -> !Files.exists(getRunningMarker()));
    assertThat(hookLog).hasContent("fault\ncleanup");
  }

  @Test
  void postponedCleanupPrecedesTheNextAttempt() throws IOException {
    awaitPostponedCleanup();

    assertThat(assignCluster()).isTrue();

    assertThat(hookLog).hasContent("fault\ncleanup");
  }

  @Test
  void postponedCleanupWaitsForTheLockOfAnotherAgentOnTheMachine() throws IOException {
    awaitPostponedCleanup();
    runWithOtherAgent(
        other -> {
          startAttachedAttempt(other, SECOND_ATTEMPT_ID, /* runsController= */ true);

          assertThat(assignCluster()).isFalse();
          assertThatThrownBy(api.deleteAttempt(GENERATION, ATTEMPT_ID)::join)
              .hasMessageContaining("cleanup_hook");
          assertThat(hookLog).hasContent("fault");
        });

    assertThat(assignCluster()).isTrue();
    assertThat(hookLog).hasContent("fault\ncleanup\ncleanup");
  }

  /** Waits until the restarted agent starts its second check of a cluster that is in use. */
  private void awaitPostponedCleanup() throws IOException {
    Files.createFile(directory.resolve(FakeAdapter.BUSY_FILE));
    Path queryLog = Files.createFile(directory.resolve(FakeAdapter.QUERY_LOG_FILE));
    restartAsAfterACrash();
    waitUntil(
        () ->
            Collections.frequency(Files.readAllLines(queryLog), APPENDER) > 1
                || !Files.exists(getRunningMarker()));
  }

  /** An embedded agent cannot be killed, so this undoes the clean-up of its shutdown. */
  private void restartAsAfterACrash() throws IOException {
    server.close();
    Files.createFile(getRunningMarker());
    Files.writeString(hookLog, "fault\n");
    startConfiguredAgent();
  }

  /** The controller's class is not on this module's class path, so its process exits at once. */
  private void startAttachedAttempt(AgentApi agent, String attemptId, boolean runsController) {
    List<Endpoint> addresses =
        agent
            .prepareAttempt(GENERATION, attemptId, ATTACHED_SETTINGS, List.of("controller"))
            .join();
    AttemptPlan plan =
        LoopbackPlans.createPlan(ATTACHED_SETTINGS).withAttemptId(attemptId).attachNodes(nodes);
    List<ProcessPlan> processes = new ArrayList<>(plan.processes());
    if (runsController) {
      processes.replaceAll(
          process ->
              process.role() != Role.CONTROLLER
                  ? process
                  : new ProcessPlan(
                      process.name(),
                      process.role(),
                      process.number(),
                      addresses.get(0),
                      addresses.get(0)));
    }
    agent.startAttempt(GENERATION, plan.withProcesses(processes)).join();
  }

  private void runWithOtherAgent(Consumer<AgentApi> action) throws IOException {
    Credentials credentials = Credentials.loadToken(directory.resolve("token"));
    AgentOptions options =
        AgentOptions.createLocal(directory.resolve("other agent"), configuration);
    try (AgentServer other = new AgentServer(options, credentials, group);
        AgentClient otherClient = new AgentClient(other.getEndpoint(), credentials, group)) {
      otherClient.getApi().claim(GENERATION).join();
      action.accept(otherClient.getApi());
    }
  }

  private static boolean reserveCluster(AgentApi agent) {
    return agent.reserveCluster(GENERATION, "staging").join();
  }

  private void runRestoreHook(int round) {
    Map<String, String> variables =
        Map.of("cluster", "staging", "step", HookedAction.formatRestoreStep(round));
    api.runHook(ATTEMPT_ID, 0, "actions:restore", variables, HOOK_TIMEOUT).join();
  }

  private boolean assignCluster() {
    return api.assignCluster("staging", new Assignment(GENERATION, server.getEndpoint(), true))
        .join();
  }

  private List<String> createLogCommand(String line) {
    return List.of("sh", "-c", "echo " + line + " >>\"$0\"", hookLog.toString());
  }

  private void startConfiguredAgent() throws IOException {
    startAgent(Credentials.loadToken(directory.resolve("token")), configuration);
  }

  private Path getRunningMarker() {
    return getDataDirectory().resolve(Path.of("attempts", ATTEMPT_ID, "private", "running"));
  }
}
