package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.report.campaign.AutoRate;
import org.lossmeter.result.Expectation;
import org.lossmeter.settings.AttemptPlan;

/**
 * An attempt's position in its campaign. A coordinator that lost its disk can repeat a {@code
 * number}, so the directory name also holds part of the attempt ID.
 */
record AttemptKey(String trialId, int number, String attemptId) {
  static final String TRIALS_DIRECTORY_NAME = "trials";
  static final Comparator<AttemptKey> ORDER =
      Comparator.comparing(AttemptKey::trialId)
          .thenComparingInt(AttemptKey::number)
          .thenComparing(AttemptKey::attemptId);

  private static final String TRIAL_LABEL = "trial";
  private static final String NUMBER_LABEL = "attempt";
  private static final String PROFILE_LABEL = "profile";
  private static final String EXPECTATION_LABEL = "expectation";

  /** Marks an attempt that ran without an inventory, whose agent had a loopback address. */
  static final String LOCAL_AGENT_LABEL = "local_agent";

  static AttemptKey of(AttemptInfo info) {
    return parseLabels(info.attemptId(), info.labels()).orElseThrow();
  }

  /** Returns empty for the attempt of a single trial. */
  static Optional<AttemptKey> parseLabels(String attemptId, Map<String, String> labels) {
    return Optional.ofNullable(labels.get(TRIAL_LABEL))
        .map(
            trialId ->
                new AttemptKey(trialId, Integer.parseInt(labels.get(NUMBER_LABEL)), attemptId));
  }

  static boolean hasLocalAgent(AttemptInfo info) {
    return info.labels().containsKey(LOCAL_AGENT_LABEL);
  }

  static @Nullable String findTrialId(AttemptInfo info) {
    return info.labels().get(TRIAL_LABEL);
  }

  /** Returns whether {@code labels} are those of a campaign's attempt other than a calibration. */
  static boolean isUnderTestOrControl(Map<String, String> labels) {
    return hasExpectation(labels, Expectation.ZERO_LOSS)
        || hasExpectation(labels, Expectation.LOSS);
  }

  /** Returns the trial of an attempt under test or a control, which may belong to any campaign. */
  static CampaignTrial parseTrial(AttemptPlan plan) {
    return new CampaignTrial(
        Objects.requireNonNull(plan.labels().get(TRIAL_LABEL)),
        Objects.requireNonNull(plan.labels().get(PROFILE_LABEL)),
        hasExpectation(plan.labels(), Expectation.LOSS) ? Expectation.LOSS : Expectation.ZERO_LOSS,
        plan.settings(),
        /* autoRateLimit= */ null);
  }

  /** Returns the directories under {@code trials/}, including linked ones, sorted. */
  static List<Path> listDirectories(Path campaignDirectory) throws IOException {
    Path trialsDirectory = campaignDirectory.resolve(TRIALS_DIRECTORY_NAME);
    if (Files.notExists(trialsDirectory, LinkOption.NOFOLLOW_LINKS)) {
      return List.of();
    }
    requireLinkTarget(trialsDirectory);
    try (Stream<Path> paths = Files.list(trialsDirectory)) {
      List<Path> entries = paths.sorted().toList();
      entries.forEach(AttemptKey::requireLinkTarget);
      return entries.stream().filter(Files::isDirectory).toList();
    }
  }

  static Map<String, String> createLabels(
      CampaignIdentity identity, CampaignTrial trial, int number) {
    Map<String, String> labels = new HashMap<>(identity.toLabels());
    labels.putAll(trial.continuationLabels());
    labels.put(PROFILE_LABEL, trial.profile());
    labels.put(EXPECTATION_LABEL, formatExpectation(trial.expectation()));
    labels.put(TRIAL_LABEL, trial.id());
    labels.put(NUMBER_LABEL, Integer.toString(number));
    if (trial.autoRateLimit() != null) {
      labels.put(AutoRate.LIMIT_LABEL, trial.autoRateLimit().toString());
    }
    return labels;
  }

  Path resolveDirectory(Path campaignDirectory) {
    return campaignDirectory
        .resolve(TRIALS_DIRECTORY_NAME)
        .resolve(trialId + "-attempt-" + number + "-" + attemptId.substring(0, 8));
  }

  private static boolean hasExpectation(Map<String, String> labels, Expectation expectation) {
    return formatExpectation(expectation).equals(labels.get(EXPECTATION_LABEL));
  }

  private static String formatExpectation(Expectation expectation) {
    return expectation.name().toLowerCase(Locale.ROOT);
  }

  private static void requireLinkTarget(Path path) {
    if (Files.isSymbolicLink(path) && !Files.exists(path)) {
      throw new UsageException(path + " is a symbolic link whose target is missing");
    }
  }
}
