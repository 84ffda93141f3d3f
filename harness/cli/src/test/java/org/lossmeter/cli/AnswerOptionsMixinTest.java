package org.lossmeter.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.Verdict;
import picocli.CommandLine;

class AnswerOptionsMixinTest {
  private static final Instant SEAL_TIME = Instant.parse("2027-01-09T06:00:00Z");

  @ParameterizedTest
  @CsvSource({
    "ZERO_LOSS,YES YES,0",
    "INCONCLUSIVE,YES,0",
    "ZERO_LOSS,YES NOT_YET,5",
    "LOSS,YES NO,3",
    "INCONCLUSIVE,'',5"
  })
  void requiredYesNeedsEveryProfileUnderTest(
      Verdict verdict, String answers, int expectedExitCode) {
    CampaignResult result =
        createResult(
            verdict,
            Stream.of(answers.split(" ", -1))
                .filter(name -> !name.isEmpty())
                .map(Answer::valueOf)
                .toList(),
            List.of());

    assertThat(parseOptions("--require", "yes").decideExitCode(result)).isEqualTo(expectedExitCode);
    assertThat(parseOptions().decideExitCode(result)).isEqualTo(VerdictExitCode.of(verdict));
  }

  @ParameterizedTest
  @CsvSource({"safe,NOT_YET,0,0", "other,NOT_YET,0,5", "safe,NOT_YET,1,5", "safe,NO,0,5"})
  void requiredYesIgnoresOnlyACleanLegacyVariantOfTheSameProfile(
      String name, Answer answer, int unresolvedRounds, int expectedExitCode) {
    ObjectNode document =
        Json.getMapper().valueToTree(createResult(Verdict.ZERO_LOSS, List.of(), List.of()));
    document.putPOJO(
        "profiles",
        List.of(
            Map.of(
                "name",
                name,
                "answer",
                answer,
                "legacy_format",
                true,
                "unresolved_rounds",
                unresolvedRounds),
            Map.of("name", "safe", "answer", Answer.YES)));

    assertThat(
            parseOptions("--require=yes")
                .decideExitCode(Json.fromBytes(Json.toBytes(document), CampaignResult.class)))
        .isEqualTo(expectedExitCode);
  }

  /** The second seal is 12 hours later. Without trials left, it only added late evidence. */
  @ParameterizedTest
  @CsvSource({"0,PT24H,0", "0,PT24H1S,5", "1,PT36H,0", "1,PT36H1S,5"})
  void requiredYesOfACampaignExpiresADayAfterItsLastTrials(
      int remainingTrialCount, Duration age, int expectedExitCode) {
    CampaignResult result =
        createResult(
            Verdict.ZERO_LOSS,
            List.of(Answer.YES),
            List.of(
                new CampaignSeal("night", SEAL_TIME.toString(), "first", 1, remainingTrialCount),
                new CampaignSeal(
                    "night/2", SEAL_TIME.plus(Duration.ofHours(12)).toString(), "second", 2, 0)));

    assertThat(parseOptions("--require=yes").decideRecentExitCode(result, SEAL_TIME.plus(age)))
        .isEqualTo(expectedExitCode);
    assertThat(parseOptions().decideRecentExitCode(result, SEAL_TIME.plus(age))).isZero();
  }

  private static AnswerOptionsMixin parseOptions(String... arguments) {
    AnswerOptionsMixin options = new AnswerOptionsMixin();
    new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
    return options;
  }

  private static CampaignResult createResult(
      Verdict verdict, List<Answer> answers, List<CampaignSeal> seals) {
    ObjectNode result =
        Json.getMapper()
            .valueToTree(
                CampaignResult.of(
                    List.of(new CampaignInfo("night", SEAL_TIME.toString()).withSeals(seals)),
                    Map.of(),
                    List.of()));
    result.putPOJO("verdict", verdict);
    result.putPOJO("profiles", answers.stream().map(answer -> Map.of("answer", answer)).toList());
    return Json.fromBytes(Json.toBytes(result), CampaignResult.class);
  }
}
