package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.legacy.LegacyImporter;

/**
 * A {@code campaign.json} of formats 1 to 7. It supplies the plan, and {@link LegacyImporter} each
 * attempt.
 */
record LegacyCampaign(Path directory, JsonNode document) {
  /** Returns the result that the current campaign rules give for the imported attempts. */
  CampaignResult importCampaign() throws IOException {
    List<CampaignInfo> campaigns = new ArrayList<>();
    for (JsonNode campaign : document.required("campaigns")) {
      campaigns.add(
          new CampaignInfo(
              campaign.required("campaign_id").asText(), campaign.required("started_at").asText()));
    }
    Map<String, JsonNode> settings = new HashMap<>();
    document.required("settings").forEachEntry(settings::put);
    return CampaignResult.of(
        campaigns,
        settings,
        ParallelAnalysis.mapInputs(
            document.required("trials").valueStream().toList(), this::importTrial),
        document.path("target_bound").asDouble(Answer.DEFAULT_TARGET));
  }

  /** Compares the stored entries with {@code imported}, and the stored sums with the entries. */
  List<String> listProblems(CampaignResult imported) throws IOException {
    List<String> problems = new ArrayList<>();
    for (int trialIndex = 0; trialIndex < imported.trials().size(); trialIndex++) {
      TrialSummary trial = imported.trials().get(trialIndex);
      for (int index = 0; index < trial.attempts().size(); index++) {
        AttemptSummary attempt = trial.attempts().get(index);
        JsonNode entry = document.path("trials").get(trialIndex).path("attempts").get(index);
        // A killed coordinator may have replaced an invalid recording without listing the new one.
        boolean replaceable = trial.pending() && !entry.has("counts");
        if (!replaceable && !matchesAttempt(entry, attempt)) {
          problems.add(attempt.directory() + ": " + Verification.ENTRY_PROBLEM);
        } else if (attempt.recordingDigest() != null && !attempt.evidence().legacyFormat()) {
          problems.add(
              "%s: the recording is newer than campaign.json's format_version %s"
                  .formatted(attempt.directory(), document.path("format_version").asInt()));
        }
      }
    }
    if (problems.isEmpty() && !(hasConsistentSums() && hasPossibleConclusions())) {
      problems.add(Verification.TOTALS_PROBLEM);
    }
    return problems;
  }

  /** Names the verdict and each answer of {@code document} that {@code imported} does not have. */
  static List<String> listCorrections(JsonNode document, CampaignResult imported) {
    List<String> corrections = new ArrayList<>();
    String verdict = imported.verdict().getLabel();
    if (!verdict.equals(document.path("verdict").asText())) {
      corrections.add(formatCorrection("the verdict", verdict, document.path("verdict").asText()));
    }
    Lists.groupBy(
            document.path("profiles").valueStream().toList(),
            profile -> profile.path("name").asText())
        .forEach(
            (name, variants) -> {
              String stored =
                  joinAnswers(variants.stream().map(profile -> profile.path("answer").asText()));
              String current =
                  joinAnswers(
                      imported.profiles().stream()
                          .filter(profile -> profile.name().equals(name))
                          .map(profile -> profile.answer().getLabel()));
              if (!stored.equals(current)) {
                corrections.add(
                    formatCorrection("the answer for profile " + name, current, stored));
              }
            });
    return corrections;
  }

  private static String joinAnswers(Stream<String> answers) {
    return answers.distinct().collect(Collectors.joining(", and in another variant "));
  }

  private static String formatCorrection(String subject, String current, String stored) {
    return "%s: %s is %s (stored: %s)"
        .formatted(CampaignFiles.CAMPAIGN_JSON, subject, current, stored);
  }

  private TrialSummary importTrial(JsonNode trial) throws IOException {
    List<AttemptSummary> attempts = new ArrayList<>();
    for (JsonNode entry : trial.required("attempts")) {
      AttemptSummary attempt =
          AttemptReader.readSummary(
              directory, directory.resolve(entry.required("directory").asText()));
      attempts.add(keepUnresolvedRounds(applyStoredClasses(attempt, entry), entry));
    }
    return new TrialSummary(
        trial.path("campaign_id").asText(document.requiredAt("/campaigns/0/campaign_id").asText()),
        trial.required("trial_id").asText(),
        trial.required("profile").asText(),
        trial.required("fault").asText(),
        Json.getMapper().convertValue(trial.required("expectation"), Expectation.class),
        trial.required("settings_digest").asText(),
        trial.required("build_version").asText(),
        attempts,
        trial.path("pending").asBoolean());
  }

  /** Only the entry shows which inconclusive rounds version 0.3.0 explained by a failed machine. */
  private AttemptSummary applyStoredClasses(AttemptSummary attempt, JsonNode entry) {
    JsonNode stored = entry.at("/evidence/rounds");
    RoundTally rounds = attempt.evidence().rounds();
    if (document.path("format_version").asInt() != LegacyImporter.LAST_FORMAT_VERSION
        || !hasSameRecording(entry, attempt)
        || stored.path("inconclusive").asInt() != rounds.inconclusive()) {
      return attempt;
    }
    ObjectNode merged = Json.getMapper().valueToTree(rounds);
    Stream.of("unresolved", "uncovered")
        .forEach(name -> merged.put(name, stored.path(name).asInt()));
    return attempt.withEvidence(
        attempt.evidence().withRounds(Json.getMapper().convertValue(merged, RoundTally.class)));
  }

  /** No checksum covers {@code result.json}, which may have lost a reason that the entry has. */
  private static AttemptSummary keepUnresolvedRounds(AttemptSummary attempt, JsonNode entry) {
    List<String> labels = attempt.reasons().stream().map(Reason::getLabel).toList();
    if (!hasSameRecording(entry, attempt)
        || entry.path("reasons").valueStream().map(JsonNode::asText).allMatch(labels::contains)) {
      return attempt;
    }
    int storedCount = entry.at("/evidence/rounds/unresolved").asInt();
    return attempt.withEvidence(
        attempt
            .evidence()
            .withRounds(attempt.evidence().rounds().withUnresolvedAtLeast(storedCount)));
  }

  private static boolean hasSameRecording(JsonNode entry, AttemptSummary attempt) {
    return Objects.equals(entry.path("recording_digest").textValue(), attempt.recordingDigest());
  }

  /**
   * The entry repeats the stored {@code result.json}, which verification compares with the recount.
   */
  private boolean matchesAttempt(JsonNode entry, AttemptSummary attempt) throws IOException {
    JsonNode result =
        Json.getMapper()
            .readTree(directory.resolve(attempt.directory()).resolve(TrialFiles.RESULT).toFile());
    JsonNode calibration =
        Json.fromBytes(Json.toBytes(attempt), JsonNode.class).path("calibration");
    return hasSameRecording(entry, attempt)
        && entry.path("calibration").equals(calibration)
        && entry.at("/evidence/round_loss").equals(result.path("round_loss"))
        && Stream.of("verdict", "reasons", "counts", "loss_bounds")
            .allMatch(name -> entry.path(name).equals(result.path(name)));
  }

  private boolean hasConsistentSums() {
    JsonNode totals = document.path("totals");
    List<JsonNode> entries = listEntries(trial -> true);
    long conclusiveCount =
        sumValues(entries, "/evidence/rounds/conclusive")
            + Lists.countMatches(entries, entry -> !entry.has("evidence") && isConclusive(entry));
    long lostCount = sumValues(entries, "/counts/lost");
    List<JsonNode> rows =
        document
            .path("rows")
            .valueStream()
            .map(row -> row.has("totals") ? row.get("totals") : row)
            .toList();
    return Stream.of(List.of(totals), rows)
        .allMatch(
            parts ->
                sumValues(parts, "/failovers") + sumValues(parts, "/recoveries") == conclusiveCount
                    && sumValues(parts, "/counts/lost") == lostCount
                    && (!totals.has("loss_bounds")
                        || sumValues(parts, "/loss_bounds/lower")
                            == lostCount + sumValues(entries, "/evidence/round_loss/lower")));
  }

  /** Every version gave zero loss only without a finding, and a yes only within the bound. */
  private boolean hasPossibleConclusions() {
    String verdict = document.path("verdict").asText();
    boolean hasLoss =
        listEntries(
                trial ->
                    trial.path("expectation").asText().equals(Expectation.ZERO_LOSS.getLabel()))
            .stream()
            .anyMatch(
                entry ->
                    entry.at("/counts/lost").asLong()
                            + entry.at("/evidence/rounds/with_loss").asLong()
                        > 0);
    return verdict.equals(Verdict.LOSS.getLabel()) == hasLoss
        && (!verdict.equals(Verdict.ZERO_LOSS.getLabel()) || document.path("findings").isEmpty())
        && document
            .path("profiles")
            .valueStream()
            .filter(profile -> profile.path("answer").asText().equals(Answer.YES.getLabel()))
            .allMatch(this::meetsTargetBound);
  }

  private boolean meetsTargetBound(JsonNode profile) {
    return document
        .path("rows")
        .valueStream()
        .filter(
            row ->
                row.path("profile").equals(profile.path("name"))
                    && row.path("variant").equals(profile.path("variant")))
        .allMatch(
            row ->
                row.path("loss_probability_bound").asDouble(1)
                    <= document.path("target_bound").asDouble());
  }

  private List<JsonNode> listEntries(Predicate<JsonNode> trialFilter) {
    return document
        .path("trials")
        .valueStream()
        .filter(trialFilter)
        .flatMap(trial -> trial.path("attempts").valueStream())
        .toList();
  }

  private static boolean isConclusive(JsonNode entry) {
    return List.of(Verdict.LOSS.getLabel(), Verdict.ZERO_LOSS.getLabel())
        .contains(entry.path("verdict").asText());
  }

  private static long sumValues(List<JsonNode> elements, String pointer) {
    return elements.stream().mapToLong(element -> element.at(pointer).asLong()).sum();
  }
}
