package org.lossmeter.adapters.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapters.testkit.RecordingListener;

class RespWriteConnectionTest {
  private static final List<List<String>> SETUP = List.of(List.of("AUTH", "token"));
  private static final String HANDSHAKE_REPLIES = "+OK\r\n$21\r\nrole:master\r\nterm:1\r\n\r\n";

  private final RecordingListener listener = new RecordingListener();
  private EmbeddedChannel channel;
  private boolean drained = true;

  @Property(seed = "1")
  void shouldClassifyRepliesSplitAtAnyByte(@ForAll @IntRange(min = 1, max = 60) int chunkBytes) {
    listener.getCalls().clear();
    WriteConnection connection = openConnection(RespDialect.withoutConfirmation(SETUP));
    sendWrites(connection, 5);
    String replies = ":1\r\n-ERR ambiguous\r\n-BUSY\r\n-READONLY replica\r\n:22\r\n";

    for (int start = 0; start < replies.length(); start += chunkBytes) {
      receiveText(replies.substring(start, Math.min(replies.length(), start + chunkBytes)));
    }

    assertThat(listener.getCalls())
        .containsExactly(
            "ACKNOWLEDGED", "UNANSWERED", "REJECTED", "REJECTED", "ACKNOWLEDGED", "closed");
  }

  @Test
  void shouldAcknowledgeOnlyTheWritesThatAConfirmationCovers() {
    WriteConnection connection =
        openConnection(new RespDialect(SETUP, List.of("WAIT", "2", "100"), 2, "prefix:"));
    sendWrites(connection, 2);
    sendWrites(connection, 1);
    assertThat(connection.getQueuedWriteCount()).as("writes behind a confirmation").isEqualTo(1);

    receiveText(":7\r\n-OOM\r\n:2\r\n");
    sendWrites(connection, 1);
    receiveText(":8\r\n:1\r\n");
    receiveText(":9\r\n");
    connection.close();
    channel.runPendingTasks();

    assertThat(listener.getCalls())
        .containsExactly("ACKNOWLEDGED", "REJECTED", "UNANSWERED", "closed");
  }

  @Test
  void shouldRejectWritesThatTheServerHasNoResourcesFor() {
    sendWrites(openConnection(RespDialect.withoutConfirmation(SETUP)), 3);

    receiveText("-OOM\r\n-NOREPLICAS too few\r\n-MISCONF\r\n");

    assertThat(listener.getCalls()).containsExactly("REJECTED", "REJECTED", "REJECTED");
  }

  @Test
  void shouldRequireBothCountsOfAnFsyncConfirmation() {
    WriteConnection connection =
        openConnection(new RespDialect(SETUP, List.of("WAITAOF", "1", "2", "0"), 2, ""));
    for (String counts : List.of(":0\r\n:2\r\n", ":1\r\n:1\r\n", ":1\r\n:2\r\n")) {
      sendWrites(connection, 1);
      receiveText(":7\r\n*2\r\n" + counts);
    }
    assertThat(listener.getCalls()).containsExactly("UNANSWERED", "UNANSWERED", "ACKNOWLEDGED");
  }

  @Test
  void shouldCountOnlyTheWritesThatHaveNotReachedTheSocketAsQueued() {
    WriteConnection connection = openConnection(RespDialect.withoutConfirmation(SETUP));
    sendWrites(connection, 3);
    connection.send(new byte[1], 1, new byte[1], 1);

    assertThat(connection.getQueuedWriteCount()).isEqualTo(1);
    connection.flush();
    assertThat(connection.getQueuedWriteCount()).isZero();
  }

  @Test
  void shouldReportTheWritesAfterAnUnexpectedReplyAsUncovered() {
    sendWrites(openConnection(RespDialect.withoutConfirmation(SETUP)), 3);

    receiveText(":1\r\n+OK\r\n:2\r\n");

    assertThat(listener.getCalls())
        .containsExactly("ACKNOWLEDGED", "UNCOVERED", "UNCOVERED", "closed");
  }

  @Test
  void shouldReportTransmittedWritesAsUncoveredIfTheSocketWasNotDrained() {
    drained = false;
    WriteConnection connection = openConnection(RespDialect.withoutConfirmation(SETUP));
    sendWrites(connection, 2);
    connection.send(new byte[1], 1, new byte[1], 1);
    receiveText(":1\r\n");

    connection.close();
    channel.runPendingTasks();

    assertThat(listener.getCalls()).containsExactly("ACKNOWLEDGED", "UNCOVERED", "closed");
  }

  @Test
  void shouldCloseACancelledConnectionWithoutCallingTheListener() {
    startConnection(RespDialect.withoutConfirmation(SETUP)).cancel(false);

    assertThat(channel.isOpen()).isFalse();
    assertThat(listener.getCalls()).isEmpty();
  }

  @Test
  void shouldQueryTheCurrentTermUntilTheNodeIsDemoted() {
    WriteConnection connection = openConnection(RespDialect.withoutConfirmation(SETUP));

    CompletableFuture<String> reelected = connection.queryOriginTerm();
    receiveText("$21\r\nrole:master\r\nterm:2\r\n\r\n");
    CompletableFuture<String> demoted = connection.queryOriginTerm();
    receiveText("$20\r\nrole:slave\r\nterm:2\r\n\r\n");
    channel.runPendingTasks();

    assertThat(reelected).isCompletedWithValue("2");
    assertThat(demoted).isCompletedExceptionally();
    assertThat(connection.queryOriginTerm()).isCompletedExceptionally();
  }

  private CompletableFuture<WriteConnection> startConnection(RespDialect dialect) {
    return RespWriteConnection.connect(
        (handler, delivery) -> {
          if (drained) {
            delivery.markDrained();
          }
          channel = new EmbeddedChannel(handler);
          return channel.newSucceededFuture();
        },
        dialect,
        null,
        listener);
  }

  private WriteConnection openConnection(RespDialect dialect) {
    CompletableFuture<WriteConnection> connection = startConnection(dialect);
    receiveText(HANDSHAKE_REPLIES);
    assertThat(connection).isCompleted();
    return connection.join();
  }

  private void receiveText(String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
  }

  private static void sendWrites(WriteConnection connection, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      connection.send(new byte[1], 1, new byte[1], 1);
    }
    connection.flush();
  }
}
