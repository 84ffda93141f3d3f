package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.load.stream.ClientJournal;
import org.lossmeter.network.QueueBudget;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.OutcomeRange;
import org.lossmeter.recording.history.AckOrigin;

class RetryQueueTest {
  private static final long TIMEOUT_MICROS = 1_000_000;

  private final StreamReplay replay = new StreamReplay();
  private final ClientJournal journal =
      new ClientJournal(
          new int[] {1}, new long[] {100}, entry -> replay.acceptEntry("worker-1.1", entry));
  private final OutcomeRecorder recorder = new OutcomeRecorder(journal);
  private final RetryQueue queue =
      new RetryQueue(1, Duration.ofSeconds(1), recorder, QueueBudget.PROCESS);

  @BeforeEach
  void commitReservation() {
    journal.flushEntries();
    journal.handleCommit(journal.getEntryCount());
  }

  @ParameterizedTest
  @CsvSource({
    "UNANSWERED, REJECTED, UNANSWERED, first",
    "UNANSWERED, ACKNOWLEDGED, ACKNOWLEDGED, second",
    "UNCOVERED, UNANSWERED, UNCOVERED, ''",
    "UNCOVERED, ACKNOWLEDGED, ACKNOWLEDGED, second",
    "REJECTED, UNANSWERED, UNANSWERED, second",
    "REJECTED, REJECTED, REJECTED, second"
  })
  void recordsOneOutcomeForTwoAttempts(
      Outcome first, Outcome second, Outcome expected, String expectedNode) {
    addWrite();
    queue.finishAttempt(first, new AckOrigin("first", "1", ""), false, 0);
    assertThat(recorder.getResolvedCount()).isZero();
    assertThat(resendWrites()).containsExactly(1);
    queue.finishAttempt(second, new AckOrigin("second", "1", ""), false, 0);

    assertThat(resendWrites()).isEmpty();
    assertThat(listOutcomes()).containsExactly(new OutcomeRange(1, 1, 1, expected, expectedNode));
  }

  @Test
  void keepsSendOrderAndResendsNoAcknowledgedWrite() {
    addWrite();
    addWrite();
    queue.finishAttempt(Outcome.REJECTED, new AckOrigin("first", "1", ""), false, 0);
    queue.finishAttempt(Outcome.ACKNOWLEDGED, new AckOrigin("first", "1", ""), false, 0);
    assertThat(resendWrites()).containsExactly(1);
    queue.finishAttempt(Outcome.UNANSWERED, new AckOrigin("second", "1", ""), false, 0);

    assertThat(listOutcomes())
        .containsExactly(
            new OutcomeRange(1, 1, 1, Outcome.UNANSWERED, "second"),
            new OutcomeRange(1, 2, 2, Outcome.ACKNOWLEDGED, "first"));
  }

  @Test
  void retryWithoutAConnectionFailsAfterTheTimeout() {
    addWrite();
    queue.finishAttempt(Outcome.UNANSWERED, new AckOrigin("first", "1", ""), false, 0);
    queue.expireRetries(TIMEOUT_MICROS);
    assertThat(recorder.getResolvedCount()).isZero();
    queue.expireRetries(TIMEOUT_MICROS + 1);

    assertThat(listOutcomes())
        .containsExactly(new OutcomeRange(1, 1, 1, Outcome.UNANSWERED, "first"));
  }

  @Test
  void attemptInFlightOutlastsTheTimeoutAndTheEndOfTheLoad() {
    addWrite();
    queue.finishAttempt(Outcome.UNANSWERED, new AckOrigin("first", "1", ""), false, 0);
    assertThat(resendWrites()).containsExactly(1);
    queue.expireRetries(2 * TIMEOUT_MICROS);
    queue.stopRetrying(2 * TIMEOUT_MICROS);
    queue.finishAttempt(
        Outcome.ACKNOWLEDGED, new AckOrigin("second", "1", ""), false, 2 * TIMEOUT_MICROS);

    assertThat(listOutcomes())
        .containsExactly(new OutcomeRange(1, 1, 1, Outcome.ACKNOWLEDGED, "second"));
  }

  private void addWrite() {
    queue.addWrite(0, new byte[0], new byte[] {(byte) journal.issueSequence(0)}, 0);
  }

  private List<Integer> resendWrites() {
    List<Integer> sequences = new ArrayList<>();
    queue.resendWrites((clientIndex, key, value) -> sequences.add((int) value[0]));
    return sequences;
  }

  private List<OutcomeRange> listOutcomes() {
    journal.releaseReservations();
    journal.flushEntries();
    return replay.buildOutcomes().streamRanges().toList();
  }
}
