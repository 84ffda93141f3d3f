package org.lossmeter.report.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.campaign.FaultLabels;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignAssessment;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignScope;
import org.lossmeter.result.Forecast;
import org.lossmeter.result.ObservedSetup;
import org.lossmeter.result.ProfileAssessment;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.CampaignInput;
import org.lossmeter.rules.campaign.RowPartRules;

/** The wording of one profile's result, which all formats share. It decides nothing. */
public final class ProfileView {
  private final ProfileAssessment assessment;
  private final ProfileSummary profile;
  private final CampaignInput input;
  private final JsonNode settings;
  private final @Nullable Answer answer;

  /** {@code labeled} is the profile of {@code assessment} with its faults' labels. */
  private ProfileView(ProfileAssessment assessment, ProfileSummary labeled, CampaignInput input) {
    this.assessment = assessment;
    this.profile = labeled;
    this.input = input;
    this.settings = RecordedSettings.findSettings(labeled.rows().get(0), input.settingsByDigest());
    this.answer = assessment.answer();
  }

  /** {@code campaign} is the checker's result for {@code input}. */
  public static List<ProfileView> createViews(CampaignInput input, CampaignAssessment campaign) {
    List<ProfileSummary> labeled =
        new FaultLabels(input.settingsByDigest())
            .addLabels(campaign.profiles().stream().map(ProfileAssessment::profile).toList());
    return IntStream.range(0, labeled.size())
        .mapToObj(
            index -> new ProfileView(campaign.profiles().get(index), labeled.get(index), input))
        .toList();
  }

  public ProfileAssessment getAssessment() {
    return assessment;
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
    return Phrases.formatProfile(profile.name(), profile.variant());
  }

  public ServerSummary getServers() {
    return Objects.requireNonNullElse(profile.servers(), new ServerSummary(List.of(), Map.of()));
  }

  public double getTargetBound() {
    return input.targetBound();
  }

  CampaignScope getScope() {
    return input.scope();
  }

  /** Returns the IDs of all campaigns of the pool, oldest first. */
  List<String> listCampaignIds() {
    return input.assumptions().stream().map(CampaignInput.Assumptions::campaignId).toList();
  }

  /** Returns the labels of the rows that meet {@code condition}. */
  List<String> listFaults(Predicate<CampaignRow> condition) {
    return profile.rows().stream()
        .filter(condition)
        .map(CampaignRow::formatFault)
        .distinct()
        .toList();
  }

  /** Returns empty unless every fault has a bound. */
  public Optional<Double> findHighestBound(Function<CampaignRow, @Nullable Double> accessor) {
    double highest = 0;
    for (CampaignRow row : profile.rows()) {
      Double bound = accessor.apply(row);
      if (bound == null) {
        return Optional.empty();
      }
      highest = Math.max(highest, bound);
    }
    return Optional.of(highest);
  }

  Optional<Forecast> findForecast() {
    return Optional.ofNullable(assessment.forecast());
  }

  /** Returns the further clean evidence that {@code row} needs; empty if none gives a yes. */
  public Optional<Forecast.Row> findNeed(CampaignRow row) {
    return findForecast().map(forecast -> forecast.rows().get(profile.rows().indexOf(row)));
  }

  public @Nullable Long countCampaignsNeeded() {
    return answer == Answer.NOT_YET
        ? findForecast().map(Forecast::campaignCount).orElse(null)
        : null;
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
    return profile.listTrials(row).stream()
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

  /** Returns the started trials whose evidence is not fully collected. */
  public List<TrialSummary> listPendingTrials() {
    return profile.trials().stream()
        .filter(trial -> trial.pending() && !trial.attempts().isEmpty())
        .toList();
  }

  /** Returns a clause that names the pending trials' attempts without counts; empty if none. */
  public String describePendingTrials() {
    List<TrialSummary> trials = listPendingTrials();
    List<String> names = new ArrayList<>();
    for (TrialSummary trial : trials) {
      List<String> directories =
          trial.attempts().stream()
              .filter(attempt -> attempt.counts() == null)
              .map(AttemptSummary::directory)
              .toList();
      names.addAll(directories.isEmpty() ? List.of(trial.trialId()) : directories);
    }
    return trials.isEmpty()
        ? ""
        : "the evidence of %s is still to be collected (%s)"
            .formatted(Numbers.formatCount(trials.size(), "trial"), Phrases.joinNames(names));
  }

  /** Returns the attempts of every profile of the pool. */
  List<AttemptSummary> listPoolAttempts() {
    return TrialSummary.listAttempts(input.trials());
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
    return RecordedSettings.flattenEffectiveSettings(settings);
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
