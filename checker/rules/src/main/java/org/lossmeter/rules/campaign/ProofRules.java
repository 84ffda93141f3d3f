package org.lossmeter.rules.campaign;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ControlProof;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.ProfileSummary;

/** Decides which faults were shown to lose writes, so that a fault without effect gives no yes. */
final class ProofRules {
  private final Map<List<String>, ControlProof> proofsByFault = new HashMap<>();
  private final Set<List<String>> controlledFaults = new HashSet<>();
  private final Function<String, TrialPlan> plans;

  /** The profiles of earlier recording formats prove nothing. */
  ProofRules(List<ProfileSummary> profiles, Function<String, TrialPlan> plans) {
    this.plans = plans;
    profiles.stream()
        .filter(profile -> !profile.hasLegacyFormat())
        .flatMap(profile -> profile.rows().stream())
        .forEach(this::addRow);
  }

  private void addRow(CampaignRow row) {
    proofsByFault.merge(
        identifyFault(row),
        assessRow(row),
        BinaryOperator.minBy(Comparator.<ControlProof>naturalOrder()));
    if (row.expectation() == Expectation.LOSS) {
      controlledFaults.add(identifyFault(row));
    }
  }

  CampaignRow addProof(CampaignRow row, List<String> acceptUnproven) {
    ControlProof proof = proofsByFault.getOrDefault(identifyFault(row), ControlProof.NO_CONTROL);
    return row.withControlProof(proof)
        .withControlPlanned(controlledFaults.contains(identifyFault(row)))
        .withUnprovenAccepted(proof != ControlProof.PROVEN && acceptUnproven.contains(row.fault()));
  }

  private List<String> identifyFault(CampaignRow row) {
    return plans.apply(row.settingsDigest()).faultIdentity();
  }

  private static ControlProof assessRow(CampaignRow row) {
    if (row.expectation() == Expectation.CALIBRATION || row.unplannedDatabaseFault()) {
      return ControlProof.NO_CONTROL;
    }
    if (row.totals().countWithLoss() > 0) {
      return ControlProof.PROVEN;
    }
    return row.expectation() == Expectation.LOSS && row.totals().countConclusive() > 0
        ? ControlProof.CONTROL_LOST_NOTHING
        : ControlProof.NO_CONTROL;
  }
}
