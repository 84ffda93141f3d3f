package org.lossmeter.oracle.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.oracle.OracleJson;

class CampaignSumsTest {
  /** An attempt before its fault, one with a kept and an unread round, and its continuation. */
  private static final String RESULTS =
      """
      [{"verdict": "inconclusive", "loss_bounds": {"lower": 0},
        "counts": {"issued": 7, "acknowledged_present": 0, "lost": 0}},
       {"verdict": "invalid", "round_loss": {"lower": 5},
        "kept_rounds": [{"number": 1, "verdict": "loss",
                         "counts": {"issued": 100, "acknowledged_present": 90, "lost": 3}}],
        "round_findings": [{"number": 1, "loss_bounds": {"lower": 3}},
                           {"number": 2, "loss_bounds": {"lower": 2}}]},
       {"verdict": "loss", "loss_bounds": {"lower": 4},
        "counts": {"issued": 50, "acknowledged_present": 40, "lost": 4}}]
      """;

  @ParameterizedTest
  @CsvSource({
    "150, 7, 3, 9, ",
    "157, 7, 3, 9, ",
    "149, 7, 3, 9, issued=149",
    "151, 7, 3, 9, issued=151",
    "150, 4, 3, 9, lost=4",
    "150, 7, 2, 9, recoveries=2",
    "150, 7, 4, 9, recoveries=4",
    "150, 7, 3, 7, lower=7"
  })
  void totalsMustEqualTheSumsOfTheAttempts(
      long issuedCount,
      long lostCount,
      int failoverCount,
      long lowerBound,
      String expectedViolation)
      throws IOException {
    CampaignSums sums = new CampaignSums();
    OracleJson.MAPPER.readTree(RESULTS).forEach(sums::addAttempt);
    CheckReport report = new CheckReport("loss", List.of());

    sums.checkTotals(
        OracleJson.MAPPER.readTree(
            """
            {"counts": {"issued": %s, "acknowledged_present": 130, "lost": %s},
             "failovers": %s, "loss_bounds": {"lower": %s}}
            """
                .formatted(issuedCount, lostCount, failoverCount, lowerBound)),
        report);

    if (expectedViolation == null) {
      assertThat(report.listMessages()).isEmpty();
    } else {
      assertThat(report.listMessages()).singleElement().asString().contains(expectedViolation);
    }
  }
}
