package org.lossmeter.report.view;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Expectation;

/** Whether a control showed that a fault can expose loss. */
public enum ControlProof {
  PROVEN("yes, a control lost writes"),
  CONTROL_LOST_NOTHING("unproven: its control lost nothing"),
  NO_CONTROL("unproven: no control ran it");

  private final String description;

  ControlProof(String description) {
    this.description = description;
  }

  /** Returns the proof for each fault of {@code rows}, in their order. */
  public static Map<String, ControlProof> indexFaults(List<CampaignRow> rows) {
    Map<String, ControlProof> proofs = new LinkedHashMap<>();
    for (CampaignRow row : rows) {
      ControlProof proof = NO_CONTROL;
      if (row.expectation() == Expectation.LOSS
          && !row.unplannedDatabaseFault()
          && row.totals().countConclusive() > 0) {
        proof = row.totals().countWithLoss() > 0 ? PROVEN : CONTROL_LOST_NOTHING;
      }
      proofs.merge(
          row.fault(), proof, BinaryOperator.minBy(Comparator.<ControlProof>naturalOrder()));
    }
    return proofs;
  }

  public String getDescription() {
    return description;
  }

  /** Returns the lowercase name used in files. */
  @JsonValue
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
