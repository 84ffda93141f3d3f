package org.lossmeter.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Json;
import org.lossmeter.recording.FailoverEvidence;
import org.lossmeter.recording.FaultEvidence;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LoadEvidence;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.StepEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.rules.history.SyntheticHistory;
import org.lossmeter.rules.history.UncommittedHistory;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.TrialSettings;

/** Kinds of synthetic attempt. Client {@code n} has the rate of Zipf rank {@code n}. */
enum SyntheticAttempt {
  CLEAN,
  /** Each client loses a run of writes around the fault. */
  LOSS,
  /** Each client loses 20 isolated writes. */
  SCATTERED_LOSS,
  UNPLANNED_LOSS,
  UNCOVERED,
  /** One acknowledged write is in the log but not in the state. */
  LOG_ONLY,
  RECOVERY,
  /** Slots were dropped, but not around the fault. */
  SHORTFALL,

  DEGRADED_BEFORE_FAULT,
  SETUP_FAILED,
  INTERRUPTED,
  AGENT_LOST,
  /** Its first round lost 7 writes, and then a machine failed. */
  AGENT_LOST_AFTER_LOSS,
  /** A machine failed after the first two of its rounds, which are clean. */
  AGENT_LOST_AFTER_TWO_ROUNDS,
  /** Its message, but none of its typed facts, blames the harness. */
  TIMED_OUT,
  FINAL_READ_FAILED,
  ANOMALY,
  LEDGER_MAJORITY_LOST,
  NO_PRIMARY,
  MULTIPLE_PRIMARIES;

  String getNewPrimary() {
    return this == RECOVERY ? "database-1" : "database-3";
  }

  Recording createRecording(
      String attemptId,
      String buildVersion,
      TrialSettings settings,
      Map<String, String> labels,
      ServerObservation server) {
    Outcomes outcomes = new Outcomes();
    IdentitySet absent = new IdentitySet();
    List<Marker> markers = new ArrayList<>();
    Random random = new Random(settings.seed());
    for (int clientId = 1; clientId <= settings.load().clients(); clientId++) {
      long rate = 9_000 / clientId;
      long before = 30 * rate;
      markers.add(new Marker(clientId, Marker.REFERENCE_STEP, before, before + rate / 100));
      markers.add(new Marker(clientId, Marker.WINDOW_STEP, 25 * rate, 25 * rate));
      outcomes.add(clientId, 1, 31 * rate, Outcome.ACKNOWLEDGED, "database-1");
      outcomes.add(clientId, 31 * rate + 1, 60 * rate, Outcome.ACKNOWLEDGED, getNewPrimary());
      if (this == LOSS || this == UNPLANNED_LOSS) {
        absent.add(clientId, before - rate + 2, before + 1);
      } else if (this == SCATTERED_LOSS) {
        for (long sequence : random.longs(1, 60 * rate).distinct().limit(20).toArray()) {
          absent.add(clientId, sequence, sequence);
        }
      }
    }
    if (this == ANOMALY) {
      outcomes.add(1, 600_000, 600_000, Outcome.REJECTED, "database-1");
    }
    RowScan log = RowScan.of(outcomes.getIssued().subtract(absent));
    if (this == LOG_ONLY) {
      absent.add(1, 5, 5);
    }
    RowScan state = RowScan.of(outcomes.getIssued().subtract(absent));
    outcomes.add(
        1, 540_001, 540_007, this == UNCOVERED ? Outcome.UNCOVERED : Outcome.UNANSWERED, "");
    TrialRecord trial = createTrialRecord(attemptId, buildVersion, settings, labels);
    if (this == AGENT_LOST_AFTER_LOSS) {
      SegmentList segments = new SegmentList();
      segments.addSegment(new SyntheticHistory(settings).closeRound(7));
      return UncommittedHistory.createRecording(trial.withSeal(null), List.of(), segments);
    }
    if (settings.fault().count() > 1
        && (trial.invalidity() == null || this == AGENT_LOST_AFTER_TWO_ROUNDS)
        && this != DEGRADED_BEFORE_FAULT) {
      return new SyntheticRounds(this, settings).createRecording(trial, server);
    }
    return new Recording(
        trial.invalidity() != null
            ? trial
            : trial.withObservations(SyntheticObservations.createObservations(this, server)),
        List.of(
            SyntheticRounds.createEvent(EventKinds.ACKS_STARTED, "database-1", 0),
            SyntheticRounds.createEvent(
                EventKinds.STEADY_LATENCY,
                "",
                30_000,
                "p50_micros",
                "19400",
                "p99_micros",
                "31000"),
            SyntheticRounds.createEvent(EventKinds.ACKS_STOPPED, "database-1", 30_000),
            SyntheticRounds.createEvent(EventKinds.ACKS_STARTED, getNewPrimary(), 34_050)),
        outcomes,
        markers,
        state,
        log);
  }

  private Invalidity createInvalidity() {
    Invalidity failure =
        new Invalidity(Reason.HARNESS_FAILED, "the attempt was interrupted by a signal");
    return switch (this) {
      case LEDGER_MAJORITY_LOST, NO_PRIMARY, MULTIPLE_PRIMARIES, FINAL_READ_FAILED ->
          new Invalidity(Reason.valueOf(name()), "synthetic failure");
      case SETUP_FAILED -> failure.markBeforeFault();
      case INTERRUPTED, AGENT_LOST -> failure.withCause(Invalidity.Cause.valueOf(name()));
      case AGENT_LOST_AFTER_LOSS -> failure.withCause(Invalidity.Cause.AGENT_LOST);
      case AGENT_LOST_AFTER_TWO_ROUNDS ->
          InvalidityRules.describeLostAgents("a machine failed").withFirstDisturbedRound(3);
      case TIMED_OUT -> failure;
      default -> null;
    };
  }

  TrialRecord createTrialRecord(
      String attemptId, String buildVersion, TrialSettings settings, Map<String, String> labels) {
    FaultEvidence fault =
        new FaultEvidence(
            true,
            List.of(new StepEvidence("fault", "signal", List.of("database-1"), true, "")),
            List.of(),
            List.of());
    return new TrialRecord(
        TrialRecord.FORMAT_VERSION,
        buildVersion,
        attemptId,
        labels,
        settings.fault().type(),
        settings.seed(),
        Json.getMapper().valueToTree(settings),
        Map.of(),
        createInvalidity(),
        new SealEvidence(1, List.of(), 2_000, 35),
        fault,
        new FailoverEvidence("database-1", 1, "database-3", 2, true),
        new LoadEvidence(9, 100, 100, 0, 0),
        true,
        null,
        /* roundLogsComplete= */ false,
        null);
  }
}
