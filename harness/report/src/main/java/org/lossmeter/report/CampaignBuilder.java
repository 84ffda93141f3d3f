package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Json;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.CampaignInput;
import org.lossmeter.settings.TrialSettings;

/** Collects a campaign's planned trials and finished attempts. Thread-safe; performs no I/O. */
public final class CampaignBuilder {
  private final CampaignInfo campaign;
  private final double targetBound;
  private final Map<String, JsonNode> settingsByDigest = new HashMap<>();
  private final Map<TrialSettings, String> digestsBySettings = new HashMap<>();
  private final Map<String, TrialSummary> trialsById = new LinkedHashMap<>();

  /** The ID and the start of {@code campaign} must stay the same when it is resumed. */
  public CampaignBuilder(CampaignInfo campaign) {
    this(campaign, Answer.DEFAULT_TARGET);
  }

  public CampaignBuilder(CampaignInfo campaign, double targetBound) {
    this.campaign = campaign;
    this.targetBound = targetBound;
  }

  /** Plans a trial. Rows appear in the order of their first trial. */
  public synchronized void addTrial(
      String trialId, String profile, Expectation expectation, TrialSettings settings) {
    if (trialsById.containsKey(trialId)) {
      throw new IllegalArgumentException("trialId " + trialId + " is already planned");
    }
    String digest = digestsBySettings.computeIfAbsent(settings.withSeed(0), this::addSettings);
    trialsById.put(
        trialId,
        new TrialSummary(
            campaign.campaignId(),
            trialId,
            profile,
            settings.fault().type(),
            expectation,
            digest,
            BuildInfo.getVersion(),
            List.of()));
  }

  /** Adds an attempt to a planned trial, or replaces the one with the same directory. */
  public synchronized void addAttempt(String trialId, AttemptSummary attempt) {
    TrialSummary trial = trialsById.get(trialId);
    if (trial == null) {
      throw new IllegalArgumentException("trialId " + trialId + " is not planned");
    }
    Map<String, AttemptSummary> attemptsByDirectory = new LinkedHashMap<>();
    trial.attempts().forEach(previous -> attemptsByDirectory.put(previous.directory(), previous));
    attemptsByDirectory.put(attempt.directory(), attempt);
    trialsById.put(trialId, trial.withAttempts(List.copyOf(attemptsByDirectory.values())));
  }

  /** Marks a planned trial as {@link TrialSummary#pending}. */
  public synchronized void markPending(String trialId) {
    trialsById.computeIfPresent(trialId, (id, trial) -> trial.withPending(true));
  }

  /**
   * Returns the result so far. It is never zero loss while a planned trial lacks a conclusive
   * attempt.
   */
  public synchronized CampaignResult build() {
    return CampaignResult.of(
        List.of(campaign), settingsByDigest, List.copyOf(trialsById.values()), targetBound);
  }

  /** Returns what the checker reads of the result so far, without wording that result. */
  public synchronized CampaignInput buildInput() {
    List<TrialSummary> trials = List.copyOf(trialsById.values());
    return CampaignResult.createInput(
        List.of(campaign),
        CampaignScopes.findScope(List.of(campaign), trials),
        Map.copyOf(settingsByDigest),
        trials,
        targetBound);
  }

  private String addSettings(TrialSettings settings) {
    // Parsing the serialized form gives the node types that a recording's reader sees.
    JsonNode tree =
        RecordedSettings.removeSeed(Json.fromBytes(Json.toBytes(settings), JsonNode.class));
    String digest = RecordedSettings.computeDigest(tree);
    settingsByDigest.putIfAbsent(digest, tree);
    return digest;
  }
}
