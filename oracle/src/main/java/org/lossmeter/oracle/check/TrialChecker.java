package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.lossmeter.oracle.OracleJson;

/** Checks a finished trial against evidence that lossmeter did not produce. */
public final class TrialChecker {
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
    report = CheckReport.forResult(result);
  }

  /**
   * Returns the figures and violations. Call it once.
   *
   * @param clusterSource waits for the cluster to settle; not called for an invalid trial
   * @param primaryFault when the first primary's process stopped or died, if that was observed
   * @param findings the versions that the trial published while it ran
   */
  public CheckReport checkTrial(
      Callable<ClusterObservation> clusterSource,
      Optional<FaultObservation> primaryFault,
      List<JsonNode> findings)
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
    ClassificationCheck classification = new ClassificationCheck(wire, outcomes, report);
    classification.checkOutcomes(settings.at("/load/retries").asInt() > 0);
    if (cluster == null) {
      return report;
    }
    recordFigures(outcomes);
    FailoverCheck.checkPrimaries(cluster, report);
    IdentitySet stored = cluster.stored();
    if (stored == null) {
      return report;
    }
    List<RecordedRound> rounds = new RoundReader(files, result, outcomes.issued, wire).listRounds();
    ReadCheck reads = new ReadCheck(cluster.periods(), wire);
    ExpectedClasses expected =
        applyReads(classification.checkFinalRead(files, stored), rounds, reads);
    classification.checkListings(launcher, files, expected, rounds);
    PrimaryLosses losses = new PrimaryLosses(cluster.periods(), wire);
    expected.checkCounts(result, outcomes.issued, losses.findLoss(0, Long.MAX_VALUE), wire, report);
    checkTotals(expected, stored, cluster, losses);
    RoundCheck roundCheck =
        new RoundCheck(
            result, readDowntimes(), reads, losses, expected, stored, new FindingsCheck(findings));
    for (RecordedRound round : rounds) {
      report.addReport(
          rounds.size() > 1 ? "round " + round.number() + ": " : "",
          roundCheck.checkRound(round, round.number() == 1 ? primaryFault : Optional.empty()));
    }
    return report;
  }

  private static ExpectedClasses applyReads(
      ExpectedClasses finalClasses, List<RecordedRound> rounds, ReadCheck reads) {
    ExpectedClasses classes = finalClasses;
    for (RecordedRound round : rounds) {
      for (RecordedRead read :
          Stream.concat(
                  round.intermediateReads().stream()
                      .filter(intermediate -> !reads.isOfDeposedPrimary(intermediate)),
                  Stream.ofNullable(round.read()))
              .toList()) {
        classes = classes.withRead(read, reads.findMissingWrites(read));
      }
    }
    return classes;
  }

  private void checkTotals(
      ExpectedClasses expected,
      IdentitySet stored,
      ClusterObservation cluster,
      PrimaryLosses losses)
      throws IOException {
    FailoverCheck.checkIntermediatePrimaries(cluster.periods(), losses, expected.present(), report);
    if (settings.at("/database/calibration_loss").asDouble() > 0) {
      CalibrationCheck.checkPlantedWrites(
          files, wire, expected.outcomes(), expected.findClass("lost"), report);
    }
    if (settings.at("/load/accounts").asInt() > 0) {
      BalanceCheck.checkBalances(files, result, cluster.primaries(), stored, report);
    }
    if (settings.at("/load/retries").asInt() > 0) {
      report.recordSize(
          "retried_and_lost", wire.sentTwice.intersectWith(expected.findClass("lost")));
    }
    report.recordSize("stored", stored);
    report.recordSize("log_only", expected.logOnly());
    report.recordSize("true_loss", wire.acknowledged.subtractSet(expected.present()));
    IdentitySet reappeared = expected.findClass("lost").intersectWith(stored);
    report.recordSize("reappeared", reappeared);
    long reportedCount = countAnomalies(result, "reappeared");
    report.expectTrue(
        Promise.ROUNDS,
        reportedCount >= reappeared.countIdentities(),
        reappeared.countIdentities()
            + " lost writes reappeared, but the result lists "
            + reportedCount);
  }

  static long countAnomalies(JsonNode result, String kind) {
    return result
        .path("anomalies")
        .valueStream()
        .filter(anomaly -> anomaly.path("kind").asText().equals(kind))
        .mapToLong(anomaly -> anomaly.required("count").asLong())
        .sum();
  }

  private JsonNode readDowntimes() throws IOException {
    return files.hasFile("metrics.json")
        ? files.readJson("metrics.json").path("write_downtime_millis")
        : OracleJson.MAPPER.missingNode();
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
}
