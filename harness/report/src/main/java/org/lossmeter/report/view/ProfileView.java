package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.campaign.EvidenceForecast;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AnswerRules;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.Pooling;
import org.lossmeter.rules.trial.VerdictRules;

/** The wording of one profile's result, which all formats share. It decides nothing. */
public final class ProfileView {
  private final ProfileSummary profile;
  private final AnswerRules rules;
  private final JsonNode settings;
  private final @Nullable Answer answer;

  private ProfileView(ProfileSummary profile, AnswerRules rules, JsonNode settings) {
    this.profile = profile;
    this.rules = rules;
    this.settings = settings;
    this.answer = profile.isUnderTest() ? rules.decideAnswer(profile) : null;
  }

  /** Pools {@code trials} into profiles. */
  public static List<ProfileView> createViews(
      List<TrialSummary> trials, Map<String, JsonNode> settingsByDigest, double targetBound) {
    Map<String, String> sharedSettings = new HashMap<>();
    settingsByDigest.forEach(
        (digest, settings) ->
            sharedSettings.put(digest, RecordedSettings.computeDigestWithoutFault(settings)));
    List<ProfileSummary> profiles =
        Pooling.groupProfiles(trials, digest -> sharedSettings.getOrDefault(digest, digest));
    AnswerRules rules = new AnswerRules(profiles, targetBound);
    return profiles.stream()
        .map(
            profile ->
                new ProfileView(
                    profile,
                    rules,
                    RecordedSettings.findSettings(profile.rows().get(0), settingsByDigest)))
        .toList();
  }

  public ProfileSummary getProfile() {
    return profile;
  }

  /** Returns empty for a control or a calibration. */
  public Optional<Answer> findAnswer() {
    return Optional.ofNullable(answer);
  }

  /** Returns the profile's name, with its variant number if it has one. */
  public String getName() {
    return profile.variant() == null
        ? profile.name()
        : profile.name() + " (variant " + profile.variant() + ")";
  }

  public ServerSummary getServers() {
    return Objects.requireNonNullElse(profile.servers(), new ServerSummary(List.of(), Map.of()));
  }

  public double getTargetBound() {
    return rules.targetBound();
  }

  public @Nullable Long countRoundsNeeded(CampaignRow row) {
    return new EvidenceForecast(rules, profile).countRoundsNeeded(row);
  }

  public @Nullable Long countNightsNeeded() {
    return answer == Answer.NOT_YET
        ? new EvidenceForecast(rules, profile).countNightsNeeded()
        : null;
  }

  /** Returns yes, not yet or no, or else the purpose of a profile that is not under test. */
  public String formatAnswer() {
    return answer == null
        ? Phrases.describeExpectation(profile.expectation())
        : answer.getLabel().replace('_', ' ');
  }

  /** Returns the name, the answer and its explanation on one line. */
  public String describeAnswer() {
    return "Profile " + getName() + ": " + formatAnswer() + ". " + explainAnswer();
  }

  /** Says what the profile's result means for the promise. */
  public String explainAnswer() {
    if (answer == null) {
      if (profile.expectation() == Expectation.CALIBRATION) {
        return "The database drops a listed set of writes, which the count must find exactly.";
      }
      return profile.totals().countWithLoss() > 0
          ? "Loss was expected. It shows that the faults can lose writes and that lossmeter sees it."
          : "Loss was expected but did not occur.";
    }
    return switch (answer) {
      case YES ->
          "No write was lost. With 95% confidence, each fault's chance of losing any is at most "
              + Phrases.formatPercent(findHighestBound(CampaignRow::lossProbabilityBound))
              + " per failover, and "
              + Phrases.formatPercent(findHighestBound(CampaignRow::trialLossProbabilityBound))
              + " per trial.";
      case NOT_YET -> explainMissingEvidence();
      case NO -> explainMissingAcks();
    };
  }

  /** Returns the trials of {@code row}, with only the attempts that it counts. */
  public List<TrialSummary> listTrials(CampaignRow row) {
    return profile.trials().stream()
        .filter(trial -> trial.settingsDigest().equals(row.settingsDigest()))
        .map(
            trial ->
                trial.withAttempts(
                    trial.attempts().stream()
                        .filter(
                            attempt ->
                                AttemptRules.hasUnplannedLoss(attempt)
                                    == row.unplannedDatabaseFault())
                        .toList()))
        .toList();
  }

  public Timings computeTimings() {
    return Timings.ofAttempts(profile.listAttempts());
  }

  public Timings computeTimings(CampaignRow row) {
    return Timings.ofAttempts(TrialSummary.listAttempts(listTrials(row)));
  }

  /** Returns the attempt's loss bounds or, if it is invalid, those of its finished rounds. */
  public static LossBounds sumLossBounds(AttemptSummary attempt) {
    return LossBounds.ZERO.add(attempt.lossBounds()).add(attempt.evidence().roundLoss());
  }

  Map<String, String> flattenSettings() {
    return RecordedSettings.flattenSettings(settings);
  }

  public String describeDatabase() {
    return RecordedSettings.describeDatabase(settings);
  }

  /** Returns the configured settings, the servers' reported versions and the load. */
  public String describeTested() {
    List<String> versions = getServers().versions();
    List<Long> measuredRates =
        profile.listAttempts().stream()
            .filter(attempt -> !AttemptRules.isReplaceable(attempt))
            .map(attempt -> attempt.evidence().measuredRate())
            .filter(Objects::nonNull)
            .toList();
    return describeDatabase()
        + "; server version "
        + (versions.isEmpty() ? "not observed" : String.join(" and ", versions))
        + "; "
        + RecordedSettings.describeLoad(settings, measuredRates);
  }

  /** Returns {@code name=value} for each setting that the servers reported. */
  public List<String> listServerSettings() {
    return getServers().settings().entrySet().stream()
        .map(setting -> setting.getKey() + "=" + String.join(" or ", setting.getValue()))
        .toList();
  }

  private String explainMissingAcks() {
    Counts counts = Objects.requireNonNullElse(profile.totals().counts(), Counts.ZERO);
    long lostCount =
        VerdictRules.computeLossBounds(counts).add(profile.totals().roundLoss()).lower();
    StringJoiner text = new StringJoiner(", and ");
    if (lostCount > 0) {
      text.add("lost " + Numbers.formatCount(lostCount, "acknowledged write"));
    }
    if (counts.acknowledgedLogOnly() > 0) {
      text.add(
          "kept "
              + Numbers.formatCount(counts.acknowledgedLogOnly(), "acknowledged write")
              + " only in its log, which no query reads");
    }
    return profile.trials().stream()
        .filter(trial -> trial.attempts().stream().anyMatch(AttemptRules::hasMissingAck))
        .map(TrialSummary::fault)
        .distinct()
        .collect(Collectors.joining(", ", "Under ", ", the database " + text + "."));
  }

  private String explainMissingEvidence() {
    Long nightCount = countNightsNeeded();
    List<String> unknownSettings = getServers().listUnknownSettings();
    if (!unknownSettings.isEmpty()) {
      return "The servers did not report "
          + String.join(", ", unknownSettings)
          + ", and a yes requires every setting to be known.";
    }
    if (nightCount == null) {
      return "A loss cannot be ruled out, and further nights do not change that; see the findings.";
    }
    StringJoiner text = new StringJoiner(" ");
    text.add(
        rules.listObjections(profile).isEmpty()
            ? "It lost nothing in "
                + Phrases.describeSamples(
                    profile.totals().failovers(), profile.totals().recoveries())
                + "."
            : "The evidence is incomplete; see the findings.");
    if (profile.hasLegacyFormat()) {
      text.add("Format 1 recordings never support a yes.");
    }
    if (nightCount > 0) {
      long roundCount =
          profile.rows().stream()
              .mapToLong(row -> Objects.requireNonNull(countRoundsNeeded(row)))
              .sum();
      text.add(
          "To show with 95%% confidence that each fault loses writes in under %s of its failovers takes %s, or %s of this campaign."
              .formatted(
                  Phrases.formatPercent(getTargetBound()),
                  Numbers.formatCount(roundCount, "more clean failover"),
                  Numbers.formatCount(nightCount, "more night")));
    }
    return text.toString();
  }

  private double findHighestBound(Function<CampaignRow, @Nullable Double> accessor) {
    return profile.rows().stream()
        .mapToDouble(row -> Objects.requireNonNullElse(accessor.apply(row), 1.0))
        .max()
        .orElseThrow();
  }
}
