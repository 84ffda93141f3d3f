package org.lossmeter.coordinator.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ResourceEstimate;
import org.lossmeter.agent.MachineRequirements;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.RoundSchedule;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ProcessSpec;

/** Estimates what each process needs. journal/placement.md has the measurements. */
public final class ResourceModel {

  /** CPU time for a JVM's start-up and compilation. It dominates a short trial. */
  private static final long WARM_UP_CPU_MILLIS = 1_400;

  /**
   * What the optimizing compilers add to a trial at first, relative to its workers' reservations.
   */
  private static final double COMPILATION_FACTOR = 1.5;

  /** A trial whose workers reserve less runs with the quick compiler. */
  private static final long MIN_OPTIMIZED_WORKER_MILLICORES = 150;

  /** Typical time for set-up, a promotion after the load's end, the final read and teardown. */
  private static final Duration TRIAL_OVERHEAD = Duration.ofSeconds(8);

  /** What real servers add to the set-up, and to each round's restart and restore. */
  private static final Duration SERVER_SETUP_TIME = Duration.ofSeconds(15);

  private static final Duration SERVER_RESTORE_TIME = Duration.ofSeconds(6);

  /** A small JVM's private memory and its part of the pages that all of them share. */
  private static final long JVM_MEMORY_BYTES = 56L << 20;

  private static final long WORKER_MEMORY_BYTES = 72L << 20;
  private static final long MEMORY_BYTES_PER_CLIENT = 16L << 10;

  /** Limits the payloads that a worker holds for the writes in flight. */
  private static final long MAX_WORKER_BUFFER_BYTES = 192L << 20;

  /** Another failover tool than the built-in one is not a JVM of known size. */
  private static final long FAILOVER_TOOL_MEMORY_BYTES = 192L << 20;

  private static final long PROCESS_DISK_BYTES = 8L << 20;
  private static final double WORKER_MICROS_PER_WRITE = 6;
  private static final double LEDGER_MICROS_PER_WRITE = 0.45;
  private static final int MAX_LEDGER_BYTES_PER_WRITE = 8;
  private static final double LEDGER_RECORD_BYTES = 2;
  private static final double LEDGER_ENTRY_HEADER_BYTES = 64;

  /** The share of a database node's estimated CPU that goes into serving clients. */
  private static final double PRIMARY_SHARE = 0.8;

  /**
   * The load goes on while a round reads and restores, and those take longer with large rows. From
   * this mean payload on, the disk holds the writes of rounds of twice the estimated length.
   */
  private static final double LARGE_PAYLOAD_BYTES = 4_096;

  private static final int GROWTH_SAMPLE_COUNT = 8;

  private ResourceModel() {}

  public static TrialDemand estimateDemand(TrialSettings settings) {
    return new TrialDemand(
        listProcesses(settings), TrafficModel.estimateTraffic(settings), selectMode(settings));
  }

  /** Returns the trial's processes in placement order: the most constrained first. */
  public static List<ProcessDemand> listProcesses(TrialSettings settings) {
    LoadSettings load = settings.load();
    RoundSchedule schedule = new RoundSchedule(settings);
    // Rounds may prolong the load beyond its configured length.
    ResourceEstimate node = estimateNode(settings, schedule.coverRounds(load.computeDuration()));
    double roundSlowdown = 1 + Math.min(1, load.computeMeanPayloadBytes() / LARGE_PAYLOAD_BYTES);
    long nodeDiskBytes =
        estimateNode(settings, schedule.coverRounds(load.computeDuration(), roundSlowdown))
            .diskBytes();
    long writeCount = schedule.estimateWriteCount();
    long workerMillicores =
        Math.round(WORKER_MICROS_PER_WRITE * load.getPeakRate() / load.workers() / 1e3);
    long warmUpMillicores = WARM_UP_CPU_MILLIS / estimateDuration(settings).toSeconds();

    List<ProcessDemand> processes = new ArrayList<>();
    for (Role role :
        List.of(Role.DATABASE, Role.LEDGER, Role.WORKER, Role.FAILOVER_MANAGER, Role.CONTROLLER)) {
      long writeMillicores =
          switch (role) {
            case DATABASE -> Math.round(node.cores() * 1e3);
            case WORKER -> workerMillicores;
            case LEDGER -> Math.round(LEDGER_MICROS_PER_WRITE * load.getPeakRate() / 1e3);
            case FAILOVER_MANAGER, CONTROLLER -> 0;
          };
      long writeDiskBytes =
          switch (role) {
            case DATABASE -> nodeDiskBytes + settings.database().resolveSizes().preallocatedBytes();
            case LEDGER -> Math.round(writeCount * estimateLedgerBytesPerWrite(settings));
            case WORKER, FAILOVER_MANAGER, CONTROLLER -> 0;
          };
      long millicores = Math.max(getMinMillicores(role, settings), writeMillicores);
      long replicaMillicores =
          Math.max(
              getMinMillicores(role, settings), Math.round(writeMillicores * (1 - PRIMARY_SHARE)));
      long primaryMillicores = role == Role.DATABASE ? millicores - replicaMillicores : 0;
      Resources resources =
          new Resources(
              millicores + warmUpMillicores,
              (role == Role.DATABASE ? node.memoryBytes() : 0)
                  + estimateMemoryBytes(role, settings),
              PROCESS_DISK_BYTES + writeDiskBytes,
              Traffic.NONE,
              role == Role.DATABASE || role == Role.WORKER ? 1 : 0,
              /* descriptorCount= */ 0);
      for (ProcessSpec process : settings.listProcesses()) {
        if (process.role() == role) {
          processes.add(
              new ProcessDemand(
                  role,
                  process.number(),
                  resources.withDescriptorCount(
                      MachineRequirements.estimateDescriptorCount(process, settings)),
                  primaryMillicores,
                  process.name(),
                  process.node()));
        }
      }
    }
    return processes;
  }

  public static Duration estimateDuration(TrialSettings settings) {
    RoundSchedule schedule = new RoundSchedule(settings);
    Duration loadDuration = schedule.estimateLoadDuration();
    Duration setupDuration = Duration.ZERO;
    if (!hasBuiltinDatabase(settings)) {
      Duration restores = SERVER_RESTORE_TIME.multipliedBy(settings.fault().count() - 1L);
      loadDuration =
          Collections.max(
              List.of(loadDuration, schedule.coverRounds(Duration.ZERO).plus(restores)));
      setupDuration = SERVER_SETUP_TIME;
    }
    if (settings.fault().count() == 1) {
      // The overhead includes a promotion after the configured end of the load.
      Duration configured = settings.load().computeDuration();
      return Collections.max(List.of(configured.plus(TRIAL_OVERHEAD), loadDuration))
          .plus(setupDuration);
    }
    return loadDuration.plus(TRIAL_OVERHEAD).plus(setupDuration);
  }

  private static boolean hasBuiltinDatabase(TrialSettings settings) {
    return settings.database().type().equals(DatabaseSettings.DEFAULT_TYPE);
  }

  /** Bounds the disk reservations of the trial's beginnings by a straight line. */
  public static DiskGrowth estimateDiskGrowth(TrialSettings settings) {
    Duration loadDuration =
        new RoundSchedule(settings).coverRounds(settings.load().computeDuration());
    double finalBytes = (double) sumResources(listProcesses(settings)).diskBytes();
    int roundCount = settings.fault().count();
    double initialShare = 0;
    for (int index = 1; index < GROWTH_SAMPLE_COUNT; index++) {
      double progress = (double) index / GROWTH_SAMPLE_COUNT;
      TrialSettings beginning =
          settings
              .withLoad(
                  settings
                      .load()
                      .withDuration(
                          loadDuration.multipliedBy(index).dividedBy(GROWTH_SAMPLE_COUNT)))
              .withFault(
                  settings.fault().withAt(null).withCount((int) Math.ceil(roundCount * progress)));
      double share = (double) sumResources(listProcesses(beginning)).diskBytes() / finalBytes;
      initialShare = Math.max(initialShare, (share - progress) / (1 - progress));
    }
    return new DiskGrowth(Math.min(1, initialShare), loadDuration, estimateDuration(settings));
  }

  /** Returns what {@code processes} use beyond their reservations just after their start. */
  public static double estimateCompilationMillicores(List<ProcessDemand> processes) {
    return COMPILATION_FACTOR
        * (double)
            processes.stream()
                .filter(process -> process.role() == Role.WORKER)
                .mapToLong(process -> process.resources().millicores())
                .filter(millicores -> millicores >= MIN_OPTIMIZED_WORKER_MILLICORES)
                .sum();
  }

  public static Resources sumResources(List<ProcessDemand> processes) {
    Resources total = Resources.NONE;
    for (ProcessDemand process : processes) {
      total = total.plus(process.resources());
    }
    return total;
  }

  private static ResourceEstimate estimateNode(TrialSettings settings, Duration loadDuration) {
    return settings.database().cluster() != null
        ? new ResourceEstimate(0, 0, 0)
        : Adapters.find(settings.database().type())
            .estimateNodeResources(settings.withLoad(settings.load().withDuration(loadDuration)));
  }

  /** Omits what the adapter estimates for a database node. */
  private static long estimateMemoryBytes(Role role, TrialSettings settings) {
    LoadSettings load = settings.load();
    return switch (role) {
      case WORKER -> {
        double inFlightBytes =
            (double) load.getPeakRate()
                * load.computeMeanPayloadBytes()
                * (double) load.timeout().toSeconds();
        yield WORKER_MEMORY_BYTES
            + MEMORY_BYTES_PER_CLIENT * load.clients() / load.workers()
            + Math.min(MAX_WORKER_BUFFER_BYTES, Math.round(inFlightBytes / load.workers()));
      }
      case CONTROLLER ->
          WORKER_MEMORY_BYTES + 2 * new RoundSchedule(settings).estimateControllerBytes();
      case FAILOVER_MANAGER ->
          settings.failover().hasBuiltinManager() ? JVM_MEMORY_BYTES : FAILOVER_TOOL_MEMORY_BYTES;
      case LEDGER -> JVM_MEMORY_BYTES;
      // A real server may have a volume, which is a process of its own.
      case DATABASE ->
          hasBuiltinDatabase(settings) || settings.database().cluster() != null
              ? 0
              : WORKER_MEMORY_BYTES;
    };
  }

  /** In each batch, a worker appends one entry with a record for each client that got replies. */
  private static double estimateLedgerBytesPerWrite(TrialSettings settings) {
    LoadSettings load = settings.load();
    double batchCount =
        (double) load.computeDuration().toNanos() / settings.ledger().batchInterval().toNanos();
    double batchBytes =
        LEDGER_RECORD_BYTES * load.clients() + LEDGER_ENTRY_HEADER_BYTES * load.workers();
    return Math.min(
        MAX_LEDGER_BYTES_PER_WRITE,
        batchCount * batchBytes / Math.max(1, load.computeWriteCount()));
  }

  /** An external step may hit a whole machine, and must then hit only its targets. */
  private static PlacementMode selectMode(TrialSettings settings) {
    if (settings.conditions().usesNamespaces()) {
      return PlacementMode.COMPACT;
    }
    boolean hasExternalStep =
        Stream.concat(
                settings.fault().steps().stream(),
                settings.harnessFaults().stream().flatMap(fault -> fault.steps().stream()))
            .anyMatch(step -> step.action() == Action.EXTERNAL);
    return settings.placement() == PlacementMode.AUTO && hasExternalStep
        ? PlacementMode.SPREAD
        : settings.placement();
  }

  /**
   * Returns the cost of timers, batches and fsyncs, which dominates at low write rates. The costs
   * per write were measured at 60,000 writes/s and include it. A database node's includes its link
   * proxies in the agent.
   */
  private static long getMinMillicores(Role role, TrialSettings settings) {
    return switch (role) {
      case DATABASE -> hasBuiltinDatabase(settings) ? 90 : getMinServerMillicores(settings);
      case WORKER -> 60;
      case LEDGER -> 28;
      case CONTROLLER -> 60;
      case FAILOVER_MANAGER -> 12;
    };
  }

  /** journal/real-server-rounds.md has the measurement of the lower value. */
  private static long getMinServerMillicores(TrialSettings settings) {
    return settings.failover().hasBuiltinManager() && settings.load().getPeakRate() <= 100
        ? 140
        : 200;
  }
}
