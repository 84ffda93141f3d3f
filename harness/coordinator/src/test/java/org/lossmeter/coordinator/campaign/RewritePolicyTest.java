package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.result.Verdict;

class RewritePolicyTest {
  @ParameterizedTest
  @CsvSource({"302,302", "100000,500"})
  void batchesAttemptsOfLargeCampaignsOnly(int trialCount, int expectedRewriteCount) {
    RewritePolicy policy = new RewritePolicy(trialCount);
    int rewriteCount = 0;
    for (int index = 0; index < trialCount; index++) {
      policy.recordAttempt("safe", AttemptSummaries.createSummary(Verdict.ZERO_LOSS));
      if (policy.isRewriteDue()) {
        policy.recordRewrite();
        rewriteCount++;
      }
    }

    assertThat(rewriteCount).isEqualTo(expectedRewriteCount);
  }

  @ParameterizedTest
  @CsvSource({"ZERO_LOSS,false", "LOSS,true", "INVALID,true"})
  void publishesFirstLossOrUnresolvedAttemptAtOnce(Verdict verdict, boolean expected) {
    RewritePolicy policy = new RewritePolicy(100_000);
    policy.recordAttempt("safe", AttemptSummaries.createSummary(Verdict.ZERO_LOSS));
    policy.recordRewrite();

    policy.recordAttempt("safe", AttemptSummaries.createSummary(verdict));

    assertThat(policy.isRewriteDue()).isEqualTo(expected);
  }
}
