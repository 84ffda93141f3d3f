package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** Checks a finished trial against evidence that lossmeter did not produce. */
public final class TrialChecker {
  private static final String REFERENCE_STEP = "fault";

  /** The invalid reasons that follow the seal, so that the outcomes must be recorded. */
  private static final Set<String> READ_FAILURES =
      Set.of("no_primary", "multiple_primaries", "final_read_failed");

  private final TrialFiles files;
  private final Launcher launcher;
  private final WireHistory wire;
  private final JsonNode result;
  private final JsonNode settings;
  private final CheckReport report;

  public TrialChecker(TrialFiles files, Launcher launcher, WireHistory wire) throws IOException {
    this.files = files;
    this.launcher = launcher;
    this.wire = wire;
    result = files.readJson("result.json");
    settings = result.at("/trial/settings");
    report =
        new CheckReport(
            result.required("verdict").asText(),
            result.required("reasons").valueStream().map(JsonNode::asText).toList());
  }

  /**
   * Returns the figures and violations. Call it once.
   *
   * @param clusterSource waits for the cluster to settle; not called for an invalid trial
   * @param primaryFault when the first primary's process stopped or died, if that was observed
   */
  public CheckReport checkTrial(
      Callable<ClusterObservation> clusterSource, Optional<FaultObservation> primaryFault)
      throws Exception {
    boolean isInvalid = report.verdict().equals("invalid");
    if (isInvalid) {
      report.expectTrue(
          Promise.LEDGER_MAJORITY,
          !result.has("counts") && !result.has("loss_bounds"),
          "invalid trial has counts");
      if (!READ_FAILURES.containsAll(report.reasons())) {
        return report;
      }
    }
    ClusterObservation cluster = isInvalid ? null : clusterSource.call();
    RecordedOutcomes outcomes = new RecordedOutcomes(files);
    ClassificationCheck classification =
        new ClassificationCheck(files, result, wire, outcomes, report);
    classification.checkOutcomes();
    if (cluster == null) {
      return report;
    }
    recordFigures(outcomes);
    FailoverCheck.checkPrimaries(cluster, wire, report);
    checkFault(primaryFault);
    IdentitySet stored = cluster.stored();
    if (stored != null) {
      IdentitySet lost = classification.checkClasses(launcher, stored);
      LossWindowCheck.checkWindows(result, lost, files.readMarkers(REFERENCE_STEP), report);
      if (settings.at("/database/calibration_loss").asDouble() > 0) {
        CalibrationCheck.checkPlantedWrites(files, wire, outcomes, lost, report);
      }
    }
    return report;
  }

  private void recordFigures(RecordedOutcomes outcomes) {
    long lower = result.requiredAt("/loss_bounds/lower").asLong();
    long upper = result.requiredAt("/loss_bounds/upper").asLong();
    report.figures().put("lower_bound", lower);
    report.figures().put("upper_bound", upper);
    report.figures().put("equal_bounds", lower == upper ? 1L : 0L);
    report.figures().put("zero_loss_checked", report.verdict().equals("zero_loss") ? 1L : 0L);
    report
        .figures()
        .put("ledger_stall_millis", result.at("/trial/load/ledger_stall_millis").asLong());
    report.recordSize("sent", wire.sent);
    report.recordSize("acknowledged", wire.acknowledged);
    report.recordSize("unanswered", outcomes.getOutcome("unanswered"));
    if (lower == upper) {
      report.recordSize("unanswered_with_equal_bounds", outcomes.getOutcome("unanswered"));
    }
    CoverageMeter.recordFigures(wire, outcomes.getOutcome("uncovered"), report);
  }

  private void checkFault(Optional<FaultObservation> primaryFault) throws IOException {
    String firstStep = FaultStart.findFirstStep(settings);
    String haltingStep = findFirstHaltingStep();
    if (primaryFault.isPresent() && REFERENCE_STEP.equals(haltingStep)) {
      primaryFault.get().checkMarkers(files.readMarkers(REFERENCE_STEP), wire.sent, report);
    }
    long observedMillis =
        firstStep.equals(haltingStep)
            ? primaryFault.map(FaultObservation::faultMillis).orElse(0L)
            : 0;
    Optional<FaultStart> fault =
        FaultStart.locateFault(settings, wire, files.readMarkers(firstStep), observedMillis);
    report.expectTrue(
        Promise.TRIAL_VERDICT,
        fault.isPresent() || !report.verdict().equals("zero_loss"),
        "zero_loss without load: no write was acknowledged");
    if (fault.isPresent()) {
      LoadCheck.checkLoad(settings, wire, fault.get(), report);
      FailoverCheck.checkFailover(settings, wire, fault.get(), report);
    }
  }

  /** Returns the name of the first step that stops or kills the first primary at once. */
  private @Nullable String findFirstHaltingStep() {
    return settings
        .at("/fault/steps")
        .valueStream()
        .filter(
            step ->
                step.path("action").asText().equals("power-cut")
                    || Set.of("kill", "stop").contains(step.path("signal").asText()))
        .filter(
            step ->
                step.path("targets")
                    .valueStream()
                    .map(JsonNode::asText)
                    .anyMatch(Set.of("primary", "databases")::contains))
        .map(step -> step.path("name").asText("unnamed"))
        .findFirst()
        .orElse(null);
  }
}
