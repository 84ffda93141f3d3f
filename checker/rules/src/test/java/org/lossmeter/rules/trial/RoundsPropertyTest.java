package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.Counts;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.result.WriteClass;

/** Compares the rules with {@link RoundsModel}, identity by identity and round by round. */
class RoundsPropertyTest {
  private final Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
  private final Set<Anomaly.Kind> anomalyKinds = EnumSet.noneOf(Anomaly.Kind.class);

  @Test
  void agreesWithModel() {
    LongStream.range(0, 2_000)
        .forEach(
            seed ->
                assertThatCode(() -> compareModel(new RoundsModel(seed)))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
    assertThat(verdicts).containsExactly(Verdict.LOSS, Verdict.INCONCLUSIVE, Verdict.ZERO_LOSS);
    assertThat(anomalyKinds).contains(Anomaly.Kind.REAPPEARED, Anomaly.Kind.DISAPPEARED);
  }

  @Test
  void filesReproduceResult(@TempDir Path parentDirectory) throws IOException {
    for (int seed = 0; seed < 10; seed++) {
      Recording recording = new RoundsModel(seed).recording;
      Path directory = parentDirectory.resolve("seed-" + seed);
      RecordingWriter.commit(directory, RecordingWriter.writeFiles(recording, directory));
      assertThat(Reconciler.reconcile(RecordingReader.read(directory)))
          .isEqualTo(Reconciler.reconcile(recording));
    }
  }

  private void compareModel(RoundsModel model) {
    Rounds rounds = new Rounds(model.recording);
    Classification classes = new Classification(rounds);
    TrialResult result = Reconciler.reconcile(model.recording);
    verdicts.add(result.verdict());
    result.anomalies().forEach(anomaly -> anomalyKinds.add(anomaly.kind()));
    assertThat(new AnomalyFinder(rounds, classes).getIdentities())
        .containsEntry(Anomaly.Kind.REAPPEARED, model.selectWrites(write -> write.reappeared))
        .containsEntry(
            Anomaly.Kind.DISAPPEARED,
            model.selectWrites(write -> !write.disappearanceRounds.isEmpty()));
    for (TrialResult.Round round : result.rounds()) {
      int number = round.number();
      for (WriteClass writeClass : WriteClass.values()) {
        assertThat(rounds.splitByRound(classes.getIdentities(writeClass)).get(number - 1))
            .isEqualTo(
                model.selectWrites(
                    write -> write.round == number && write.computeClass() == writeClass));
      }
      List<RoundsModel.Write> writes =
          model.writes.stream().filter(write -> write.round == number).toList();
      int lostCount = Lists.countMatches(writes, write -> write.computeClass() == WriteClass.LOST);
      int upperBound = Lists.countMatches(writes, write -> write.isPromised() && write.everAbsent);
      assertThat(round.counts().issued()).isEqualTo(writes.size());
      assertThat(round.lossBounds()).isEqualTo(new LossBounds(lostCount, upperBound));
      assertThat(round.verdict() == Verdict.LOSS).isEqualTo(lostCount > 0);
      if (upperBound > 0
          || model.writes.stream().anyMatch(write -> write.disappearanceRounds.contains(number))) {
        assertThat(round.verdict()).isNotEqualTo(Verdict.ZERO_LOSS);
      }
    }
    assertThat(result.rounds().stream().map(TrialResult.Round::counts).reduce(Counts::add))
        .contains(result.counts());
    assertThat(
            result.rounds().stream().map(TrialResult.Round::verdict).min(Comparator.naturalOrder()))
        .contains(result.verdict());
  }
}
