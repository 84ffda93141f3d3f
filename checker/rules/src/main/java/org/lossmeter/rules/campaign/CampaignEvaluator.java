package org.lossmeter.rules.campaign;

import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.common.Lists;
import org.lossmeter.result.CampaignAssessment;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.KnownLoss;
import org.lossmeter.result.ObservedSetup;
import org.lossmeter.result.ProfileFinding;
import org.lossmeter.result.ProfileFinding.Kind;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.RowKey;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.UnresolvedFinding;
import org.lossmeter.rules.campaign.CampaignInput.Assumptions;

/** Computes the verdict, the bounds and the answers of a campaign or a pool of campaigns. */
public final class CampaignEvaluator {
  /** The findings of an earlier recording format that count beside newer campaigns. */
  private static final Set<Kind> LEGACY_FINDINGS =
      Set.of(Kind.LOSS, Kind.UNRESOLVED_ATTEMPTS, Kind.UNCOVERED_WRITES, Kind.CALIBRATION_FAILED);

  private final CampaignInput input;
  private final Map<String, TrialPlan> plansByDigest = new HashMap<>();
  private final Set<String> legacyCampaignIds;
  private final boolean hasCurrentCampaign;

  private CampaignEvaluator(CampaignInput input) {
    this.input = input;
    this.legacyCampaignIds =
        TrialSummary.listCampaignIds(
            input.trials().stream()
                .filter(
                    trial ->
                        trial.attempts().stream()
                            .anyMatch(attempt -> attempt.evidence().legacyFormat()))
                .toList());
    this.hasCurrentCampaign = !isLegacy(input.trials());
  }

  public static CampaignAssessment evaluateCampaign(CampaignInput input) {
    return new CampaignEvaluator(input).assessProfiles();
  }

  private CampaignAssessment assessProfiles() {
    List<Variant> variants = Pooling.groupVariants(input.trials(), this::getPlan);
    List<MatchingRules.Suspect> suspects = MatchingRules.listSuspects(variants, this::getPlan);
    List<ProfileSummary> profiles =
        addProofs(
            variants.stream()
                .map(
                    variant ->
                        createProfile(variant, new MatchingRules(variant, suspects, this::getPlan)))
                .toList());
    AnswerRules rules =
        new AnswerRules(profiles, this::getPlan, input.scope(), input.targetBound());
    return new CampaignAssessment(
        CampaignRules.decideVerdict(profiles),
        RowRules.sumTrials(input.trials()),
        profiles.stream().map(rules::assessProfile).toList());
  }

  /** The bounds allow the highest correlation that any of the variant's campaigns states. */
  private ProfileSummary createProfile(Variant variant, MatchingRules matches) {
    double correlation =
        listAssumptions(variant.trials()).stream()
            .mapToDouble(Assumptions::correlation)
            .max()
            .orElseThrow();
    boolean mayGetYes =
        variant.getExpectation() == Expectation.ZERO_LOSS
            && !isLegacy(variant.trials())
            && variant.listAttempts().stream().noneMatch(AttemptRules::hasMissingAck);
    List<ProfileSummary.Reference> blockingProfiles =
        mayGetYes ? matches.listBlockingProfiles() : List.of();
    List<KnownLoss> blockingLosses =
        mayGetYes ? matches.listBlockingLosses(input.scope().knownLosses()) : List.of();
    List<UnresolvedFinding> matchingUnresolved =
        mayGetYes ? matches.listMatchingUnresolved(input.scope().knownUnresolved()) : List.of();
    List<ProfileFinding> findings = CampaignRules.checkProfile(variant.trials());
    if (mayGetYes) {
      findings.addAll(
          checkSystem(
              variant,
              blockingProfiles.size()
                  + blockingLosses.size()
                  + Lists.countMatches(matchingUnresolved, finding -> !finding.excluded())));
    }
    if (hasCurrentCampaign && isLegacy(variant.trials())) {
      findings.removeIf(finding -> !LEGACY_FINDINGS.contains(finding.kind()));
    }
    return new ProfileSummary(
        variant.getName(),
        variant.number(),
        variant.getExpectation(),
        variant.buildVersion(),
        variant.servers(),
        correlation,
        variant.trials(),
        RowRules.sumTrials(variant.trials()),
        createRows(variant, matches, correlation),
        findings,
        blockingProfiles,
        blockingLosses,
        matchingUnresolved);
  }

  /** Returns what rules out a yes for the variant's system, whatever its own rounds find. */
  private List<ProfileFinding> checkSystem(Variant variant, int blockerCount) {
    return Stream.of(
            new ProfileFinding(
                Kind.ASYNC_REPLICATION, runsAsync(variant) ? variant.trials().size() : 0),
            new ProfileFinding(
                Kind.COMMIT_OVERRIDE,
                variant.servers() == null ? 0 : variant.servers().commitOverrides().size()),
            new ProfileFinding(Kind.MATCHING_FINDING, blockerCount))
        .filter(finding -> finding.count() > 0)
        .toList();
  }

  private boolean runsAsync(Variant variant) {
    List<ObservedSetup> setups =
        variant.listAttempts().stream()
            .flatMap(attempt -> Stream.ofNullable(attempt.diagnosis().observedSetup()))
            .toList();
    return setups.isEmpty()
        ? variant.trials().stream().anyMatch(trial -> getPlan(trial.settingsDigest()).statesAsync())
        : setups.stream().anyMatch(setup -> setup.replication().waitCount() == 0);
  }

  /** Every fault that the variant's campaigns planned has a row, even if it has no attempt. */
  private static List<CampaignRow> createRows(
      Variant variant, MatchingRules matches, double correlation) {
    Set<String> campaignIds = TrialSummary.listCampaignIds(variant.trials());
    Map<RowKey, List<TrialSummary>> groups = new LinkedHashMap<>();
    for (TrialSummary trial : variant.planned()) {
      if (campaignIds.contains(trial.campaignId())) {
        groups.putIfAbsent(
            RowKey.of(trial, variant.number(), variant.buildVersion()), new ArrayList<>());
      }
    }
    for (TrialSummary trial : variant.trials()) {
      RowKey key = RowKey.of(trial, variant.number(), variant.buildVersion());
      RowPartRules.splitAttempts(trial)
          .addToGroups(
              groups, key, attempt -> key.withUnplanned(AttemptRules.hasUnplannedLoss(attempt)));
    }
    List<CampaignRow> rows = new ArrayList<>();
    groups.forEach(
        (key, trials) ->
            rows.add(
                RowRules.createRow(key, trials, matches.listSharedAttempts(key), correlation)));
    return rows;
  }

  /** A profile's latest campaign decides which of its faults need no proof. */
  private List<ProfileSummary> addProofs(List<ProfileSummary> profiles) {
    ProofRules proofs = new ProofRules(profiles, this::getPlan);
    List<ProfileSummary> proven = new ArrayList<>();
    for (ProfileSummary profile : profiles) {
      List<Assumptions> assumptions = listAssumptions(profile.trials());
      List<String> accepted = assumptions.get(assumptions.size() - 1).acceptUnproven();
      proven.add(
          profile.withRows(
              profile.rows().stream().map(row -> proofs.addProof(row, accepted)).toList()));
    }
    return proven;
  }

  private List<Assumptions> listAssumptions(List<TrialSummary> trials) {
    Set<String> campaignIds = TrialSummary.listCampaignIds(trials);
    List<Assumptions> assumptions =
        input.assumptions().stream()
            .filter(campaign -> campaignIds.contains(campaign.campaignId()))
            .toList();
    if (assumptions.size() < campaignIds.size()) {
      throw new IllegalArgumentException("assumptions lacks one of the campaigns " + campaignIds);
    }
    return assumptions;
  }

  private boolean isLegacy(List<TrialSummary> trials) {
    return legacyCampaignIds.containsAll(TrialSummary.listCampaignIds(trials));
  }

  private TrialPlan getPlan(String settingsDigest) {
    return plansByDigest.computeIfAbsent(
        settingsDigest,
        digest ->
            TrialPlan.parseSettings(
                input.settingsByDigest().getOrDefault(digest, MissingNode.getInstance()),
                input.presetFaults()));
  }
}
