package org.lossmeter.controller.round;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.Json;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.load.CommittedWrites;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.Reconciler;
import org.lossmeter.rules.trial.VerifiedRound;
import org.lossmeter.settings.TrialSettings;

/**
 * Builds the recording of an attempt that is not sealed yet. It has the evidence of the final
 * recording up to the last read under load, so the rules draw the same conclusions from it.
 */
record RunningRecording(TrialContext context, LedgerEvidence evidence) {
  /** {@code verifiedRounds} omits those that are marked already. */
  record Findings(List<RoundFindings> rounds, List<VerifiedRound> verifiedRounds) {}

  /** Applies the rules to {@code rounds}, which have at least one read, and to {@code events}. */
  CompletableFuture<Findings> computeFindings(
      List<RoundReport> rounds, List<StepObservation> harnessSteps, List<Event> events) {
    TrialRecord trial = createRecord(rounds, harnessSteps);
    List<RoundRead> reads = rounds.stream().flatMap(round -> round.reads().stream()).toList();
    return evidence.computeFromReads(
        reads,
        (writes, rows) -> {
          Recording recording = createRecording(trial, events, reads, rows, writes);
          List<RoundFindings> findings = Reconciler.listRoundFindings(recording);
          return new Findings(findings, VerifiedRound.listNewRounds(recording, findings));
        });
  }

  /** A write after the last cut may have no outcome yet, so it and its row are omitted. */
  private Recording createRecording(
      TrialRecord trial,
      List<Event> events,
      List<RoundRead> reads,
      List<ReadRows> rows,
      CommittedWrites writes) {
    IdentitySet cut = evidence.findCut(writes, reads.get(reads.size() - 1));
    Map<String, ReadRows> rowsByRead = new HashMap<>();
    for (int index = 0; index < reads.size(); index++) {
      rowsByRead.put(reads.get(index).getName(), rows.get(index).selectRows(cut));
    }
    return new Recording(
            trial,
            events,
            writes.selectOutcomes(cut),
            writes.buildMarkers(),
            RowScan.empty(),
            RowScan.empty())
        .withReads(rowsByRead);
  }

  private TrialRecord createRecord(List<RoundReport> rounds, List<StepObservation> harnessSteps) {
    TrialSettings settings = context.plan().settings();
    Observations observations =
        new Observations(
            context.monitor().listObservations(),
            rounds.stream().map(RoundReport::observation).toList(),
            harnessSteps,
            Stream.concat(
                    rounds.stream().flatMap(round -> round.unplannedFaults().stream()),
                    context.processWatch().listFaults().stream())
                .toList(),
            List.of(),
            List.of(),
            false,
            LoadObservation.ZERO,
            null,
            settings.createProcessGraph(),
            false,
            null);
    return new TrialRecord(
        TrialRecord.FORMAT_VERSION,
        "",
        context.plan().attemptId(),
        Map.of(),
        settings.fault().type(),
        settings.seed(),
        Json.getMapper().valueToTree(settings),
        context.describePlacement(),
        /* invalidity= */ null,
        /* seal= */ null,
        null,
        null,
        null,
        /* logReadable= */ false,
        null,
        observations);
  }
}
