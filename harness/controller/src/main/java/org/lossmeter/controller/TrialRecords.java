package org.lossmeter.controller;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Json;
import org.lossmeter.controller.round.RoundReport;
import org.lossmeter.controller.round.RoundSequence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.TrialRecordBuilder;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.TrialSettings;

/**
 * Creates the {@code trial.json} of a segment or of the recording.
 *
 * @param servers what the nodes reported at set-up
 */
public record TrialRecords(TrialContext context, List<ServerObservation> servers) {
  /** {@code end} is null while the rounds continue. */
  public Observations createObservations(
      List<RoleObservation> roles,
      List<RoundReport> rounds,
      List<StepObservation> harnessSteps,
      LoadObservation totalLoad,
      RoundSequence.@Nullable End end) {
    TrialSettings settings = context.plan().settings();
    return Observations.NONE
        .with()
        .roles(roles)
        .rounds(rounds.stream().map(RoundReport::observation).toList())
        .harnessSteps(harnessSteps)
        .unplannedFaults(
            Stream.concat(
                    rounds.stream().flatMap(round -> round.unplannedFaults().stream()),
                    context.processMonitor().listFaults().stream())
                .toList())
        .servers(servers)
        .finalServers(context.serverChanges().mergeChanges(List.of()))
        .rateMeasured(settings.load().autoRate())
        .totalLoad(totalLoad)
        .earlyEnd(end == null ? null : end.earlyEnd())
        .topology(settings.createProcessGraph())
        .interrupted(end != null && end.interrupted())
        .roundsFailure(end == null ? null : end.failure())
        .build();
  }

  /**
   * Returns a record with the measured rate, but without the seal and the results of the final
   * read.
   */
  public TrialRecord createRecord(TrialSettings planned, Observations observations) {
    Long measuredRate = context.workers().getMeasuredRate();
    TrialSettings settings = measuredRate == null ? planned : planned.withRate(measuredRate);
    return TrialRecordBuilder.builder()
        .formatVersion(TrialRecord.FORMAT_VERSION)
        .buildVersion(BuildInfo.getVersion())
        .attemptId(context.plan().attemptId())
        .labels(context.plan().labels())
        .fault(settings.fault().type())
        .seed(settings.seed())
        .settings(Json.getMapper().valueToTree(settings))
        .placement(context.describePlacement())
        .observations(observations)
        .build();
  }
}
