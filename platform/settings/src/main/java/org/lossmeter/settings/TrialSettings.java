package org.lossmeter.settings;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.settings.reader.FaultReader;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;

/** The resolved settings of one trial. */
@RecordBuilder
public record TrialSettings(
    long seed,
    DatabaseSettings database,
    ReplicationSettings replication,
    FailoverSettings failover,
    LedgerSettings ledger,
    LoadSettings load,
    FaultSettings fault,
    List<HarnessFault> harnessFaults,
    Conditions conditions,
    PlacementMode placement)
    implements TrialSettingsBuilder.With {

  /** The load that precedes a drawn fault, where the trial is long enough. */
  private static final long WARM_UP_MILLIS = 5_000;

  /** Returns these settings with a fixed {@code load.rate}. */
  public TrialSettings withRate(long rate) {
    return withLoad(load.withFixedRate(rate));
  }

  /** Returns the binaries that a restarted node runs. The other presets upgrade no node. */
  public Optional<String> findUpgradeBinaries() {
    return Optional.ofNullable(database.upgradeBinaries())
        .filter(
            unused ->
                fault.type().equals(FaultReader.UPGRADE_PRESET)
                    || !FaultReader.isPreset(fault.type()));
  }

  public int countProcesses(Role role) {
    return switch (role) {
      case CONTROLLER -> 1;
      case WORKER -> load.workers();
      case LEDGER -> ledger.nodes();
      case DATABASE -> database.nodes();
      case FAILOVER_MANAGER -> describeTopology().listNames(role).size();
    };
  }

  public Topology describeTopology() {
    return database.resolveType().describeTopology(this);
  }

  /** Returns the harness's processes, followed by those of the system under test. */
  public List<ProcessSpec> listProcesses() {
    Stream<ProcessSpec> harness =
        Stream.of(Role.CONTROLLER, Role.WORKER, Role.LEDGER)
            .flatMap(
                role ->
                    IntStream.rangeClosed(1, countProcesses(role))
                        .mapToObj(number -> ProcessSpec.of(role, number)));
    return Stream.concat(harness, describeTopology().processes().stream())
        .map(process -> conditions.usesNamespaces() ? process.withLinks(List.of()) : process)
        .toList();
  }

  public Map<String, ProcessSpec> indexProcesses() {
    return listProcesses().stream()
        .collect(Collectors.toMap(ProcessSpec::name, process -> process));
  }

  /**
   * Returns {@code fault.at}, or else an offset drawn from the seed, within the first 80% of the
   * load.
   */
  public Duration computeFaultOffset() {
    long loadMillis = load.computeDuration().toMillis();
    long drawnMillis =
        new SplittableRandom(seed)
            .nextLong(Math.min(WARM_UP_MILLIS, loadMillis / 2), computeMaxDrawnMillis() + 1);
    return Objects.requireNonNullElse(fault.at(), Duration.ofMillis(drawnMillis));
  }

  /** Returns the largest {@link #computeFaultOffset} of any seed. */
  Duration computeMaxFaultOffset() {
    return Objects.requireNonNullElse(fault.at(), Duration.ofMillis(computeMaxDrawnMillis()));
  }

  private long computeMaxDrawnMillis() {
    return load.computeDuration().toMillis() * 4 / 5;
  }

  /**
   * Returns whether a hook or an operator may hit a machine that runs one of the trial's agents.
   */
  public boolean mayFailMachines() {
    return database.cluster() == null
        && Stream.concat(
                fault.steps().stream(),
                harnessFaults.stream().flatMap(other -> other.steps().stream()))
            .anyMatch(step -> step.action() == Action.EXTERNAL);
  }

  public ProcessGraph createProcessGraph() {
    ProcessGraph graph =
        describeTopology()
            .createGraph(
                listProcesses().stream().filter(process -> !process.role().isUnderTest()).toList());
    // lossmeter sees no traffic between the nodes of an existing cluster.
    return database.cluster() == null ? graph : graph.removeLinksFrom(ProcessKind.DATABASE);
  }
}
