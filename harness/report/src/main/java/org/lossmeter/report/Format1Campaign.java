package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Counts;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.SampleRules;

/** Migrates a {@code campaign.json} of format 1, whose entries lack an attempt's evidence. */
final class Format1Campaign {
  static final int FORMAT_VERSION = 1;

  private Format1Campaign() {}

  /**
   * Returns the result that the current rules give for the campaign. An entry that disagrees with
   * its recording is kept as published, so that verification reports it.
   */
  static CampaignResult migrateCampaign(Path campaignDirectory, JsonNode document)
      throws IOException {
    CampaignResult published = parsePublished(document);
    List<TrialSummary> trials = new ArrayList<>();
    for (TrialSummary trial : published.trials()) {
      List<AttemptSummary> attempts = new ArrayList<>();
      for (AttemptSummary entry : trial.attempts()) {
        AttemptSummary current =
            AttemptReader.readSummary(
                campaignDirectory, campaignDirectory.resolve(entry.directory()));
        attempts.add(matchesRecording(entry, current) ? current : entry);
      }
      trials.add(trial.withAttempts(attempts));
    }
    return CampaignResult.of(published.campaigns(), published.settings(), trials);
  }

  /** Returns whether the published verdict, rows and totals agree with the published attempts. */
  static boolean isConsistent(JsonNode document) {
    CampaignResult published = parsePublished(document);
    // Format 1 summed only conclusive attempts.
    CampaignResult expected =
        CampaignResult.of(
            published.campaigns(),
            published.settings(),
            published.trials().stream().map(Format1Campaign::retainConclusive).toList());
    return (published.verdict() == Verdict.LOSS) == (expected.verdict() == Verdict.LOSS)
        && (published.verdict() == Verdict.ZERO_LOSS) == published.findings().isEmpty()
        && listSums(published).equals(listSums(expected));
  }

  private static CampaignResult parsePublished(JsonNode document) {
    ObjectNode completed = document.deepCopy();
    completed.put("target_bound", Answer.DEFAULT_TARGET);

    for (JsonNode trial : completed.path("trials")) {
      setProperty(trial, "campaign_id", document.requiredAt("/campaigns/0/campaign_id"));
      trial
          .path("attempts")
          .forEach(attempt -> setProperty(attempt, "evidence", createEvidence(attempt)));
    }
    return Json.getMapper().convertValue(completed, CampaignResult.class);
  }

  /** Format 1 has one round, whose verdict and reasons are the attempt's. */
  private static JsonNode createEvidence(JsonNode attempt) {
    ObjectNode round = Json.getMapper().createObjectNode();
    round.set("verdict", attempt.required("verdict"));
    round.set("reasons", attempt.required("reasons"));
    round.set("loss_bounds", attempt.get("loss_bounds"));
    RoundTally rounds =
        SampleRules.tallyRounds(
            1,
            List.of(Json.getMapper().convertValue(round, TrialResult.Round.class)),
            SampleRules::classifyRound);
    ObjectNode evidence = Json.getMapper().valueToTree(AttemptEvidence.NONE);
    return evidence.set("rounds", Json.getMapper().valueToTree(rounds));
  }

  private static void setProperty(JsonNode parent, String name, JsonNode value) {
    if (parent instanceof ObjectNode object) {
      object.set(name, value);
    }
  }

  private static boolean matchesRecording(AttemptSummary entry, AttemptSummary current) {
    Counts counts = current.counts();
    return Objects.equals(entry.recordingDigest(), current.recordingDigest())
        && (entry.verdict() == Verdict.LOSS) == (current.verdict() == Verdict.LOSS)
        && Objects.equals(entry.calibration(), current.calibration())
        && Objects.equals(
            entry.counts(),
            counts == null ? null : Format1Migration.computePublishedCounts(counts));
  }

  private static TrialSummary retainConclusive(TrialSummary trial) {
    return trial.withAttempts(
        trial.attempts().stream().filter(attempt -> attempt.verdict().isConclusive()).toList());
  }

  private static Set<Sum> listSums(CampaignResult result) {
    Set<Sum> sums = new HashSet<>(Set.of(new Sum(List.of(), result.totals())));
    for (CampaignRow row : result.rows()) {
      sums.add(
          new Sum(
              List.of(row.profile(), Phrases.describeFault(row), row.settingsDigest()),
              row.totals()));
    }
    return sums;
  }

  private record Sum(
      List<String> rowKey, int failovers, int failoversWithLoss, @Nullable Counts counts) {
    Sum(List<String> rowKey, CampaignTotals totals) {
      this(rowKey, totals.failovers(), totals.failoversWithLoss(), totals.counts());
    }
  }
}
