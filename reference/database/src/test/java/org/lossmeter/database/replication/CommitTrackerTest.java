package org.lossmeter.database.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.EventKinds;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;

class CommitTrackerTest {
  private final List<String> eventKinds = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"ASYNC, 90, 90", "SEMI_SYNC, 90, 50", "SEMI_SYNC, 40, 40", "SYNC, 90, 20"})
  void shouldCommitWhatThePrimaryAndTheModesReplicasConfirmed(
      ReplicationMode mode, long localOffset, long expectedOffset) {
    CommitTracker tracker = createTracker(mode, null);
    tracker.recordAppend(100, 0);
    tracker.recordAck("first", 20);
    tracker.recordAck("second", 50);
    tracker.recordAck("outside-the-replica-set", 100);

    assertThat(tracker.advanceCommitOffset(localOffset, Long.MAX_VALUE)).isEqualTo(expectedOffset);
    assertThat(eventKinds).isEmpty();
  }

  @Test
  void shouldFallBackAfterTheTimeoutAndResumeOnceAReplicaCatchesUp() {
    CommitTracker tracker = createTracker(ReplicationMode.SEMI_SYNC, Duration.ofNanos(1000));
    tracker.recordAppend(10, 0);
    tracker.recordAppend(20, 500);
    tracker.recordAck("first", 10);

    assertThat(tracker.advanceCommitOffset(20, 1499)).isEqualTo(10);
    assertThat(tracker.advanceCommitOffset(20, 1500)).isEqualTo(20);
    tracker.resumeIfCaughtUp(30, 1600);
    assertThat(tracker.getEffectiveMode()).isEqualTo(ReplicationMode.ASYNC);

    tracker.recordAck("second", 20);
    tracker.resumeIfCaughtUp(30, 1700);
    assertThat(tracker.advanceCommitOffset(30, 1700)).isEqualTo(20);
    assertThat(eventKinds)
        .containsExactly(EventKinds.FALLBACK_TO_ASYNC, EventKinds.SEMI_SYNC_RESUMED);
  }

  private CommitTracker createTracker(ReplicationMode mode, Duration fallbackTimeout) {
    return new CommitTracker(
        new ReplicationSettings(mode, fallbackTimeout, AckPoint.FSYNC, Duration.ofSeconds(1)),
        List.of("first", "second"),
        (kind, details) -> eventKinds.add(kind));
  }
}
