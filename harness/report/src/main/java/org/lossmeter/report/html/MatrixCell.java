package org.lossmeter.report.html;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.rules.campaign.CampaignRules;

/**
 * One row of a campaign's result, as a cell of the matrix.
 *
 * @param anchor the cell's ID, to which its attempts link back
 * @param entries the worst first
 */
public record MatrixCell(
    ProfileView profile, CampaignRow row, String anchor, List<AttemptEntry> entries) {
  /** Returns the cells by their worst attempt, those that stand against zero loss first. */
  static List<MatrixCell> listCells(List<ProfileView> views) {
    List<MatrixCell> cells = new ArrayList<>();
    for (ProfileView view : views) {
      for (CampaignRow row : view.getProfile().rows()) {
        List<AttemptEntry> entries =
            view.listTrials(row).stream()
                .flatMap(
                    trial ->
                        trial.attempts().stream().map(attempt -> new AttemptEntry(trial, attempt)))
                .sorted(AttemptEntry.WORST_FIRST)
                .toList();
        cells.add(new MatrixCell(view, row, "cell-" + cells.size(), entries));
      }
    }
    cells.sort(
        Comparator.comparing(
            cell -> cell.findWorst().orElse(null),
            Comparator.nullsLast(
                Comparator.comparing(
                        (AttemptEntry entry) -> CampaignRules.decideTrialVerdict(entry.trial()))
                    .thenComparing(AttemptEntry.WORST_FIRST))));
    return cells;
  }

  Optional<AttemptEntry> findWorst() {
    return entries.stream().findFirst();
  }

  /** Returns the URL of the worst attempt's section, or null if there is no attempt. */
  public @Nullable String findWorstUrl() {
    return findWorst().map(entry -> "#" + entry.getAnchor()).orElse(null);
  }
}
