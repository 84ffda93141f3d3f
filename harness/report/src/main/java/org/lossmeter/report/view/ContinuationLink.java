package org.lossmeter.report.view;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.common.Numbers;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.FinishedPart;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AttemptChain;

/** An attempt that the harness ended early, and one that took over its remaining rounds. */
public record ContinuationLink(AttemptSummary earlier, AttemptSummary later) {
  /** Omits a continuation whose earlier attempt {@code trials} lacks. */
  public static List<ContinuationLink> listLinks(List<TrialSummary> trials) {
    List<ContinuationLink> links = new ArrayList<>();
    for (TrialSummary trial : trials) {
      for (AttemptChain chain : AttemptChain.listChains(trial.attempts())) {
        AttemptSummary earlier = null;
        for (AttemptSummary attempt : chain.attempts()) {
          if (earlier != null && attempt.evidence().continuation() != null) {
            links.add(new ContinuationLink(earlier, attempt));
          }
          if (attempt.evidence().finishedPart() != null) {
            earlier = attempt;
          }
        }
      }
    }
    return links;
  }

  /** Returns a row for each linked attempt, whose first column is its directory. */
  static Table tabulateAttempts(List<ContinuationLink> links) {
    return new Table.Builder<>(
            links.stream().flatMap(link -> Stream.of(link.earlier, link.later)).distinct().toList())
        .addText("Directory", AttemptSummary::directory)
        .addText("Verdict", AttemptSummary::formatVerdict)
        .addNumbers("Finished rounds", ContinuationLink::formatFinishedRounds)
        .addText(
            "Continues",
            attempt ->
                links.stream()
                    .filter(link -> link.later.directory().equals(attempt.directory()))
                    .map(link -> link.earlier.directory())
                    .findFirst()
                    .orElse(Table.NO_VALUE))
        .build();
  }

  private static String formatFinishedRounds(AttemptSummary attempt) {
    FinishedPart finished = attempt.evidence().finishedPart();
    int conclusiveCount = attempt.evidence().rounds().conclusive();
    return Numbers.formatCount(
        finished == null
            ? conclusiveCount + attempt.evidence().rounds().inconclusive()
            : finished.roundCount());
  }
}
