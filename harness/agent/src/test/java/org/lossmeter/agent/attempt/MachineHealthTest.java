package org.lossmeter.agent.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Endpoint;

/** The clock advances only when a test says so. */
class MachineHealthTest {
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicBoolean diskFailed = new AtomicBoolean();
  private final AtomicBoolean lost = new AtomicBoolean();

  @TempDir Path directory;

  @Test
  void workingDiskIsHealthyAndKeepsNoFile() {
    MachineHealth health = createHealth(directory.resolve("probe"));

    health.checkDisk().join();
    nanos.addAndGet(MachineHealth.LOSS_TIMEOUT.toNanos());

    assertThat(health.probeMachine(List.of()).join()).isTrue();
    assertThat(diskFailed).isFalse();
    assertThat(directory).isEmptyDirectory();
    health.stopChecks();
  }

  @Test
  void failedWriteIsAFailureOfTheDisk() {
    createHealth(directory.resolve("missing/probe")).checkDisk().join();

    assertThat(diskFailed).isTrue();
  }

  @Test
  void blockedOperationIsAnOutageUntilItEnds() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    BackgroundCheck check = new BackgroundCheck(release::join, nanos::get);

    check.startRun();
    nanos.addAndGet(Duration.ofSeconds(30).toNanos());
    CompletableFuture<Void> run = check.startRun();
    assertThat(check.measureOutage()).hasSeconds(30);

    release.complete(null);
    run.join();
    assertThat(check.measureOutage()).isZero();
  }

  @Test
  void peerThatBecomesUnreachableMakesTheMachineSilentAndThenLost() throws IOException {
    MachineHealth health = createHealth(directory.resolve("probe"));
    List<Endpoint> peers;
    try (ServerSocket listener = createListener()) {
      peers = List.of(getEndpoint(listener));
      assertThat(health.probeMachine(peers).join()).isTrue();
      listener.accept().close();
    }

    // The first probe's checks may still be running, and each try advances the clock by one step.
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> !probeAfterDelay(health, peers, MachineHealth.MAX_OUTAGE));
    assertThat(lost).isFalse();

    assertThat(probeAfterDelay(health, peers, MachineHealth.LOSS_TIMEOUT)).isFalse();
    assertThat(lost).isTrue();
    health.stopChecks();
  }

  @Test
  void peerThatWasNeverReachableIsIgnored() throws IOException {
    MachineHealth health = createHealth(directory.resolve("probe"));
    ServerSocket listener = createListener();
    List<Endpoint> peers = List.of(getEndpoint(listener));
    listener.close();
    health.probeMachine(peers).join();

    assertThat(probeAfterDelay(health, peers, MachineHealth.LOSS_TIMEOUT)).isTrue();
    assertThat(lost).isFalse();
    health.stopChecks();
  }

  private boolean probeAfterDelay(MachineHealth health, List<Endpoint> peers, Duration delay) {
    health.checkDisk().join();
    nanos.addAndGet(delay.toNanos());
    return health.probeMachine(peers).join();
  }

  private MachineHealth createHealth(Path probeFile) {
    return new MachineHealth(
        probeFile, () -> diskFailed.set(true), () -> lost.set(true), nanos::get);
  }

  /** No other test listens on this loopback address, so its closed port stays closed. */
  private static ServerSocket createListener() throws IOException {
    return new ServerSocket(0, 50, InetAddress.getByName("127.77.0.1"));
  }

  private static Endpoint getEndpoint(ServerSocket listener) {
    return new Endpoint(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }
}
