package org.lossmeter.coordinator.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Json;
import org.lossmeter.report.campaign.ContinuedSettings;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AttemptChain;
import org.lossmeter.rules.campaign.Fingerprints;
import org.lossmeter.settings.CampaignSettings;
import org.lossmeter.settings.RemainingRounds;
import org.lossmeter.settings.TrialSettings;

/**
 * One planned trial.
 *
 * @param id unique in the campaign, and safe as a file name
 * @param autoRateLimit the upper limit of a planned {@code load.rate: auto}; null for a fixed rate
 * @param continuationLabels empty unless {@code settings} has only the remaining rounds
 */
public record CampaignTrial(
    String id,
    String profile,
    Expectation expectation,
    TrialSettings settings,
    @Nullable Long autoRateLimit,
    Map<String, String> continuationLabels) {
  public CampaignTrial(
      String id,
      String profile,
      Expectation expectation,
      TrialSettings settings,
      @Nullable Long autoRateLimit) {
    this(id, profile, expectation, settings, autoRateLimit, Map.of());
  }

  /** Returns the part of this planned trial that {@code chain} has not finished. */
  CampaignTrial selectRemainingRounds(AttemptChain chain) {
    TrialSettings remaining =
        RemainingRounds.shortenSettings(
            settings, chain.countRemainingRounds(), chain.countFinishedWrites());
    Map<String, String> labels = new HashMap<>(chain.origin().toLabels());
    labels.putAll(ContinuedSettings.createLabels(settings, remaining));
    return new CampaignTrial(id, profile, expectation, remaining, autoRateLimit, labels);
  }

  /** No planned trial's ID contains it. */
  private static final char REPEAT_SEPARATOR = '.';

  /** Returns the ID of the trial that {@code trialId} repeats, or else {@code trialId}. */
  public static String parseFirstId(String trialId) {
    int index = trialId.indexOf(REPEAT_SEPARATOR);
    return index < 0 ? trialId : trialId.substring(0, index);
  }

  /** Returns the ID of a trial that {@code --until-answer} adds. {@code number} counts from 2. */
  String formatRepeatId(int number) {
    return String.format(Locale.ROOT, "%s%s%04d", id, REPEAT_SEPARATOR, number);
  }

  /**
   * Returns the added trial {@code repeatId}, which differs from this one only in its seed. Every
   * coordinator of the campaign derives the same one.
   */
  CampaignTrial createRepeat(String repeatId) {
    int number = Integer.parseInt(repeatId.substring(id.length() + 1));
    long seed =
        new SplittableRandom(settings.seed() - number).nextLong(CampaignSettings.SEED_BOUND);
    return new CampaignTrial(
        repeatId, profile, expectation, settings.withSeed(seed), autoRateLimit);
  }

  CampaignTrial withRate(long measuredRate) {
    return new CampaignTrial(
        id,
        profile,
        expectation,
        settings.withRate(measuredRate),
        autoRateLimit,
        continuationLabels);
  }

  /**
   * Returns what is known of the system under test from the settings and, if given, {@code
   * attempt}.
   */
  Fingerprint computeFingerprint(@Nullable AttemptSummary attempt) {
    TrialSummary trial =
        new TrialSummary(
            "",
            id,
            profile,
            settings.fault().type(),
            expectation,
            "",
            BuildInfo.getVersion(),
            List.of());
    JsonNode recordedSettings = Json.fromBytes(Json.toBytes(settings), JsonNode.class);
    return attempt == null
        ? Fingerprints.ofPlan(trial, recordedSettings)
        : Fingerprints.ofAttempt(trial, recordedSettings, attempt);
  }

  /**
   * A rerun has its own seed, so that its rounds are new samples. {@code attemptNumber} counts from
   * 1.
   */
  TrialSettings createAttemptSettings(int attemptNumber) {
    SplittableRandom seeds = new SplittableRandom(settings.seed());
    long seed = settings.seed();
    for (int number = 1; number < attemptNumber; number++) {
      seed = seeds.nextLong(CampaignSettings.SEED_BOUND);
    }
    return settings.withSeed(seed);
  }
}
