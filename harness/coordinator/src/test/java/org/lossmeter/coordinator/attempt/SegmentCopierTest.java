package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.control.SegmentStore;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.rules.history.SyntheticHistory;

/** The segments are already stored, as they are when a coordinator resumes. */
class SegmentCopierTest {
  private final Semaphore backlogPermits = new Semaphore(0);

  private Executor executor = Runnable::run;
  @TempDir Path directory;

  @Test
  void newRoundsNeedNoPermit() throws IOException {
    SegmentCopier copier = createCopier(2);

    copier.judgeSegments(Duration.ZERO);

    assertThat(RoundFindings.sumLossBounds(copier.getFindings().rounds()).lower()).isEqualTo(2 * 7);
  }

  @Test
  void backlogDelaysNoPollWhileOtherAttemptsCatchUp() throws IOException {
    SegmentCopier copier = createCopier(5);

    copier.judgeSegments(Duration.ZERO);
    assertThat(copier.getFindings().segmentCount()).isZero();
    assertThat(directory.resolve(SegmentCopier.FINDINGS_DIRECTORY)).doesNotExist();

    backlogPermits.release();
    // Each poll with a permit judges at least one round.
    for (int index = 0; index < 5; index++) {
      copier.judgeSegments(Duration.ZERO);
    }
    assertThat(copier.getFindings().segmentCount()).isEqualTo(5);
    assertThat(RoundFindings.sumLossBounds(copier.getFindings().rounds()).lower()).isEqualTo(5 * 7);
    assertThat(backlogPermits.availablePermits()).isOne();
  }

  @Test
  void recordingSupersedesABacklog() throws IOException {
    SegmentCopier copier = createCopier(5);
    copier.judgeSegments(Duration.ZERO);
    backlogPermits.release();

    copier.deleteCopies();
    copier.judgeSegments(Duration.ZERO);

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void slowCheckerDelaysNoPoll() throws IOException {
    List<Runnable> tasks = new ArrayList<>();
    executor = tasks::add;
    SegmentCopier copier = createCopier(2);

    copier.judgeSegments(Duration.ZERO);
    copier.judgeSegments(Duration.ofDays(1));
    assertThat(copier.getFindings().segmentCount()).isZero();
    assertThat(tasks).hasSize(1);

    tasks.get(0).run();
    assertThat(RoundFindings.sumLossBounds(copier.getFindings().rounds()).lower()).isEqualTo(2 * 7);
  }

  @Test
  void recordingSupersedesASlowChecker() throws IOException {
    List<Runnable> tasks = new ArrayList<>();
    executor = tasks::add;
    SegmentCopier copier = createCopier(2);
    copier.judgeSegments(Duration.ZERO);

    copier.deleteCopies();
    tasks.get(0).run();
    copier.judgeSegments(Duration.ZERO);

    assertThat(directory).isEmptyDirectory();
  }

  private SegmentCopier createCopier(int roundCount) throws IOException {
    SyntheticHistory history = new SyntheticHistory();
    SegmentStore store = new SegmentStore(directory);
    for (int index = 0; index < roundCount; index++) {
      HistorySegment segment = history.closeRound(7);
      store.addFile(
          segment.id(),
          Files.write(directory.resolve("upload"), SyntheticHistory.encodeSegment(segment)));
    }
    return new SegmentCopier(
        directory, new AttemptAgents(null, "attempt", List.of()), backlogPermits, executor);
  }
}
