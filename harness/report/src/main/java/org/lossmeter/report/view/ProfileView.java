package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.campaign.EvidenceForecast;
import org.lossmeter.report.campaign.FaultLabels;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ObservedSetup;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AnswerRules;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.Pooling;
import org.lossmeter.rules.campaign.RowPartRules;
import org.lossmeter.settings.ReplicationMode;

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
    Map<String, List<String>> statedSettings = new HashMap<>();
    settingsByDigest.forEach(
        (digest, settings) -> {
          sharedSettings.put(digest, RecordedSettings.computePlanDigest(settings));
          statedSettings.put(digest, RecordedSettings.listStatedPlanDigests(settings));
        });
    List<ProfileSummary> profiles =
        new FaultLabels(settingsByDigest)
            .addLabels(
                Pooling.groupProfiles(
                    trials,
                    digest -> sharedSettings.getOrDefault(digest, digest),
                    digest -> statedSettings.getOrDefault(digest, List.of(digest))));
    AnswerRules rules =
        new AnswerRules(
            profiles,
            targetBound,
            settingsByDigest.entrySet().stream()
                .filter(
                    entry ->
                        entry
                            .getValue()
                            .at("/replication/mode")
                            .asText()
                            .equals(ReplicationMode.ASYNC.getLabel()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet()));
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

  public EvidenceForecast getForecast() {
    return new EvidenceForecast(rules, profile);
  }

  public @Nullable Long countNightsNeeded() {
    return answer == Answer.NOT_YET ? getForecast().countNightsNeeded() : null;
  }

  /** Returns yes, not yet or no, or else the purpose of a profile that is not under test. */
  public String formatAnswer() {
    return answer == null
        ? Phrases.describeExpectation(profile.expectation())
        : answer.getLabel().replace('_', ' ');
  }

  /** Returns the name, and the purpose of a profile that is not under test. */
  public String formatLabel() {
    return answer == null && !getName().equals(formatAnswer())
        ? getName() + " (" + formatAnswer() + ")"
        : getName();
  }

  /** Returns the name, the answer and its explanation on one line. */
  public String describeAnswer() {
    return "Profile " + getName() + ": " + formatAnswer() + ". " + explainAnswer();
  }

  /** Says what the result of a profile under test means for the promise. */
  public String explainAnswer() {
    return new AnswerText(this).explainAnswer();
  }

  /** Returns the trials of {@code row}, with only the attempts that it counts. */
  public List<TrialSummary> listTrials(CampaignRow row) {
    return profile.trials().stream()
        .filter(trial -> trial.settingsDigest().equals(row.settingsDigest()))
        .map(RowPartRules::splitAttempts)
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

  LossBounds sumLossBounds() {
    return Objects.requireNonNullElse(profile.totals().lossBounds(), LossBounds.ZERO);
  }

  /** Returns null if no attempt observed the replication. */
  public @Nullable ObservedSetup findObservedSetup() {
    return profile.listAttempts().stream()
        .flatMap(attempt -> Stream.ofNullable(attempt.diagnosis().observedSetup()))
        .findFirst()
        .orElse(null);
  }

  JsonNode getSettings() {
    return settings;
  }

  Map<String, String> flattenSettings() {
    return RecordedSettings.flattenSettings(settings);
  }

  public String describeDatabase() {
    return RecordedSettings.describeDatabase(settings);
  }

  /** Returns the configured settings, the servers' reported versions and the load. */
  public String describeTested() {
    return describeTested(describeDatabase());
  }

  private String describeTested(String database) {
    List<String> versions = getServers().versions();
    List<Long> measuredRates =
        profile.listAttempts().stream()
            .filter(attempt -> !AttemptRules.isReplaceable(attempt))
            .map(attempt -> attempt.evidence().measuredRate())
            .filter(Objects::nonNull)
            .toList();
    return database
        + "; server version "
        + (versions.isEmpty() ? "not observed" : String.join(" and ", versions))
        + "; "
        + RecordedSettings.describeLoad(settings, measuredRates);
  }

  SetupView createSetupView() {
    return new SetupView(settings, findObservedSetup());
  }

  /** Returns what was tested, its observed replication and the settings that lossmeter changed. */
  List<Paragraph> listSetupNotes() {
    SetupView setup = createSetupView();
    List<Paragraph> notes = new ArrayList<>(setup.listNotes());
    notes.add(
        0,
        new Paragraph(
            Paragraph.Kind.NOTE, "Tested", describeTested(setup.describeDatabase()) + "."));
    return notes;
  }

  /** Returns the set-up notes, each setting that the servers reported, and the build. */
  Block createSettingsBlock() {
    StringJoiner reported = new StringJoiner(", ");
    getServers()
        .settings()
        .forEach((name, values) -> reported.add(name + "=" + String.join(" or ", values)));
    List<Paragraph> notes = listSetupNotes();
    notes.add(new Paragraph(Paragraph.Kind.NOTE, "The servers reported", reported.toString()));
    notes.add(new Paragraph(Paragraph.Kind.NOTE, "Build", profile.buildVersion()));
    return new Block(formatLabel(), "", notes, Table.EMPTY, null);
  }
}
