package org.lossmeter.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.ledger.LedgerWriter;
import org.lossmeter.ledger.protocol.Epoch;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.Message.Append;
import org.lossmeter.ledger.protocol.Message.Fenced;
import org.lossmeter.ledger.protocol.Message.Resend;
import org.lossmeter.ledger.protocol.Message.Vote;
import org.lossmeter.ledger.protocol.Network;

class StreamWriterTest implements Network, LedgerWriter.Listener {
  private static final Epoch FIRST_EPOCH = Epoch.createInitial(3, 0, 1);
  private static final Epoch SECOND_EPOCH = Epoch.createInitial(3, 0, 2);

  private final List<Message> unicasts = new ArrayList<>();
  private final List<Long> commits = new ArrayList<>();
  private final StreamWriter writer = new StreamWriter(new Membership(3, 1), "stream", this, this);
  private int fenceCount;

  @Test
  void commitsThePrefixThatAMajorityOfOneEpochHolds() {
    appendEntries(3, 10);

    writer.handleReply(0, new Vote(FIRST_EPOCH, 3), 0);
    writer.handleReply(1, new Vote(SECOND_EPOCH, 3), 0);
    writer.handleReply(1, new Vote(SECOND_EPOCH, 3), 0);
    assertThat(commits).isEmpty();
    writer.handleReply(2, new Vote(SECOND_EPOCH, 2), 0);

    assertThat(commits).containsExactly(2L);
    assertThat(writer.getBacklogBytes()).isEqualTo(10);
  }

  @Test
  void ignoresRepliesAfterTheFence() {
    appendEntries(1, 10);

    writer.handleReply(2, new Fenced(), 0);
    writer.handleReply(2, new Fenced(), 0);
    commitOnTwoNodes(1);

    assertThat(fenceCount).isEqualTo(1);
    assertThat(commits).isEmpty();
    assertThat(writer.isWritable()).isFalse();
  }

  @Test
  void signalsBackpressureAndThenRefusesEntries() {
    appendEntries(2, 1 << 20);
    assertThat(writer.isWritable()).isFalse();
    appendEntries(30, 1 << 20);
    assertThatThrownBy(() -> writer.append(new byte[1])).hasMessageContaining("uncommitted");

    commitOnTwoNodes(32);

    assertThat(writer.isWritable()).isTrue();
  }

  @Test
  void retainsOnlyABoundedSuffixForALaggingNode() {
    appendEntries(10, 1 << 20);
    commitOnTwoNodes(10);

    writer.handleReply(2, new Resend(8), 0);
    writer.handleReply(2, new Resend(9), 0);

    assertThat(unicasts).extracting(message -> ((Append) message).firstIndex()).containsExactly(9L);
  }

  private void appendEntries(int entryCount, int entryBytes) {
    Collections.nCopies(entryCount, new byte[entryBytes]).forEach(writer::append);
  }

  private void commitOnTwoNodes(long entryCount) {
    writer.handleReply(0, new Vote(FIRST_EPOCH, entryCount), 0);
    writer.handleReply(1, new Vote(FIRST_EPOCH, entryCount), 0);
  }

  @Override
  public void send(int nodeIndex, Message message) {
    unicasts.add(message);
  }

  @Override
  public void broadcast(Message message) {}

  @Override
  public void onCommit(long committedEntryCount) {
    commits.add(committedEntryCount);
  }

  @Override
  public void onFenced() {
    fenceCount++;
  }
}
