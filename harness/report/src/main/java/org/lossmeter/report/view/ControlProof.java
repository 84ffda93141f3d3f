package org.lossmeter.report.view;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.lossmeter.report.campaign.FaultLabels;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Expectation;

/** Whether any profile, such as a control, showed that a fault can expose loss. */
public enum ControlProof {
  PROVEN,
  CONTROL_LOST_NOTHING,
  NO_CONTROL;

  /** Returns the proof for each fault label of {@code rows}, in their order. */
  public static Map<String, ControlProof> indexFaults(List<CampaignRow> rows, FaultLabels labels) {
    Map<List<?>, ControlProof> proofs = new HashMap<>();
    for (CampaignRow row : rows) {
      ControlProof proof = NO_CONTROL;
      if (row.expectation() != Expectation.CALIBRATION && !row.unplannedDatabaseFault()) {
        if (row.totals().countWithLoss() > 0) {
          proof = PROVEN;
        } else if (row.expectation() == Expectation.LOSS && row.totals().countConclusive() > 0) {
          proof = CONTROL_LOST_NOTHING;
        }
      }
      proofs.merge(
          labels.identifyFault(row),
          proof,
          BinaryOperator.minBy(Comparator.<ControlProof>naturalOrder()));
    }
    Map<String, ControlProof> proofsByLabel = new LinkedHashMap<>();
    rows.forEach(
        row ->
            proofsByLabel.put(
                row.formatFault(), proofs.getOrDefault(labels.identifyFault(row), NO_CONTROL)));
    return proofsByLabel;
  }

  /** Returns the lowercase name used in files. */
  @JsonValue
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
