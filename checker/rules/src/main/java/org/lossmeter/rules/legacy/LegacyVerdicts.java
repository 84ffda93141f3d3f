package org.lossmeter.rules.legacy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Reasons;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.legacy.StoredResult.Conclusion;
import org.lossmeter.rules.trial.VerdictRules;

/**
 * Combines a recount with the stored conclusions. It judges no evidence.
 *
 * @param keepsVerdicts whether a stored zero loss stands where the recount agrees
 */
record LegacyVerdicts(
    LegacyRecount recount, JsonNode trialDocument, StoredResult stored, boolean keepsVerdicts) {
  TrialResult createResult() {
    TrialRecord trial = recount.tables.trial();
    return VerdictRules.findInvalidity(trial)
        .map(this::createInvalidResult)
        .orElseGet(this::createValidResult)
        .withDiagnosis(
            stored.findConclusion().map(Conclusion::causes).orElse(List.of()),
            stored.getDiagnosis());
  }

  private TrialResult createInvalidResult(Invalidity invalidity) {
    TrialResult result =
        TrialResult.createInvalid(
            invalidity,
            recount.tables.trial(),
            LegacyFindings.listFindings(recount, trialDocument, stored));
    // Format 2 recorded only the sum of its rounds' bounds.
    JsonNode recordedLoss = trialDocument.at("/invalidity/round_loss");
    LossBounds roundLoss =
        new LossBounds(recordedLoss.path("lower").asLong(), recordedLoss.path("upper").asLong())
            .mergeMaximum(result.roundLoss());
    return result.withRoundLoss(roundLoss.equals(LossBounds.ZERO) ? null : roundLoss);
  }

  private TrialResult createValidResult() {
    List<Counts> countsByRound = recount.countByRound();
    List<TrialResult.Round> rounds = new ArrayList<>();
    for (int index = 0; index < countsByRound.size(); index++) {
      rounds.add(createRound(index, countsByRound.get(index)));
    }
    Counts total = countsByRound.stream().reduce(Counts.ZERO, Counts::add);
    Optional<Conclusion> conclusion = stored.findConclusion();
    Reasons reasons = listReasons(conclusion, total);
    LossBounds bounds = widenBounds(recount.computeBounds(total, 0, rounds.size()), conclusion);
    return TrialResult.createValid(
        recount.tables,
        decideVerdict(bounds, reasons),
        reasons,
        total,
        bounds,
        rounds,
        recount.listAnomalies(stored.countDamagedNodes()),
        recount.listLostByRound(),
        recount.countByClient());
  }

  private TrialResult.Round createRound(int index, Counts counts) {
    Optional<Conclusion> conclusion = stored.findRound(index);
    Reasons reasons = listReasons(conclusion, counts);
    if (conclusion.isEmpty() && index >= Math.max(1, recount.trial.getHistory().rounds().size())) {
      reasons.addDetail(
          Reason.UNPLANNED_DATABASE_FAULT, "an unplanned event followed the last round");
    }
    LossBounds bounds = widenBounds(recount.computeBounds(counts, index, index + 1), conclusion);
    LegacyTrial.Read read = recount.rounds.get(index).read();
    return new TrialResult.Round(
        index + 1,
        decideVerdict(bounds, reasons),
        reasons.listReasons(),
        reasons.listDetails(),
        counts,
        bounds,
        conclusion.map(Conclusion::oldPrimary).orElse(null),
        read == null ? null : read.node(),
        Map.of());
  }

  /** Keeps the stored reasons, because they decide whether a round is unresolved. */
  private Reasons listReasons(Optional<Conclusion> conclusion, Counts counts) {
    Reasons reasons = new Reasons();
    conclusion.ifPresent(
        found ->
            IntStream.range(0, found.reasons().size())
                .forEach(
                    index ->
                        reasons.addDetail(
                            found.reasons().get(index), found.reasonDetails().get(index))));
    if (!keepsVerdicts && counts.lost() == 0) {
      reasons.addDetail(
          Reason.LEGACY_FORMAT,
          "this version recounts a recording of format "
              + recount.trial.formatVersion()
              + ", but does not judge its evidence");
    }
    return reasons;
  }

  private static LossBounds widenBounds(LossBounds recounted, Optional<Conclusion> conclusion) {
    long storedUpper = conclusion.map(Conclusion::lossBounds).map(LossBounds::upper).orElse(0L);
    return recounted.mergeMaximum(new LossBounds(0, storedUpper));
  }

  private static Verdict decideVerdict(LossBounds bounds, Reasons reasons) {
    if (bounds.lower() > 0) {
      return Verdict.LOSS;
    }
    return bounds.upper() == 0 && reasons.listReasons().isEmpty()
        ? Verdict.ZERO_LOSS
        : Verdict.INCONCLUSIVE;
  }
}
