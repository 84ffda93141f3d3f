package org.lossmeter.oracle.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.oracle.tap.ConnectionRecord;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteId;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

class LateAcksTest {
  /** The tap sent the acks 1 to 10, of which 9 and 10 are unconfirmed, and saw the writes to 12. */
  @ParameterizedTest
  @CsvSource({
    "9, 13, 8", // Write 13 was unsent.
    "10, 13, 9", // The client recorded ack 9.
    "5, 13, 8", // The confirmed acks 5 to 8 remain.
    "9, 12, 10" // The tap saw every request, so no FIN was waiting.
  })
  void removesOnlyUnconfirmedAcksBeforeAnUnsentRequest(
      long firstUnanswered, long lastUnanswered, long expectedAckCount) {
    ConnectionRecord connection =
        new ConnectionRecord(
            "database-1",
            "worker-1",
            List.of(),
            List.of(
                new WriteRange(1, 1, 10, 0, Reply.ACK, 0),
                new WriteRange(1, 11, 12, 0, Reply.NONE, 0)),
            List.of(new WriteId(1, 9), new WriteId(1, 10)));
    IdentitySet unanswered = new IdentitySet();
    unanswered.addRange(1, firstUnanswered, lastUnanswered);

    WireHistory wire = new WireHistory(List.of(connection)).withoutLateAcks(unanswered);

    assertThat(wire.acknowledged.getSequences(1).nextClearBit(1)).isEqualTo(expectedAckCount + 1);
    assertThat(wire.acknowledged.countIdentities()).isEqualTo(expectedAckCount);
    assertThat(wire.lateAckCount).isEqualTo(10 - expectedAckCount);
    assertThat(wire.sent.countIdentities()).isEqualTo(12);
  }
}
