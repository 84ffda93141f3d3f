package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.simulation.kernel.Seeds;

/** Runs {@code -Dtwin.seeds} pairs of {@link TwinRuns} from {@code -Dtwin.firstSeed} on. */
@Tag("extended")
class TwinSimulationTest {
  @Test
  void failureOfTheHarnessRemovesOnlyEvidenceOfSafety() {
    Seeds seeds = Seeds.readProperties("twin", 0, TwinRuns.COMBINATION_COUNT);
    List<TwinRuns.Summary> pairs = seeds.runAll(TwinRuns::runSeed);

    for (TwinRuns.Subject subject : TwinRuns.Subject.values()) {
      List<TwinRuns.Summary> failed =
          pairs.stream()
              .filter(pair -> pair.subject() == subject && pair.recorded() != null)
              .toList();
      long findingCount = failed.stream().filter(pair -> !pair.reference().isEmpty()).count();
      long recordedCount = failed.stream().filter(pair -> !pair.recorded().isEmpty()).count();
      System.out.printf(
          "%s: %d pairs with a failure, %d with a finding, %d of them recorded before the failure%n",
          subject, failed.size(), findingCount, recordedCount);
      assertThat(subject == TwinRuns.Subject.NOTHING ? failed.size() - findingCount : recordedCount)
          .as("pairs that test %s", subject)
          .isGreaterThanOrEqualTo(seeds.count() / 50);
    }
  }
}
