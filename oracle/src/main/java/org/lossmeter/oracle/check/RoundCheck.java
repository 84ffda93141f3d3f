package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.tap.ConnectionRecord;

/** Checks each round's counts, loss windows and verdict. Pass it the rounds in order. */
final class RoundCheck {
  private final JsonNode result;
  private final JsonNode settings;
  private final JsonNode downtimes;
  private final WireHistory wire;
  private final ReadCheck reads;
  private final PrimaryLosses losses;
  private final ExpectedClasses expected;
  private final IdentitySet finalRows;
  private final FindingsCheck findings;
  private IdentitySet earlierLoss = new IdentitySet();
  private IdentitySet sentEarlier = new IdentitySet();
  private long previousCutMillis;

  /** {@code downtimes} is the reported write downtime of each round. */
  RoundCheck(
      JsonNode result,
      JsonNode downtimes,
      ReadCheck reads,
      PrimaryLosses losses,
      ExpectedClasses expected,
      IdentitySet finalRows,
      FindingsCheck findings) {
    this.result = result;
    this.downtimes = downtimes;
    this.reads = reads;
    this.losses = losses;
    this.expected = expected;
    this.finalRows = finalRows;
    this.findings = findings;
    settings = result.at("/trial/settings");
    wire = reads.wire();
  }

  /**
   * {@code primaryFault} is when the round's first primary stopped or died, if that was observed.
   */
  CheckReport checkRound(RecordedRound round, Optional<FaultObservation> primaryFault) {
    CheckReport report = CheckReport.forResult(round.result());
    report.figures().put("rounds", 1L);
    report
        .figures()
        .put("rounds_with_fault_missed", report.reasons().contains("fault_missed") ? 1L : 0L);
    report.figures().put("rounds_" + report.verdict(), 1L);
    report
        .figures()
        .put(
            "undumped_intermediate_reads",
            round.intermediateReads().stream().filter(read -> !reads.hasUsableDump(read)).count());
    IdentitySet lost = expected.findClass("lost").intersectWith(round.writes());
    findings.checkLostWrites(round.number(), lost, report);
    if (result.path("rounds").size() > 1) {
      if (round.read() != null) {
        reads.checkPrimary(round.read(), report);
      }
      IdentitySet primaryLoss = collectNewLoss(round, report);
      expected.checkCounts(round.result(), round.writes(), primaryLoss, wire, report);
      if (round.number() < result.at("/trial/observations/rounds").size()) {
        findings.checkFinishedRound(round.number(), lost, primaryLoss, report);
      }
    }
    if (!result.has("omitted_loss_windows")) {
      LossWindowCheck.checkWindows(
          result
              .path("loss_windows")
              .valueStream()
              .filter(window -> window.path("round").asInt(1) == round.number())
              .toList(),
          lost,
          round.getMarkers(RecordedRound.REFERENCE_STEP),
          report);
    }
    checkFault(round, primaryFault, report);
    return report;
  }

  /** Returns the acks, however old, that a primary of {@code round} is the first to lack. */
  private IdentitySet collectNewLoss(RecordedRound round, CheckReport report) {
    RecordedRead read = round.read();
    boolean isLast = round.number() == result.path("rounds").size();
    long cutMillis =
        (read == null || isLast)
            ? Long.MAX_VALUE
            : read.cutMillis() + ConnectionRecord.TIME_RESOLUTION_MILLIS;
    IdentitySet settledLoss =
        read == null
            ? wire.acknowledged.subtractSet(finalRows)
            : wire.acknowledged.intersectWith(reads.findMissingWrites(read));
    IdentitySet newLoss =
        settledLoss
            .unionWith(losses.findLoss(previousCutMillis, cutMillis))
            .subtractSet(earlierLoss);
    earlierLoss = earlierLoss.unionWith(newLoss);
    previousCutMillis = cutMillis;
    report.recordSize("lost_in_later_round", newLoss.intersectWith(sentEarlier));
    if (read != null) {
      sentEarlier = read.beforeCut();
    }
    return newLoss;
  }

  private void checkFault(
      RecordedRound round, Optional<FaultObservation> primaryFault, CheckReport report) {
    String haltingStep = findFirstHaltingStep(round.steps());
    if (primaryFault.isPresent() && RecordedRound.REFERENCE_STEP.equals(haltingStep)) {
      primaryFault
          .get()
          .checkMarkers(round.getMarkers(RecordedRound.REFERENCE_STEP), wire.sent, report);
    }
    long observedMillis =
        FaultStart.findFirstStep(round.steps()).equals(haltingStep)
            ? primaryFault.map(FaultObservation::faultMillis).orElse(0L)
            : 0;
    Optional<FaultStart> fault = FaultStart.locateFault(settings, wire, round, observedMillis);
    if (fault.isEmpty()) {
      report.expectTrue(
          Promise.TRIAL_VERDICT,
          !report.verdict().equals("zero_loss"),
          "zero_loss without load: no write was acknowledged");
      return;
    }
    LoadCheck.checkLoad(settings, wire, fault.get(), report);
    FailoverCheck.checkFailover(settings, wire, fault.get(), round.writes(), report);
    JsonNode downtime = downtimes.path(round.number() - 1);
    if (downtime.isNumber()) {
      RecordedRead read = round.read();
      new DowntimeMeter(
              wire, fault.get().startMillis(), read == null ? Long.MAX_VALUE : read.cutMillis())
          .recordErrors(
              downtime.asLong(),
              result.at("/diagnosis/total_downtime_millis").path(round.number() - 1),
              report);
    }
  }

  /**
   * Returns the name of the first step that ends or stops a process, if it hits the primary at
   * once.
   */
  private @Nullable String findFirstHaltingStep(JsonNode steps) {
    // A real server is stopped during its snapshot.
    Set<String> haltingActions =
        settings.at("/database/type").asText("builtin").equals("builtin")
            ? Set.of("power-cut", "signal")
            : Set.of("power-cut", "signal", "snapshot");
    return steps
        .valueStream()
        .filter(step -> haltingActions.contains(step.path("action").asText()))
        .filter(
            step ->
                !step.path("targets")
                    .valueStream()
                    .allMatch(target -> target.asText().startsWith("replica")))
        .findFirst()
        .filter(step -> !step.path("signal").asText().equals("term"))
        .filter(
            step ->
                step.path("targets")
                    .valueStream()
                    .map(JsonNode::asText)
                    .anyMatch(Set.of("primary", "databases")::contains))
        .map(step -> step.path("name").asText("unnamed"))
        .orElse(null);
  }
}
