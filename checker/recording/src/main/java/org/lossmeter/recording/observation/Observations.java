package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.recording.history.LoadSample;
import org.lossmeter.recording.history.ProbeSample;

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
 * @param earlyEnd why fewer than {@code fault.count} rounds ran, or null; only its migration from
 *     format 2 reads it
 * @param topology null in format 2, for which {@link Format2Facts} derives it
 * @param interrupted whether the coordinator's request to stop ended the load early
 * @param roundsFailure null unless a failed operation ended the rounds
 * @param loadSamples each worker's samples, in the order of their times. Like {@code probeSamples},
 *     a stored recording holds them in a table of their own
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
    @Nullable ProcessGraph topology,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean interrupted,
    @Nullable RoundsFailure roundsFailure,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<LoadSample> loadSamples,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<ProbeSample> probeSamples)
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
          null);

  public Observations {
    roles = List.copyOf(roles);
    rounds = List.copyOf(rounds);
    harnessSteps = List.copyOf(harnessSteps);
    unplannedFaults = List.copyOf(unplannedFaults);
    servers = List.copyOf(servers);
    finalServers = List.copyOf(finalServers);
    Objects.requireNonNull(totalLoad, "totalLoad");
    loadSamples = List.copyOf(loadSamples);
    probeSamples = List.copyOf(probeSamples);
  }

  /** Creates observations without samples. */
  public Observations(
      List<RoleObservation> roles,
      List<RoundObservation> rounds,
      List<StepObservation> harnessSteps,
      List<UnplannedFault> unplannedFaults,
      List<ServerObservation> servers,
      List<ServerObservation> finalServers,
      boolean rateMeasured,
      LoadObservation totalLoad,
      @Nullable String earlyEnd,
      @Nullable ProcessGraph topology,
      boolean interrupted,
      @Nullable RoundsFailure roundsFailure) {
    this(
        roles,
        rounds,
        harnessSteps,
        unplannedFaults,
        servers,
        finalServers,
        rateMeasured,
        totalLoad,
        earlyEnd,
        topology,
        interrupted,
        roundsFailure,
        List.of(),
        List.of());
  }

  /** Creates observations as format 2 recorded them. */
  public Observations(
      List<RoleObservation> roles,
      List<RoundObservation> rounds,
      List<StepObservation> harnessSteps,
      List<UnplannedFault> unplannedFaults,
      List<ServerObservation> servers,
      List<ServerObservation> finalServers,
      boolean rateMeasured,
      LoadObservation totalLoad,
      @Nullable String earlyEnd) {
    this(
        roles,
        rounds,
        harnessSteps,
        unplannedFaults,
        servers,
        finalServers,
        rateMeasured,
        totalLoad,
        earlyEnd,
        null,
        false,
        null);
  }

  /** {@code number} counts from 1. An attempt without rounds has {@link RoundObservation#NONE}. */
  public RoundObservation getRound(int number) {
    return rounds.isEmpty() ? RoundObservation.NONE : rounds.get(number - 1);
  }

  /** Returns the later reports that differ from their node's report at set-up. */
  public List<ServerObservation> listChangedServers() {
    return finalServers.stream().filter(server -> !servers.contains(server)).toList();
  }

  /** Returns whether a step of the fault may have reached the system under test. */
  public boolean hasFaultBegun() {
    return rounds.stream().anyMatch(round -> round.findFirstInjection().isPresent());
  }
}
