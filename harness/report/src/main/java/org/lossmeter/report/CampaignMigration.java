package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Counts;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AnswerRules;
import org.lossmeter.rules.campaign.SampleRules;

/** Opens a {@code campaign.json} of an earlier format, which earlier rules computed. */
final class CampaignMigration {
  /** Fields that only present the result. Their types differ between the formats. */
  private static final List<String> PRESENTATION_FIELDS =
      List.of("profiles", "row_timings", "control_proofs");

  /** The first format that may pool all of a profile's settings in one campaign. */
  private static final int FIRST_MERGED_FORMAT = 6;

  private static final String UNKNOWN = "unknown";

  private final JsonNode document;
  private final boolean format1;
  private final CampaignResult published;

  CampaignMigration(JsonNode document) {
    this.document = document;
    this.format1 = document.path("format_version").asInt() == 1;
    this.published = parsePublished(document, format1);
  }

  static boolean hasEarlierFormat(JsonNode document) {
    int formatVersion = document.path("format_version").asInt();
    return formatVersion >= 1 && formatVersion < CampaignResult.FORMAT_VERSION;
  }

  /**
   * Returns the result that the current rules give for the campaign. An entry that disagrees with
   * its recording is kept as published, so that verification reports it.
   */
  CampaignResult migrateCampaign(Path campaignDirectory) throws IOException {
    return computeResult(
        ParallelAnalysis.mapInputs(
            published.trials(), trial -> migrateTrial(campaignDirectory, trial)));
  }

  private TrialSummary migrateTrial(Path campaignDirectory, TrialSummary trial) throws IOException {
    List<AttemptSummary> attempts = new ArrayList<>();
    for (AttemptSummary entry : trial.attempts()) {
      AttemptSummary current =
          AttemptReader.readSummary(
              campaignDirectory, campaignDirectory.resolve(entry.directory()));
      boolean intact =
          format1
              ? matchesRecording(entry, current)
              : hasSameRecording(entry, current)
                  && matchesPublishedResult(entry, current, campaignDirectory);
      attempts.add(intact ? current : entry);
    }
    return trial.withAttempts(attempts);
  }

  /**
   * Returns whether the published conclusions, rows and totals agree with the published attempts.
   */
  boolean isConsistent() {
    // Format 1 summed only conclusive attempts.
    List<TrialSummary> trials =
        published.trials().stream()
            .map(trial -> format1 ? retainConclusive(trial) : trial)
            .toList();
    return agreesWith(computeResult(trials.stream().map(this::separateBySettings).toList()))
        || (published.formatVersion() >= FIRST_MERGED_FORMAT && agreesWith(computeResult(trials)));
  }

  private boolean agreesWith(CampaignResult expected) {
    boolean zeroLoss = published.verdict() == Verdict.ZERO_LOSS;
    return (published.verdict() == Verdict.LOSS) == (expected.verdict() == Verdict.LOSS)
        && zeroLoss == published.findings().isEmpty()
        && listSums(published).equals(listSums(expected))
        && (!hasLossBounds() || listLowerBounds(published).equals(listLowerBounds(expected)))
        && (format1 || hasPossibleAnswers(expected));
  }

  /** Names each published conclusion that the {@code migrated} result changes. */
  List<String> listCorrections(CampaignResult migrated) {
    List<String> corrections = new ArrayList<>();
    addCorrection(
        corrections, "the verdict", published.verdict().getLabel(), migrated.verdict().getLabel());
    Map<String, String> publishedAnswers = new LinkedHashMap<>();
    for (JsonNode profile : document.path("profiles")) {
      addVariant(publishedAnswers, profile.path("name").asText(), profile.path("answer").asText());
    }
    Map<String, String> currentAnswers = new HashMap<>();
    for (ProfileAnswer profile : migrated.profiles()) {
      addVariant(currentAnswers, profile.name(), profile.answer().getLabel());
    }
    if (!format1) {
      addCorrections(corrections, "the answer for profile ", publishedAnswers, currentAnswers);
      Function<CampaignRow, String> toBound = row -> String.valueOf(row.lossProbabilityBound());
      Map<String, String> publishedBounds = describeRows(published, toBound);
      Map<String, String> currentBounds = describeRows(migrated, toBound);
      publishedBounds.keySet().retainAll(currentBounds.keySet());
      addCorrections(corrections, "the loss probability bound of ", publishedBounds, currentBounds);
    }
    if (hasLossBounds()) {
      Function<CampaignRow, String> toLoss = row -> formatBounds(row.lossBounds());
      addCorrections(
          corrections,
          "the loss of ",
          describeRows(published, toLoss),
          describeRows(migrated, toLoss));
      addCorrection(
          corrections,
          "the total loss",
          formatBounds(published.totals().lossBounds()),
          formatBounds(migrated.totals().lossBounds()));
    }
    return corrections;
  }

  /** Formats 1 and 2 published none. */
  private boolean hasLossBounds() {
    return document.path("totals").has("loss_bounds");
  }

  /** Returns {@code toValue} of each row that has an attempt, by its profile and fault. */
  private Map<String, String> describeRows(
      CampaignResult result, Function<CampaignRow, String> toValue) {
    Map<String, @Nullable String> labelsByDigest = new HashMap<>();
    published
        .recompute()
        .rows()
        .forEach(row -> labelsByDigest.put(row.settingsDigest(), row.faultLabel()));
    Map<String, String> values = new LinkedHashMap<>();
    for (CampaignRow row : result.rows()) {
      if (row.totals().attempts() > 0 || row.lossBounds() != null) {
        String fault =
            Phrases.describeFault(row.withFaultLabel(labelsByDigest.get(row.settingsDigest())));
        addVariant(values, "profile " + row.profile() + " under " + fault, toValue.apply(row));
      }
    }
    return values;
  }

  /**
   * A corrected rule can merge or split variants, so those of one subject are compared together.
   */
  private static void addVariant(Map<String, String> values, String subject, String value) {
    values.merge(subject, value, (earlier, later) -> earlier + ", and in another variant " + later);
  }

  private static List<Long> listLowerBounds(CampaignResult result) {
    return Stream.concat(
            result.rows().stream().map(CampaignRow::totals), Stream.of(result.totals()))
        .map(totals -> LossBounds.ZERO.add(totals.lossBounds()).lower())
        .toList();
  }

  private static void addCorrections(
      List<String> corrections,
      String prefix,
      Map<String, String> publishedValues,
      Map<String, String> currentValues) {
    Stream.concat(publishedValues.keySet().stream(), currentValues.keySet().stream())
        .distinct()
        .forEach(
            subject ->
                addCorrection(
                    corrections,
                    prefix + subject,
                    publishedValues.getOrDefault(subject, UNKNOWN),
                    currentValues.getOrDefault(subject, UNKNOWN)));
  }

  private static String formatBounds(@Nullable LossBounds bounds) {
    return bounds == null
        ? UNKNOWN
        : Numbers.formatCount(bounds.lower()) + " to " + Numbers.formatCount(bounds.upper());
  }

  private static void addCorrection(
      List<String> corrections, String subject, String publishedValue, String currentValue) {
    if (!publishedValue.equals(currentValue)) {
      corrections.add(
          "%s: with the corrected campaign rules, %s is %s (published: %s)"
              .formatted(CampaignFiles.CAMPAIGN_JSON, subject, currentValue, publishedValue));
    }
  }

  /**
   * Under every rule set, a no means a missing ack, and a yes that every fault meets the bound.
   * Earlier bounds omitted the uncovered rounds of other variants.
   */
  private boolean hasPossibleAnswers(CampaignResult expected) {
    List<ProfileSummary> tested =
        expected.describeProfiles().stream()
            .map(ProfileView::getProfile)
            .filter(ProfileSummary::isUnderTest)
            .toList();
    AnswerRules rules = new AnswerRules(tested, expected.targetBound());
    for (int index = 0; index < tested.size(); index++) {
      String answer = getPublishedAnswer(index);
      ProfileSummary profile = tested.get(index);
      if (answer.equals(Answer.NO.getLabel()) != (rules.decideAnswer(profile) == Answer.NO)
          || (answer.equals(Answer.YES.getLabel())
              && !rules.meetsBoundForEveryFault(profile)
              && profile.rows().stream().allMatch(row -> row.sharedUncoveredRounds() == 0))) {
        return false;
      }
    }
    return true;
  }

  private String getPublishedAnswer(int profileIndex) {
    return document.path("profiles").path(profileIndex).path("answer").asText();
  }

  private CampaignResult computeResult(List<TrialSummary> trials) {
    return CampaignResult.of(
        published.campaigns(), published.settings(), trials, published.targetBound());
  }

  private static CampaignResult parsePublished(JsonNode document, boolean format1) {
    ObjectNode completed = document.deepCopy();
    completed.remove(PRESENTATION_FIELDS);
    if (format1) {
      completed.put("target_bound", Answer.DEFAULT_TARGET);
    }
    for (JsonNode trial : completed.path("trials")) {
      trial
          .path("attempts")
          .forEach(attempt -> setProperty(attempt, "diagnosis", completed.nullNode()));
      if (format1) {
        setProperty(trial, "campaign_id", document.requiredAt("/campaigns/0/campaign_id"));
        trial
            .path("attempts")
            .forEach(attempt -> setProperty(attempt, "evidence", createEvidence(attempt)));
      }
    }
    return Json.getMapper().convertValue(completed, CampaignResult.class);
  }

  /** Format 1 has one round, whose verdict and reasons are the attempt's. */
  private static JsonNode createEvidence(JsonNode attempt) {
    ObjectNode round = Json.getMapper().createObjectNode();
    round.set("verdict", attempt.required("verdict"));
    round.set("reasons", attempt.required("reasons"));
    round.set("loss_bounds", attempt.get("loss_bounds"));
    RoundTally rounds =
        SampleRules.tallyRounds(
            1,
            List.of(Json.getMapper().convertValue(round, TrialResult.Round.class)),
            SampleRules::classifyRound);
    ObjectNode evidence = Json.getMapper().valueToTree(AttemptEvidence.NONE);
    return evidence.set("rounds", Json.getMapper().valueToTree(rounds));
  }

  private static void setProperty(JsonNode parent, String name, JsonNode value) {
    if (parent instanceof ObjectNode object) {
      object.set(name, value);
    }
  }

  private boolean matchesRecording(AttemptSummary entry, AttemptSummary current) {
    Counts counts = current.counts();
    return hasSameRecording(entry, current)
        && (entry.verdict() == Verdict.LOSS) == (current.verdict() == Verdict.LOSS)
        && Objects.equals(
            entry.counts(),
            counts == null ? null : Format1Migration.computePublishedCounts(counts));
  }

  private static boolean hasSameRecording(AttemptSummary entry, AttemptSummary current) {
    return Objects.equals(entry.recordingDigest(), current.recordingDigest())
        && Objects.equals(entry.calibration(), current.calibration());
  }

  /**
   * A corrected rule can change the conclusions, so {@code entry} may instead equal the published
   * {@code result.json}, which verification compares with the recording.
   */
  private static boolean matchesPublishedResult(
      AttemptSummary entry, AttemptSummary current, Path campaignDirectory) {
    List<JsonNode> conclusions = listConclusions(entry);
    if (conclusions.equals(listConclusions(current))) {
      return true;
    }
    try {
      Path file = campaignDirectory.resolve(entry.directory()).resolve(TrialFiles.RESULT);
      JsonNode result = Json.getMapper().readTree(file.toFile());
      return conclusions.equals(listConclusions(result, result));
    } catch (IOException | IllegalArgumentException missingOrMalformed) {
      return false;
    }
  }

  private static List<JsonNode> listConclusions(AttemptSummary attempt) {
    JsonNode entry = Json.fromBytes(Json.toBytes(attempt), JsonNode.class);
    return listConclusions(entry, entry.path("evidence"));
  }

  private static List<JsonNode> listConclusions(JsonNode attempt, JsonNode evidence) {
    return List.of(
        attempt.path("verdict"),
        attempt.path("reasons"),
        attempt.path("counts"),
        attempt.path("loss_bounds"),
        evidence.path("round_loss"));
  }

  /** Earlier formats split a campaign's profile by its settings, as separate builds still are. */
  private TrialSummary separateBySettings(TrialSummary trial) {
    JsonNode settings = published.settings().get(trial.settingsDigest());
    return settings == null
        ? trial
        : trial.withBuildVersion(
            trial.buildVersion() + "/" + RecordedSettings.computeDigestWithoutFault(settings));
  }

  private static TrialSummary retainConclusive(TrialSummary trial) {
    return trial.withAttempts(
        trial.attempts().stream().filter(attempt -> attempt.verdict().isConclusive()).toList());
  }

  private static Set<Sum> listSums(CampaignResult result) {
    Set<Sum> sums = new HashSet<>(Set.of(new Sum(List.of(), result.totals())));
    for (CampaignRow row : result.rows()) {
      sums.add(new Sum(createKey(row), row.totals()));
    }
    return sums;
  }

  private static List<String> createKey(CampaignRow row) {
    return List.of(
        row.profile(),
        String.valueOf(row.variant()),
        Phrases.describeFault(row.withFaultLabel(null)),
        row.settingsDigest());
  }

  private record Sum(
      List<String> rowKey, int failovers, int failoversWithLoss, @Nullable Counts counts) {
    Sum(List<String> rowKey, CampaignTotals totals) {
      this(rowKey, totals.failovers(), totals.failoversWithLoss(), totals.counts());
    }
  }
}
