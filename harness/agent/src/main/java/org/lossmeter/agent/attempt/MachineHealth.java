package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks what an attempt needs of this machine besides a responsive agent: its disk, and its paths
 * to the attempt's other machines. No fault step affects either. Thread-safe.
 */
final class MachineHealth {
  /** A check that has not succeeded for this long makes the machine count as silent. */
  static final Duration MAX_OUTAGE = Duration.ofSeconds(2);

  /** Exceeds the agents' lease, so that a peer which is silent to everyone is lost first. */
  static final Duration LOSS_TIMEOUT = Duration.ofSeconds(90);

  /** How long a probe waits for its checks. Far below the controller's timeout for the probe. */
  private static final Duration RESULT_TIMEOUT = Duration.ofMillis(200);

  private static final Logger LOGGER = LoggerFactory.getLogger(MachineHealth.class);

  private final Path probeFile;
  private final Runnable diskFailureListener;
  private final Runnable lossListener;
  private final LongSupplier nanoClock;
  private final BackgroundCheck diskCheck;
  private final Map<Endpoint, BackgroundCheck> peerChecks = new ConcurrentHashMap<>();
  private volatile @Nullable DiskProbe diskProbe;
  private volatile boolean closed;

  MachineHealth(
      Path probeFile, Runnable diskFailureListener, Runnable lossListener, LongSupplier nanoClock) {
    this.probeFile = probeFile;
    this.diskFailureListener = diskFailureListener;
    this.lossListener = lossListener;
    this.nanoClock = nanoClock;
    diskCheck = new BackgroundCheck(this::writeProbe, nanoClock);
  }

  /** Completes when the disk has replied. An error goes to the listener. */
  CompletableFuture<Void> checkDisk() {
    return diskCheck.startRun();
  }

  /** See {@link org.lossmeter.control.AgentApi#probeMachine}. */
  CompletableFuture<Boolean> probeMachine(List<Endpoint> peers) {
    List<BackgroundCheck> checks = peers.stream().map(this::getPeerCheck).toList();
    return CompletableFuture.allOf(
            Stream.concat(Stream.of(checkDisk()), checks.stream().map(BackgroundCheck::startRun))
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, RESULT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(unused -> judgeOutages(checks, peers));
  }

  /** Does not block, although closing a file on a stalled disk does. */
  void stopChecks() {
    closed = true;
    diskCheck.startRun().thenRun(diskCheck::startRun);
  }

  /** A firewall may always have blocked a peer's agent, while the trial's own ports are open. */
  private boolean judgeOutages(List<BackgroundCheck> checks, List<Endpoint> peers) {
    Duration diskOutage = diskCheck.measureOutage();
    Duration peerOutage =
        checks.stream()
            .filter(BackgroundCheck::hasSucceeded)
            .map(BackgroundCheck::measureOutage)
            .max(Duration::compareTo)
            .orElse(Duration.ZERO);
    Duration outage = Collections.max(List.of(diskOutage, peerOutage));
    if (outage.compareTo(LOSS_TIMEOUT) >= 0) {
      LOGGER.warn(
          "This machine counts as lost: its disk has not replied for {} s, and one of the agents {} for {} s",
          diskOutage.toSeconds(),
          peers.stream()
              .filter(
                  peer ->
                      getPeerCheck(peer).hasSucceeded()
                          && getPeerCheck(peer).measureOutage().compareTo(MAX_OUTAGE) >= 0)
              .toList(),
          peerOutage.toSeconds());
      lossListener.run();
    }
    return outage.compareTo(MAX_OUTAGE) < 0;
  }

  private BackgroundCheck getPeerCheck(Endpoint peer) {
    return peerChecks.computeIfAbsent(
        peer, unused -> new BackgroundCheck(() -> connectToPeer(peer), nanoClock));
  }

  private static void connectToPeer(Endpoint peer) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(peer.host(), peer.port()), (int) MAX_OUTAGE.toMillis());
    }
  }

  /** Only one call runs at a time. After {@link #stopChecks}, it closes the file. */
  private void writeProbe() throws IOException {
    DiskProbe probe = diskProbe;
    if (closed) {
      IOUtils.closeQuietly(probe);
      return;
    }
    try {
      if (probe == null) {
        probe = DiskProbe.openFile(probeFile);
        diskProbe = probe;
      }
      probe.writeBlock();
    } catch (IOException e) {
      if (!closed) {
        LOGGER.warn(
            "The disk of {} counts as full, because a write failed: {}", probeFile, e.toString());
        diskFailureListener.run();
      }
      throw e;
    }
  }
}
