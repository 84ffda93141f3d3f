package org.lossmeter.rules.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;

/** Merges the versions of one round that a killed campaign of 0.3.0 left behind. */
class LegacyFindingsTest {
  private static final String WITHDRAWN = formatVersion(1, 50, 90, "unread_primary", false);
  private static final String CORRECTED = formatVersion(2, 20, 20, "no_failover", false);
  private static final String DAMAGE = formatVersion(0, 0, 0, "anomaly", false);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void highestRevisionReplacesTheOthersInAnyOrder(int first, int second) throws IOException {
    List<String> versions = List.of(WITHDRAWN, CORRECTED);

    assertCorrected(mergeVersions(versions.get(first), versions.get(second)), Reason.NO_FAILOVER);
  }

  @ParameterizedTest
  @CsvSource({"0,1,2", "0,2,1", "1,0,2", "1,2,0", "2,0,1", "2,1,0"})
  void findingWithoutARevisionOutlastsEveryMerge(int first, int second, int third)
      throws IOException {
    List<String> versions = List.of(WITHDRAWN, CORRECTED, DAMAGE);

    assertCorrected(
        mergeVersions(versions.get(first), versions.get(second), versions.get(third)),
        Reason.NO_FAILOVER,
        Reason.ANOMALY);
  }

  @Test
  void permanentReasonOutlastsItsRevision() throws IOException {
    assertCorrected(
        mergeVersions(formatVersion(1, 50, 90, "anomaly", true), CORRECTED),
        Reason.NO_FAILOVER,
        Reason.ANOMALY);
  }

  private static void assertCorrected(RoundFindings round, Reason... expectedReasons) {
    assertThat(round.reasons()).containsExactlyInAnyOrder(expectedReasons);
    assertThat(round.lossBounds()).isEqualTo(new LossBounds(20, 20));
    assertThat(round.issued()).isEqualTo(20);
    assertThat(round.lostWrites()).containsExactly(new IdentityRange(1, 1, 20));
  }

  private RoundFindings mergeVersions(String... versions) throws IOException {
    for (int index = 0; index < versions.length; index++) {
      Files.writeString(directory.resolve("1-%064x.json".formatted(index)), versions[index]);
    }
    List<RoundFindings> rounds = LegacyFindings.readFindings(directory);
    assertThat(rounds).hasSize(1);
    return rounds.get(0);
  }

  private static String formatVersion(
      int revision, long lower, long upper, String reason, boolean permanent) {
    String range = "{'client_id': 1, 'first_sequence': 1, 'last_sequence': " + lower + "}";
    return """
        {'number': 1, 'finished': true, 'revision': %1$d, 'issued': %3$d, 'acknowledged': %3$d,
         'acknowledged_log_only': 0, 'uncovered_absent': 0,
         'loss_bounds': {'lower': %2$d, 'upper': %3$d}, 'lost_writes': [%5$s],
         'reasons': ['%4$s'], 'reason_details': ['%4$s'], 'permanent_reasons': [%6$s]}
        """
        .formatted(
            revision,
            lower,
            upper,
            reason,
            lower == 0 ? "" : range,
            permanent ? "'" + reason + "'" : "")
        .replace('\'', '"');
  }
}
