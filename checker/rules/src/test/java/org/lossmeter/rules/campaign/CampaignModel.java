package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CalibrationOutcome;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.ObservedSetup;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;

/** Builds a campaign from summaries of attempts that have no recording. */
final class CampaignModel {
  private static final ServerSummary SERVERS = new ServerSummary(List.of("1.0"), Map.of());

  final List<TrialSummary> trials = new ArrayList<>();
  String campaignId = "night-1";
  String fault = "kill-9";
  private int attemptCount;

  /** An attempt whose 100 planned rounds are clean, until a test changes its fields. */
  static final class Attempt {
    String id = "attempt";
    long seed;
    Verdict verdict = Verdict.ZERO_LOSS;
    int conclusive = 100;
    int withLoss;
    int recoveries;
    int recoveriesWithLoss;
    int unplannedLosses;
    int unresolved;
    int uncovered;
    long logOnlyAcks;
    boolean legacyFormat;
    boolean faultBegan = true;
    boolean stoppedByHarness;
    boolean interrupted;
    boolean serversChanged;
    String build = "build";
    String settingsDigest;
    ServerSummary servers = SERVERS;
    CalibrationOutcome.Status calibration;
    ReplicationObservation replication;

    void loseWrites() {
      verdict = Verdict.LOSS;
      withLoss = 1;
    }

    void leaveRoundUnresolved() {
      verdict = Verdict.INCONCLUSIVE;
      conclusive = 99;
      unresolved = 1;
    }

    void leaveRoundUncovered() {
      verdict = Verdict.INCONCLUSIVE;
      conclusive = 99;
      uncovered = 1;
    }

    void endInvalid() {
      verdict = Verdict.INVALID;
      conclusive = withLoss;
      servers = null;
    }

    void stopByHarness() {
      endInvalid();
      stoppedByHarness = true;
    }

    AttemptSummary summarize(String plannedDigest) {
      boolean valid = verdict != Verdict.INVALID;
      LossBounds bounds = new LossBounds(withLoss, withLoss + uncovered + logOnlyAcks);
      RoundTally rounds =
          new RoundTally(
              100,
              conclusive,
              withLoss,
              recoveries,
              recoveriesWithLoss,
              unplannedLosses,
              unresolved + uncovered,
              unresolved,
              uncovered);
      return new AttemptSummary(
          id,
          id,
          build,
          Objects.requireNonNullElse(settingsDigest, plannedDigest),
          id,
          verdict,
          List.of(),
          List.of(),
          valid
              ? new Counts(
                  withLoss + logOnlyAcks,
                  0,
                  withLoss,
                  logOnlyAcks,
                  0,
                  logOnlyAcks,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0)
              : null,
          valid ? bounds : null,
          null,
          calibration == null ? null : new CalibrationOutcome(calibration, 1, 1, 0, 0, 0),
          new AttemptEvidence(
              legacyFormat,
              seed,
              faultBegan,
              stoppedByHarness,
              interrupted,
              rounds,
              valid || bounds.upper() == 0 ? null : bounds,
              valid ? 0 : logOnlyAcks,
              null,
              0,
              0,
              servers,
              serversChanged),
          replication == null
              ? Diagnosis.NONE
              : new Diagnosis(
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  false,
                  null,
                  new ObservedSetup(replication, List.of())),
          List.of());
    }
  }

  static AttemptSummary createAttempt(Consumer<Attempt> change) {
    Attempt attempt = new Attempt();
    change.accept(attempt);
    return attempt.summarize("kill-9");
  }

  CampaignModel addCleanTrial() {
    return addTrial(attempt -> {});
  }

  CampaignModel addTrial(Consumer<Attempt> change) {
    return addTrial("safe", Expectation.ZERO_LOSS, List.of(change));
  }

  /** Adds a trial with one attempt for each element of {@code changes}. */
  CampaignModel addTrial(String profile, Expectation expectation, List<Consumer<Attempt>> changes) {
    List<AttemptSummary> attempts = new ArrayList<>();
    for (Consumer<Attempt> change : changes) {
      Attempt attempt = new Attempt();
      attempt.seed = ++attemptCount;
      change.accept(attempt);
      attempts.add(attempt.summarize(fault));
    }
    trials.add(
        new TrialSummary(
            campaignId,
            "trial-" + trials.size(),
            profile,
            fault,
            expectation,
            fault,
            "build",
            attempts));
    return this;
  }

  List<ProfileSummary> listProfiles() {
    return Pooling.groupProfiles(trials, digest -> "shared");
  }

  CampaignRow getFirstRow() {
    return listProfiles().get(0).rows().get(0);
  }

  /** Checks the first profile's answer at a target of 3%, which 99 clean rounds meet. */
  void assertResult(Verdict expectedVerdict, Answer expectedAnswer) {
    List<ProfileSummary> profiles = listProfiles();
    assertThat(CampaignRules.decideVerdict(profiles)).isEqualTo(expectedVerdict);
    assertThat(new AnswerRules(profiles, 0.03).decideAnswer(profiles.get(0)))
        .isEqualTo(expectedAnswer);
  }
}
