package org.lossmeter.oracle.tap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

class ConnectionRecorderTest {
  private final ConnectionRecorder recorder = new ConnectionRecorder();

  @Test
  void mergesOldWritesAndKeepsTheAgeOfRecentReplies() {
    for (long sequence = 1; sequence <= 1_000_000; sequence++) {
      recorder.recordWrite(7, sequence, sequence);
      recorder.setReplyMillis(sequence);
      recorder.recordReply(Reply.ACK);
    }

    assertThat(recorder.finishRanges())
        .hasSize(4025)
        .startsWith(new WriteRange(7, 1, 249, 0, Reply.ACK, 500))
        .endsWith(
            new WriteRange(7, 999_980, 999_999, 999_750, Reply.ACK, 20),
            new WriteRange(7, 1_000_000, 1_000_000, 1_000_000, Reply.ACK, 0));
  }

  @Test
  void keepsBothCopiesOfARetriedWrite() {
    recorder.recordWrite(7, 1, 0);
    recorder.recordWrite(7, 1, 0);

    assertThat(recorder.finishRanges())
        .hasSize(2)
        .containsOnly(new WriteRange(7, 1, 1, 0, Reply.NONE, 0));
  }
}
