package org.lossmeter.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.Verdict;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The options with which {@code campaign} and {@code report} decide on a yes. */
final class AnswerOptionsMixin {
  /** A nightly job that runs nothing must not pass on an earlier night's answer. */
  private static final Duration MAX_SEAL_AGE = Duration.ofHours(24);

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
          "Allow a yes without this unsealed or uncollected campaign. Its known losses still count.")
  List<String> excludedIds = new ArrayList<>();

  int decideExitCode(CampaignResult result) {
    int verdictCode = VerdictExitCode.of(result.verdict());
    if (requiredAnswer == null) {
      return verdictCode;
    }
    if (!result.profiles().isEmpty()
        && result.profiles().stream().allMatch(profile -> profile.answer() == Answer.YES)) {
      return ExitCode.OK;
    }
    return verdictCode == ExitCode.OK ? VerdictExitCode.of(Verdict.INCONCLUSIVE) : verdictCode;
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
