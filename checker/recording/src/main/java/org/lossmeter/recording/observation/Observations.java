package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.recording.history.RoundSamples;

/**
 * What the controller saw during one attempt, without conclusions. Every time is in milliseconds
 * since the start of the load, on the controller's monotonic clock. Times order the observations
 * and never enter a count or a loss window.
 *
 * @param roles the first observation of each database node and every later change, in order
 * @param rounds one for each time that the fault was due; empty if the attempt ended before that
 * @param servers what each node reported at set-up
 * @param finalServers what the reachable nodes reported at the final read, or a node's first report
 *     before a fault that differed from the one at set-up
 * @param rateMeasured whether the recorded {@code load.rate} was chosen by {@code auto}
 * @param totalLoad the workers' counters at the end of the load
 * @param earlyEnd why fewer than {@code fault.count} rounds ran, or null
 * @param interrupted whether the coordinator's request to stop ended the load early
 * @param roundsFailure null unless a failed operation ended the rounds
 */
@RecordBuilder
public record Observations(
    List<RoleObservation> roles,
    List<RoundObservation> rounds,
    List<StepObservation> harnessSteps,
    List<UnplannedFault> unplannedFaults,
    List<ServerObservation> servers,
    List<ServerObservation> finalServers,
    boolean rateMeasured,
    LoadObservation totalLoad,
    @Nullable String earlyEnd,
    ProcessGraph topology,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean interrupted,
    @Nullable RoundsFailure roundsFailure)
    implements ObservationsBuilder.With {
  public static final Observations NONE =
      new Observations(
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          false,
          LoadObservation.ZERO,
          null,
          new ProcessGraph(Map.of(), Map.of()),
          false,
          null);

  public Observations {
    roles = List.copyOf(roles);
    rounds = List.copyOf(rounds);
    harnessSteps = List.copyOf(harnessSteps);
    unplannedFaults = List.copyOf(unplannedFaults);
    servers = List.copyOf(servers);
    finalServers = List.copyOf(finalServers);
    Objects.requireNonNull(totalLoad, "totalLoad");
    Objects.requireNonNull(topology, "topology");
  }

  /** {@code number} counts from 1. An attempt without rounds has {@link RoundObservation#NONE}. */
  public RoundObservation getRound(int number) {
    return rounds.isEmpty() ? RoundObservation.NONE : rounds.get(number - 1);
  }

  /** {@code samples} has one element for each round. */
  public Observations replaceSamples(List<RoundSamples> samples) {
    if (samples.size() != rounds.size()) {
      throw new IllegalArgumentException(
          "found samples of " + samples.size() + " rounds; expected " + rounds.size());
    }
    return withRounds(
        IntStream.range(0, rounds.size())
            .mapToObj(index -> rounds.get(index).withSamples(samples.get(index)))
            .toList());
  }

  public Observations removeSamples() {
    return replaceSamples(Collections.nCopies(rounds.size(), RoundSamples.NONE));
  }

  /** Returns the later reports that differ from their node's report at set-up. */
  public List<ServerObservation> listChangedServers() {
    return finalServers.stream()
        .filter(
            server -> !servers.contains(server) && servers.stream().noneMatch(server::isUpgradeOf))
        .toList();
  }

  /** Returns whether a step of the fault may have reached the system under test. */
  public boolean hasFaultBegun() {
    return rounds.stream().anyMatch(round -> round.findFirstInjection().isPresent());
  }
}
