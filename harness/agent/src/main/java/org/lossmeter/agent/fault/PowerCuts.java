package org.lossmeter.agent.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.DiskSupport;
import org.lossmeter.agent.network.NetworkBackend;
import org.lossmeter.agent.process.Incarnation;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.common.EventKinds;
import org.lossmeter.control.PowerClock;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.Libc;
import org.lossmeter.process.Uptime;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.storage.DiscardedWrites;
import org.lossmeter.storage.PowerSupply;
import org.lossmeter.storage.StorageControl;

/**
 * The power of an attempt's processes on this machine. One store to the {@link PowerSupply} ends
 * the syncs and the proxied traffic of all targets, and no worker's write reaches them any more.
 * SIGSTOP follows for the connections that have no proxy. Thread-safe.
 */
public final class PowerCuts {
  /**
   * An fsync that completes between the drop of the packets and the flag can hide a loss, so the
   * flag is scheduled for this time after the request to the packet filter.
   */
  private static final long MAX_DROP_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Bounds the wait for a scheduled cut, whose time can stem from an earlier boot. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final String bootId = Uptime.readClock().bootId();
  private final NetworkBackend network;
  private final PowerSupply supply;
  private final Map<String, Integer> numbersByNode;
  private final Random random;
  private final Map<ManagedProcess, Cut> activeCuts = new HashMap<>();
  private volatile long lastCutNanos;

  /** One instant, with the details for its targets' events. Compared by identity. */
  static final class Cut {
    private final Map<String, String> details = new TreeMap<>();
    private final @Nullable Long scheduledNanos;
    private long flagNanos;

    /** {@code scheduledNanos} is null for an immediate cut. */
    Cut(@Nullable Long scheduledNanos) {
      this.scheduledNanos = scheduledNanos;
    }
  }

  /** Call it before the links start. {@code dataDirectory} contains those of the processes. */
  public PowerCuts(AttemptPlan plan, NetworkBackend network, Path dataDirectory)
      throws IOException {
    this.network = network;
    this.random = new Random(plan.settings().seed());
    this.supply = new PowerSupply(dataDirectory);
    this.numbersByNode =
        plan.getProcesses(Role.DATABASE).stream()
            .collect(Collectors.toMap(ProcessPlan::name, ProcessPlan::number));
    // An earlier agent may have died during a cut.
    supply.setPower(numbersByNode.values(), true);
    if (plan.settings().fault().steps().stream()
        .anyMatch(step -> step.action() == Action.POWER_CUT)) {
      BlockingTasks.EXECUTOR.execute(Libc::loadLibrary);
    }
    network.setPowerCheck(supply.createPowerCheck(numbersByNode), dataDirectory);
  }

  PowerClock readClock() {
    Instant now = Instant.now();
    return new PowerClock(
        bootId, System.nanoTime(), ChronoUnit.NANOS.between(Instant.EPOCH, now), lastCutNanos);
  }

  /**
   * Cuts the power of {@code targets}, and stops {@code running}, their incarnations. Everything
   * slow happens before the first packet is dropped.
   */
  synchronized void removePower(Cut cut, List<ManagedProcess> targets, List<Incarnation> running) {
    List<String> nodes =
        listNodes(targets.stream().filter(target -> !activeCuts.containsKey(target)).toList());
    List<Integer> numbers = listNumbers(nodes);
    targets.forEach(target -> activeCuts.put(target, cut));
    Long scheduledFlagNanos =
        cut.scheduledNanos == null ? null : scheduleFlag(numbers, cut.scheduledNanos);
    int[] processIds =
        running.stream()
            .flatMap(incarnation -> incarnation.sampleHandles().stream())
            .mapToInt(handle -> (int) handle.pid())
            .toArray();
    Libc.loadLibrary();

    while (scheduledFlagNanos != null && scheduledFlagNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(scheduledFlagNanos - System.nanoTime());
    }
    long latestFlagNanos =
        scheduledFlagNanos != null
            ? scheduledFlagNanos
            : scheduleFlag(numbers, System.nanoTime() + MAX_DROP_LEAD_NANOS);
    long dropNanos = System.nanoTime();
    Optional<CompletableFuture<Void>> drop = network.dropPackets(nodes);
    boolean dropConfirmed = drop.isEmpty();
    while (!dropConfirmed && latestFlagNanos - System.nanoTime() > 0) {
      dropConfirmed = drop.get().isDone();
    }
    supply.setPower(numbers, false);
    long flagNanos = Math.min(latestFlagNanos, System.nanoTime());
    for (int processId : processIds) {
      Libc.kill(processId, Libc.SIGSTOP);
    }
    long stopNanos = System.nanoTime();

    Instant flagTime = Instant.now().minusNanos(System.nanoTime() - flagNanos);
    cut.flagNanos = flagNanos;
    lastCutNanos = flagNanos;
    cut.details.put("cut_at", flagTime.truncatedTo(ChronoUnit.MICROS).toString());
    cut.details.put("stop_lag_micros", formatMicros(stopNanos - flagNanos));
    if (drop.isPresent()) {
      drop.get().join();
      long lagNanos = dropConfirmed ? 0 : System.nanoTime() - flagNanos;
      cut.details.put("packet_drop_lead_micros", formatMicros(Math.max(0, flagNanos - dropNanos)));
      cut.details.put("packet_drop_lag_micros", formatMicros(lagNanos));
    }
  }

  /** Returns when the flag takes effect, which is after {@code cutNanos} if this call is. */
  private long scheduleFlag(List<Integer> numbers, long cutNanos) {
    long flagNanos = Math.min(cutNanos, System.nanoTime() + MAX_WAIT_NANOS);
    supply.scheduleCut(numbers, flagNanos);
    return Math.max(flagNanos, System.nanoTime());
  }

  /** Ends {@code cut} for those of its targets that {@link #finishCut} has not reached. */
  synchronized void cancelCut(Cut cut) {
    restorePower(activeCuts.keySet().stream().filter(key -> activeCuts.get(key) == cut).toList());
  }

  /**
   * Discards the unsynced writes of {@code target}, which has received SIGKILL, and waits for its
   * exit. Its disk then works again, so the caller must keep its links silent.
   */
  void finishCut(ManagedProcess target, boolean tornWrites) throws IOException {
    Map<String, String> details = new TreeMap<>();
    long eventNanos;
    try {
      DiscardedWrites discarded = discardWrites(target, tornWrites);
      details.put("discarded_bytes", Long.toString(discarded.byteCount()));
      if (tornWrites && target.isNative()) {
        details.put("torn_writes", Integer.toString(discarded.tornCount()));
      }
      target.awaitExit().join();
    } finally {
      synchronized (this) {
        eventNanos = System.nanoTime();
        Cut cut = activeCuts.get(target);
        if (cut != null) {
          details.putAll(cut.details);
          details.put(
              "cut_age_millis",
              Long.toString(TimeUnit.NANOSECONDS.toMillis(eventNanos - cut.flagNanos)));
          restorePower(List.of(target));
        }
      }
    }
    target.recordEvent(EventKinds.POWER_CUT, details, eventNanos);
  }

  private DiscardedWrites discardWrites(ManagedProcess target, boolean tornWrites)
      throws IOException {
    if (target.isNative() && target.getRole() != Role.DATABASE) {
      // A failover tool's files are on no volume.
      return new DiscardedWrites(0, 0);
    }
    if (target.isNative()) {
      return DiskSupport.of(target.getNodeLauncher())
          .cutPower(
              target.getConfiguration(),
              tornWrites ? OptionalLong.of(random.nextLong()) : OptionalLong.empty());
    }
    long byteCount =
        target.modifyFiles(
            files ->
                new StorageControl(files.runtimeDirectory())
                    .cutPower(files.dataDirectory(), random));
    return new DiscardedWrites(byteCount, 0);
  }

  private void restorePower(List<ManagedProcess> targets) {
    targets.forEach(activeCuts::remove);
    List<String> nodes = listNodes(targets);
    if (!nodes.isEmpty()) {
      supply.setPower(listNumbers(nodes), true);
      network.resumeTraffic(nodes);
    }
  }

  private List<String> listNodes(List<ManagedProcess> targets) {
    return targets.stream()
        .map(ManagedProcess::getName)
        .filter(numbersByNode::containsKey)
        .toList();
  }

  private List<Integer> listNumbers(List<String> nodes) {
    return nodes.stream().map(node -> Objects.requireNonNull(numbersByNode.get(node))).toList();
  }

  private static String formatMicros(long nanos) {
    return Long.toString(TimeUnit.NANOSECONDS.toMicros(nanos));
  }
}
