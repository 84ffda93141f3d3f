package org.lossmeter.recording;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;

class RoundFindingsRevisionTest {
  private final RoundFindings withdrawn =
      createFindings(50, 90, Reason.UNREAD_PRIMARY).withRevision(1);
  private final RoundFindings corrected =
      createFindings(20, 20, Reason.NO_FAILOVER).withRevision(2);
  private final RoundFindings restoreDamage = createFindings(0, 0, Reason.ANOMALY);

  @Test
  void highestRevisionReplacesTheOthersInAnyOrder() {
    assertThat(RoundFindings.mergeByRound(List.of(withdrawn, corrected)))
        .containsExactly(corrected);
    assertThat(RoundFindings.mergeByRound(List.of(corrected, withdrawn)))
        .containsExactly(corrected);
  }

  @ParameterizedTest
  @CsvSource({"0,1,2", "0,2,1", "1,0,2", "1,2,0", "2,0,1", "2,1,0"})
  void findingWithoutARevisionOutlastsEveryMerge(int first, int second, int third) {
    List<RoundFindings> versions = List.of(withdrawn, corrected, restoreDamage);
    RoundFindings merged =
        RoundFindings.mergeByRound(List.of(versions.get(first), versions.get(second))).get(0);
    RoundFindings stored = Json.fromBytes(Json.toBytes(merged), RoundFindings.class);

    RoundFindings result = RoundFindings.mergeByRound(List.of(stored, versions.get(third))).get(0);

    assertThat(result.reasons()).containsExactlyInAnyOrder(Reason.NO_FAILOVER, Reason.ANOMALY);
    assertThat(result.lossBounds()).isEqualTo(corrected.lossBounds());
    assertThat(result.lostWrites()).isEqualTo(corrected.lostWrites());
  }

  @Test
  void findingsWithoutARevisionKeepTheirFormat() {
    RoundFindings merged = RoundFindings.mergeByRound(List.of(restoreDamage, restoreDamage)).get(0);

    assertThat(new String(Json.toBytes(merged), StandardCharsets.UTF_8))
        .doesNotContain("revision", "permanent_reasons");
  }

  private static RoundFindings createFindings(long lower, long upper, Reason reason) {
    return new RoundFindings(
        1,
        true,
        upper,
        upper,
        0,
        0,
        new LossBounds(lower, upper),
        List.of(reason),
        List.of(reason.name()),
        lower == 0 ? List.of() : List.of(new IdentityRange(1, 1, lower)));
  }
}
