package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.report.EarlierCampaign;
import org.lossmeter.result.KnownLoss;
import org.lossmeter.result.UnresolvedFinding;

class KnownFindingsTest {
  private static final CampaignManifest INITIAL =
      CampaignManifest.createInitial("monday", "plan", Map.of());

  private final List<CampaignTrial> trials =
      CampaignPlanTest.loadPlan(
              "{faults: [pause], profiles: {safe: {}, control: {expect: loss}, planted: {settings: {database.calibration_loss: 1%}}}}")
          .trials();
  private final KnownFindings findings = new KnownFindings();

  @ParameterizedTest
  @CsvSource({
    "safe,ANOMALY,true,1",
    "safe,MULTIPLE_PRIMARIES,false,1",
    "safe,UNDER_LOAD,false,0",
    "control,ANOMALY,false,0",
    "planted,ANOMALY,false,0"
  })
  void manifestListsARunningAttemptsUnresolvedRound(
      String profile, Reason reason, boolean machineMayFail, int expectedCount) {
    addRound(profile, LossBounds.ZERO, List.of(reason), machineMayFail);

    assertThat(describeManifest().unresolved())
        .hasSize(expectedCount)
        .allMatch(finding -> finding.fingerprint() != null);
    assertThat(describeManifest().losses()).isEmpty();
  }

  @Test
  void manifestListsARunningControlsLossButNoCalibrations() {
    addRound("control", new LossBounds(7, 7), List.of(), false);
    addRound("planted", new LossBounds(9, 9), List.of(), false);

    assertThat(describeManifest().losses()).extracting(KnownLoss::lostCount).containsExactly(7L);
    assertThat(findings.getFindings()).isEmpty();
  }

  @Test
  void resultWithTheSameSegmentsWithdrawsARunningAttemptsUnresolvedRound() {
    addRound("safe", LossBounds.ZERO, List.of(Reason.MULTIPLE_PRIMARIES), false);

    findings.addManifest(
        INITIAL.withFindings(
            Map.of(
                "safe",
                new CampaignManifest.Finding(
                    "trial", CampaignManifest.Severity.NONE, 0, 1, null, false))));

    assertThat(describeManifest().unresolved()).isEmpty();
  }

  @Test
  void resultsFingerprintPrevailsInEitherOrderOfTheMerge() {
    addRound("safe", new LossBounds(7, 7), List.of(), false);
    CampaignManifest.Finding running = findings.getFindings().get("safe");
    CampaignManifest.Finding result =
        new CampaignManifest.Finding(
            running.trialId(), running.severity(), 7, /* revision= */ 1, "with servers", false);

    assertThat(List.of(result.mergeWith(running), running.mergeWith(result))).containsOnly(result);
  }

  @ParameterizedTest
  @CsvSource({
    "UNRESOLVED, , false, 1",
    "UNRESOLVED, , true, 0",
    "MISSING_ACK, , false, 0",
    "UNRESOLVED, directory-of-0.3.0, false, 1",
    "MISSING_ACK, directory-of-0.3.0, false, 1",
    "MISSING_ACK, directory-of-0.3.0, true, 0",
    "UNCOVERED, directory-of-0.3.0, false, 0"
  })
  void findingWithoutAFingerprintCountsUnlessItIsACalibrations(
      CampaignManifest.Severity severity,
      String outputDirectory,
      boolean calibration,
      int expectedCount) {
    CampaignManifest.Finding finding =
        new CampaignManifest.Finding("trial", severity, 0, 1, null, calibration);

    assertThat(
            RecordedCampaigns.describeManifest(
                    INITIAL
                        .withOpen(outputDirectory == null)
                        .withOutputDirectory(outputDirectory)
                        .withFindings(Map.of("attempt", finding)))
                .unresolved())
        .hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"UNRESOLVED, false, true", "MISSING_ACK, true, false"})
  void exclusionSetsAsideNoLossOfAnUnknownSystem(
      CampaignManifest.Severity severity, boolean expectedLoss, boolean expectedExclusion) {
    CampaignManifest manifest =
        INITIAL
            .withOutputDirectory("directory-of-0.3.0")
            .withFindings(
                Map.of(
                    "attempt", new CampaignManifest.Finding("trial", severity, 0, 1, null, false)));

    assertThat(
            RecordedCampaigns.describeManifest(manifest)
                .applyExclusions(List.of(manifest.campaignId()))
                .unresolved())
        .containsExactly(
            new UnresolvedFinding(manifest.campaignId(), null, expectedExclusion, expectedLoss))
        .allMatch(finding -> finding.excluded() == expectedExclusion);
  }

  /** The attempt's ID is {@code profile}, and it has one segment. */
  private void addRound(
      String profile, LossBounds bounds, List<Reason> reasons, boolean machineMayFail) {
    findings.addRunningAttempt(
        trials.stream().filter(trial -> trial.profile().equals(profile)).findFirst().orElseThrow(),
        profile,
        List.of(
            new RoundFindings(
                1,
                /* finished= */ true,
                100,
                100,
                0,
                0,
                bounds,
                reasons,
                reasons.stream().map(Reason::name).toList(),
                List.of())),
        /* segmentCount= */ 1,
        machineMayFail);
  }

  private EarlierCampaign describeManifest() {
    return RecordedCampaigns.describeManifest(findings.copyTo(INITIAL));
  }
}
