package org.lossmeter.agent.process;

import java.time.Duration;
import org.lossmeter.adapter.LaunchCommand.JavaMain;
import org.lossmeter.controller.ControllerMain;
import org.lossmeter.ledger.LedgerHostMain;
import org.lossmeter.ledger.LedgerNodeMain;
import org.lossmeter.load.WorkerMain;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.RoundSchedule;
import org.lossmeter.settings.TrialSettings;

/** The main class and the heap and direct memory limits of each harness role. */
final class RoleCommands {

  static final JavaMain LEDGER = new JavaMain(LedgerNodeMain.class.getName(), 96, 128);

  static final JavaMain LEDGER_HOST =
      new JavaMain(
          LedgerHostMain.class.getName(),
          HostProcess.MAX_INSTANCE_COUNT * LEDGER.heapMiB(),
          HostProcess.MAX_INSTANCE_COUNT * LEDGER.directMiB());

  private static final int CONTROLLER_BASE_MIB = 512;

  /** Leaves room for the young generation, and for intermediate reads. */
  private static final int CONTROLLER_HEAP_FACTOR = 3;

  private static final int WORKER_BASE_MIB = 256;
  private static final long HEAP_BYTES_PER_CLIENT = 16 << 10;

  /** A stalled connection buffers up to its high-water mark in each direction. */
  private static final long BUFFER_BYTES_PER_CONNECTION = 128 << 10;

  /** Below both limits the optimizing compiler uses more CPU than its code saves. */
  private static final long MAX_UNOPTIMIZED_WRITES = 2_000_000;

  private static final long MAX_UNOPTIMIZED_RATE = 30_000;
  private static final long MAX_UNOPTIMIZED_ROUND_RATE = 60_000;

  /** From this length on, optimizing the code that runs once per batch repays its cost. */
  private static final Duration MIN_EAGER_DURATION = Duration.ofMinutes(3);

  /** A ledger node repays it after about 7 minutes; see journal/harness-overhead.md. */
  private static final Duration MIN_EAGER_LEDGER_DURATION = Duration.ofMinutes(10);

  private RoleCommands() {}

  static JitMode selectJitMode(Role role, TrialSettings settings) {
    LoadSettings load = settings.load();
    Duration duration = load.computeDuration();
    int roundCount = settings.fault().count();
    // Frequent rounds restart a node before optimized code repays its cost; see journal/rounds.md.
    if (role == Role.DATABASE
        && roundCount > 1
        && duration.dividedBy(roundCount).compareTo(MIN_EAGER_DURATION) < 0
        && load.getPeakRate() <= MAX_UNOPTIMIZED_ROUND_RATE) {
      return JitMode.QUICK;
    }
    if (role == Role.LEDGER && duration.compareTo(MIN_EAGER_LEDGER_DURATION) >= 0) {
      return JitMode.EAGER;
    }
    boolean handlesEachWrite = role == Role.WORKER || role == Role.DATABASE;
    if (handlesEachWrite && duration.compareTo(MIN_EAGER_DURATION) >= 0) {
      return JitMode.EAGER;
    }
    boolean heavyLoad =
        load.getPeakRate() > MAX_UNOPTIMIZED_RATE
            || load.computeWriteCount() > MAX_UNOPTIMIZED_WRITES;
    return handlesEachWrite && heavyLoad ? JitMode.OPTIMIZING : JitMode.QUICK;
  }

  static JavaMain createController(TrialSettings settings) {
    long roundBytes =
        CONTROLLER_HEAP_FACTOR * new RoundSchedule(settings).estimateControllerBytes();
    return new JavaMain(
        ControllerMain.class.getName(),
        Math.toIntExact(CONTROLLER_BASE_MIB + (roundBytes >> 20)),
        256);
  }

  static JavaMain createWorker(LoadSettings load) {
    long clientCount = load.clients() / load.workers() + 1L;
    long connectionCount = clientCount / load.clientsPerConnection() + 1;
    long bufferBytes =
        connectionCount * (BUFFER_BYTES_PER_CONNECTION + load.computeMaxPayloadBytes());
    return new JavaMain(
        WorkerMain.class.getName(),
        computeWorkerLimitMiB(clientCount * HEAP_BYTES_PER_CLIENT + bufferBytes),
        computeWorkerLimitMiB(bufferBytes));
  }

  private static int computeWorkerLimitMiB(long additionalBytes) {
    return Math.toIntExact(WORKER_BASE_MIB + (additionalBytes >> 20));
  }
}
