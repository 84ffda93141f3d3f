package org.lossmeter.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.ProfileAnswer;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.report.view.ThresholdText;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.Threshold;
import org.lossmeter.result.ThresholdCheck;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.ThresholdRules;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The options with which {@code campaign} and {@code report} decide on a yes. */
final class AnswerOptionsMixin {
  /** A nightly job that runs nothing must not pass on an earlier campaign's answer. */
  private static final Duration MAX_SEAL_AGE = Duration.ofHours(24);

  private static final Pattern PERCENTAGE = Pattern.compile("([0-9]*\\.?[0-9]+)%");

  private enum RequiredAnswer {
    YES
  }

  @Option(
      names = "--require",
      paramLabel = "yes",
      description = "Exit with 0 only if every profile under test has the answer yes.")
  @Nullable RequiredAnswer requiredAnswer;

  @Option(
      names = "--exclude",
      paramLabel = "ID",
      split = ",",
      description =
          "Allow a yes although this campaign is unfinished or has an unresolved round. Its losses still count.")
  List<String> excludedIds = new ArrayList<>();

  @Option(
      names = "--bound",
      paramLabel = "PERCENT",
      description =
          "The target for the 95%% bound on the share of failovers that lose writes. Default: that of the campaign, or 1%%.")
  @Nullable String bound;

  @Option(
      names = "--threshold",
      paramLabel = "METRIC=LIMIT",
      // An empty element stays in the value and is refused, so that unset variables open no gate.
      split = "(?<=[^,]),(?=[^,])",
      splitSynopsisLabel = ",",
      converter = ThresholdConverter.class,
      description =
          "Exit with 5 instead of 0 if a profile under test exceeds LIMIT under any fault, as in downtime_p99=10s or latency_p50=5ms.")
  List<Threshold> thresholds = new ArrayList<>();

  /** Returns null without {@code --bound}. */
  @Nullable Double parseBound() {
    if (bound == null) {
      return null;
    }
    Matcher matcher = PERCENTAGE.matcher(bound);
    double probability =
        matcher.matches() ? new BigDecimal(matcher.group(1)).movePointLeft(2).doubleValue() : 0;
    if (probability < Answer.MIN_TARGET || probability >= 1) {
      throw new UsageException(
          "--bound is '"
              + bound
              + "'; expected a percentage from "
              + Phrases.formatPercent(Answer.MIN_TARGET)
              + " to below 100%, such as 1%");
    }
    return probability;
  }

  /** Also prints the result of each threshold to stderr. */
  int decideExitCode(CampaignResult result) {
    int exitCode = decideAnswerExitCode(result);
    if (thresholds.isEmpty()) {
      return exitCode;
    }
    List<ThresholdCheck> checks =
        ThresholdRules.checkThresholds(
            result.describeProfiles().stream().map(ProfileView::getProfile).toList(), thresholds);
    checks.stream().map(ThresholdText::describeCheck).forEach(System.err::println);
    return exitCode == ExitCode.OK && !checks.stream().allMatch(ThresholdCheck::passed)
        ? VerdictExitCode.of(Verdict.INCONCLUSIVE)
        : exitCode;
  }

  private int decideAnswerExitCode(CampaignResult result) {
    int verdictCode = VerdictExitCode.of(result.verdict());
    if (requiredAnswer == null) {
      return verdictCode;
    }
    if (!result.profiles().isEmpty()
        && result.profiles().stream()
            .allMatch(profile -> profile.answer() == Answer.YES || isSuperseded(profile, result))) {
      return ExitCode.OK;
    }
    return verdictCode == ExitCode.OK ? VerdictExitCode.of(Verdict.INCONCLUSIVE) : verdictCode;
  }

  /** A variant of an earlier format can get no yes, so one that found nothing needs none. */
  private static boolean isSuperseded(ProfileAnswer profile, CampaignResult result) {
    return profile.legacyFormat()
        && profile.answer() == Answer.NOT_YET
        && profile.unresolvedRounds() == 0
        && result.profiles().stream()
            .anyMatch(other -> other.answer() == Answer.YES && other.name().equals(profile.name()));
  }

  /** Like {@link #decideExitCode}, but the required yes must also be recent at {@code now}. */
  int decideRecentExitCode(CampaignResult result, Instant now) {
    int exitCode = decideExitCode(result);
    Optional<CampaignSeal> expired =
        CampaignSeal.findFinalSeal(result.campaigns().get(0).seals())
            .filter(seal -> Instant.parse(seal.sealedAt()).plus(MAX_SEAL_AGE).isBefore(now));
    if (requiredAnswer == null || exitCode != ExitCode.OK || expired.isEmpty()) {
      return exitCode;
    }
    System.err.println(
        "lossmeter: --require yes fails, because campaign %s was sealed at %s, over %s hours ago; give each campaign its own --output"
            .formatted(
                expired.get().campaignId(), expired.get().sealedAt(), MAX_SEAL_AGE.toHours()));
    return VerdictExitCode.of(Verdict.INCONCLUSIVE);
  }
}
