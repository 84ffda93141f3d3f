package org.lossmeter.rules.campaign;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.lossmeter.common.Json;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CalibrationOutcome;
import org.lossmeter.result.CampaignAssessment;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignScope;
import org.lossmeter.result.Continuation;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.FinishedPart;
import org.lossmeter.result.ObservedSetup;
import org.lossmeter.result.ProfileAssessment;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;

/** Builds a campaign from summaries of attempts that have no recording. */
final class CampaignModel {
  static final ServerSummary SERVERS = new ServerSummary(List.of("1.0"), Map.of());

  final List<TrialSummary> trials = new ArrayList<>();
  final Map<String, JsonNode> settingsByDigest = new HashMap<>();
  CampaignScope scope = CampaignScope.of(List.of(), List.of());
  double correlation = 0;

  /** By campaign ID. Any other campaign accepts all faults without a proof. */
  final Map<String, List<String>> acceptUnproven = new HashMap<>();

  /** The lowest target that 99 clean, independent rounds meet. */
  double targetBound = 0.032;

  /** The digest of later trials; null for the name of their fault. */
  String settingsDigest;

  String campaignId = "night-1";
  String fault = "kill-9";
  private int attemptCount;

  /** An attempt whose 100 planned rounds are clean, until a test changes its fields. */
  static final class Attempt {
    String id = "attempt";
    long seed;
    Verdict verdict = Verdict.ZERO_LOSS;
    List<Reason> reasons = List.of();
    int planned = 100;
    int conclusive = 100;
    int withLoss;
    int recoveries;
    int recoveriesWithLoss;
    int unplannedLosses;
    int unresolved;
    int uncovered;
    long logOnlyAcks;
    boolean legacyFormat;
    boolean onlyApplicationLoss;
    boolean faultBegan = true;
    boolean stoppedByHarness;
    boolean interrupted;
    boolean serversChanged;
    String build = "build";
    String settingsDigest;
    ServerSummary servers = SERVERS;
    CalibrationOutcome.Status calibration;
    ReplicationObservation replication;
    Diagnosis diagnosis = Diagnosis.NONE;
    FinishedPart finishedPart;
    Continuation continuation;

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

    /** The attempt ends invalid, and keeps {@code roundCount} rounds of 10 writes each. */
    void loseMachineAfter(int roundCount) {
      verdict = Verdict.INVALID;
      stoppedByHarness = true;
      conclusive = roundCount;
      long count = 10L * roundCount;
      finishedPart =
          new FinishedPart(
              roundCount, new Counts(count, count, 0, 0, count, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0));
    }

    void continueAttempt(long firstSeed, int roundCount) {
      continuation = new Continuation(firstSeed, planned);
      planned = roundCount;
      conclusive = roundCount;
    }

    AttemptSummary summarize(String plannedDigest) {
      boolean valid = verdict != Verdict.INVALID;
      LossBounds bounds = new LossBounds(withLoss, withLoss + uncovered + logOnlyAcks);
      RoundTally rounds =
          new RoundTally(
              planned,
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
          reasons,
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
              serversChanged,
              finishedPart,
              continuation,
              onlyApplicationLoss),
          replication == null
              ? diagnosis
              : new Diagnosis(
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  false,
                  null,
                  new ObservedSetup(replication, List.of(), List.of()),
                  List.of(),
                  List.of()),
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
    String digest = Objects.requireNonNullElse(settingsDigest, fault);
    settingsByDigest.putIfAbsent(digest, parseJson("{'replication': {'mode': 'semi-sync'}}"));
    List<AttemptSummary> attempts = new ArrayList<>();
    for (Consumer<Attempt> change : changes) {
      Attempt attempt = new Attempt();
      attempt.seed = ++attemptCount;
      change.accept(attempt);
      attempts.add(attempt.summarize(digest));
    }
    trials.add(
        new TrialSummary(
            campaignId,
            "trial-" + trials.size(),
            profile,
            fault,
            expectation,
            digest,
            "build",
            attempts));
    return this;
  }

  /** Gives later trials the recorded settings {@code json}, with single quotes for double ones. */
  CampaignModel useSettings(String json) {
    settingsDigest = "settings-" + settingsByDigest.size();
    settingsByDigest.put(settingsDigest, parseJson(json));
    return this;
  }

  private static JsonNode parseJson(String json) {
    return Json.fromBytes(json.replace('\'', '"').getBytes(UTF_8), JsonNode.class);
  }

  CampaignAssessment evaluateCampaign() {
    return CampaignEvaluator.evaluateCampaign(createInput());
  }

  CampaignInput createInput() {
    List<String> faults = trials.stream().map(TrialSummary::fault).distinct().toList();
    return new CampaignInput(
        trials,
        settingsByDigest,
        Set.of("kill-9", "pause"),
        trials.stream()
            .map(TrialSummary::campaignId)
            .distinct()
            .map(
                id ->
                    new CampaignInput.Assumptions(
                        id, correlation, acceptUnproven.getOrDefault(id, faults)))
            .toList(),
        scope,
        targetBound);
  }

  List<ProfileSummary> listProfiles() {
    return evaluateCampaign().profiles().stream().map(ProfileAssessment::profile).toList();
  }

  /** Returns null for each control and calibration. */
  List<Answer> listAnswers() {
    return evaluateCampaign().profiles().stream().map(ProfileAssessment::answer).toList();
  }

  ProfileAssessment getFirstProfile() {
    return evaluateCampaign().profiles().get(0);
  }

  CampaignRow getFirstRow() {
    return listProfiles().get(0).rows().get(0);
  }

  /** Checks the verdict and the first profile's answer. */
  void assertResult(Verdict expectedVerdict, Answer expectedAnswer) {
    assertThat(evaluateCampaign().verdict()).isEqualTo(expectedVerdict);
    assertThat(getFirstProfile().answer()).isEqualTo(expectedAnswer);
  }

  /** Returns the bound of {@code roundCount} independent rounds, including {@code eventCount}. */
  static double computeUpperBound(int eventCount, int roundCount) {
    return ConfidenceBound.computeUpperBound(
        new RoundSample(List.of(roundCount - eventCount), eventCount), /* correlation= */ 0);
  }
}
