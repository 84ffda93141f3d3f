package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Compares a campaign that lost writes with what the oracle saw of each of its attempts. */
public final class CampaignCheck {
  private static final int LOSS_EXIT_CODE = 3;

  /**
   * The oracle's evidence on one attempt.
   *
   * @param readMillis lossmeter is known to have read each primary that was promoted before then
   */
  public record Attempt(
      TrialFiles files, WireHistory wire, List<WritablePeriod> periods, long readMillis) {}

  private final CheckReport report;
  private final Launcher launcher;
  private long trueLossCount;
  private long readLossCount;
  private long losingRoundCount;
  private long promotionCount;
  private final CampaignSums sums = new CampaignSums();

  private CampaignCheck(CheckReport report, Launcher launcher) {
    this.report = report;
    this.launcher = launcher;
  }

  /** Each round of {@code attempts} must have one promotion. */
  public static CheckReport checkCampaign(
      TrialFiles output, int exitCode, List<Attempt> attempts, Launcher launcher)
      throws IOException, InterruptedException {
    JsonNode campaign = output.readJson("campaign.json");
    CampaignCheck check =
        new CampaignCheck(
            new CheckReport(campaign.required("verdict").asText(), List.of()), launcher);
    for (Attempt attempt : attempts) {
      check.checkAttempt(attempt);
    }
    check.checkTotals(campaign, exitCode);
    return check.report;
  }

  private void checkAttempt(Attempt attempt) throws IOException, InterruptedException {
    TrialFiles files = attempt.files();
    JsonNode result = files.readJson("result.json");
    CheckReport part = CheckReport.forResult(result);
    boolean valid = !part.verdict().equals("invalid");
    PrimaryLosses losses = new PrimaryLosses(attempt.periods(), attempt.wire());
    long readMillis = valid ? Long.MAX_VALUE : attempt.readMillis();
    IdentitySet trueLoss = losses.findLoss(0, Long.MAX_VALUE);
    IdentitySet readLoss = losses.findLoss(0, readMillis);
    checkBounds(
        result.path(valid ? "loss_bounds" : "round_loss"),
        readLoss.countIdentities(),
        trueLoss.countIdentities(),
        part);
    ListedClass listing = ListedClass.readClass(launcher, files, "lost", valid);
    part.expectEmpty(
        Promise.CLASSIFICATION,
        listing.members().subtractSet(trueLoss),
        "unexpected in class lost");
    part.expectEmpty(Promise.CLASSIFICATION, listing.listedTwice(), "listed twice in class lost");
    part.expectTrue(
        Promise.LEDGER_MAJORITY, valid == result.has("counts"), "invalid trial has counts");
    if (valid) {
      new ClassificationCheck(attempt.wire(), new RecordedOutcomes(files), part)
          .checkOutcomes(/* retries= */ false);
    } else if (result.has("kept_rounds")) {
      checkKeptRounds(attempt, result, trueLoss, part);
    }
    sums.addAttempt(result);
    promotionCount += attempt.periods().stream().filter(WritablePeriod::promoted).count();
    ReprocessingCheck.checkRecording(
        files, launcher, files.directory().resolve("reprocessed"), part);
    trueLossCount += trueLoss.countIdentities();
    readLossCount += readLoss.countIdentities();
    losingRoundCount += losses.countLosingPrimaries(readMillis);
    part.figures().put("attempts_" + part.verdict(), 1L);
    part.recordSize("sent", attempt.wire().sent);
    part.recordSize("true_loss", trueLoss);
    report.addReport(files.directory().getFileName() + ": ", part);
  }

  /** The counts can be compared with the recording only if that has no further round. */
  private void checkKeptRounds(
      Attempt attempt, JsonNode result, IdentitySet trueLoss, CheckReport part) throws IOException {
    RecordedOutcomes outcomes = new RecordedOutcomes(attempt.files());
    new ClassificationCheck(attempt.wire(), outcomes, part).checkOutcomesUntilLastRead();
    JsonNode rounds = result.required("kept_rounds");
    if (rounds.size() == result.required("round_findings").size()) {
      IdentitySet acks = outcomes.getOutcome("acknowledged");
      Map.of(
              "issued",
              outcomes.issued,
              "lost",
              acks.intersectWith(trueLoss),
              "acknowledged_present",
              acks.subtractSet(trueLoss))
          .forEach(
              (name, expected) ->
                  part.expectTrue(
                      Promise.CONTINUATION,
                      sumCounts(rounds, name) == expected.countIdentities(),
                      "the kept rounds have %s=%d, expected %d"
                          .formatted(name, sumCounts(rounds, name), expected.countIdentities())));
    }
    part.figures().put("kept_rounds", (long) rounds.size());
  }

  private static long sumCounts(JsonNode rounds, String name) {
    return rounds
        .valueStream()
        .mapToLong(round -> round.required("counts").required(name).asLong())
        .sum();
  }

  private void checkCounting(JsonNode totals) {
    long issuedCount = totals.at("/counts/issued").asLong();
    sums.checkTotals(totals, report);
    long failoverCount = totals.required("failovers").asLong();
    report.expectTrue(
        Promise.CONTINUATION,
        failoverCount <= promotionCount,
        "the campaign counts "
            + failoverCount
            + " failovers for "
            + promotionCount
            + " promotions");
    report.figures().put("campaign_failovers", failoverCount);
    report.figures().put("campaign_promotions", promotionCount);
    report.figures().put("campaign_writes", issuedCount);
  }

  private void checkTotals(JsonNode campaign, int exitCode) {
    JsonNode totals = campaign.required("totals");
    checkCounting(totals);
    checkBounds(totals.path("loss_bounds"), readLossCount, trueLossCount, report);
    long countedRounds =
        totals.required("failovers_with_loss").asLong()
            + totals.path("unresolved_rounds").asLong()
            + totals.path("uncovered_rounds").asLong();
    report.expectTrue(
        Promise.FINDINGS,
        losingRoundCount > 0 && countedRounds >= losingRoundCount,
        losingRoundCount + " rounds lost writes, and " + countedRounds + " count as losses");
    String answer = campaign.requiredAt("/profiles/0/answer").asText();
    report.expectTrue(
        Promise.FINDINGS,
        exitCode == LOSS_EXIT_CODE && report.verdict().equals("loss") && answer.equals("no"),
        "verdict " + report.verdict() + ", answer " + answer + " and exit code " + exitCode);
    report.figures().put("campaign_rounds_with_loss", losingRoundCount);
  }

  /** A harness failure may prevent the read of the last round, whose loss is then unknown. */
  private static void checkBounds(
      JsonNode bounds, long readCount, long trueCount, CheckReport report) {
    report.expectTrue(
        Promise.FINDINGS,
        bounds.path("lower").asLong() <= trueCount && readCount <= bounds.path("upper").asLong(),
        "bounds %s for a true loss of %d, of which %d in rounds that were read"
            .formatted(bounds, trueCount, readCount));
  }
}
