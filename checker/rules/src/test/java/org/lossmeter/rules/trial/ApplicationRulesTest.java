package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.recording.Outcome.ACKNOWLEDGED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.ApplicationRows;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.observation.LinearLog;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/** Client 1 belongs to the probe load, and client 2 to the application. */
class ApplicationRulesTest {
  private static final int APPLICATION_SLOT = 1;

  private static RoundsBuilder createBuilder(int roundCount) {
    RoundsBuilder builder = new RoundsBuilder(roundCount, 2);
    builder.applicationClientCount = 1;
    return builder;
  }

  @Test
  void writeThatARoundLackedStaysLostAlsoIfItsClientWasReplaced() {
    RoundsBuilder builder = createBuilder(2);
    IdentitySet lost = builder.sendWrites(APPLICATION_SLOT, 3, ACKNOWLEDGED);
    builder.replaceClient(APPLICATION_SLOT);
    builder.injectFault();
    builder.finishRound(builder.createRows(lost), false);
    builder.injectFault();
    TrialResult result = builder.reconcile();

    assertThat(result.rounds().get(0).lossBounds()).isEqualTo(new LossBounds(3, 3));
    assertThat(result.application().clientIds()).containsExactly(2, 4);
    assertThat(result.application().counts().lost()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"1, INCONCLUSIVE, 0", "2, ZERO_LOSS, 1"})
  void onlyAProbeNeedsALogRecordAndASingleRow(int clientId, Verdict expected, long duplicateCount) {
    RoundsBuilder builder = createBuilder(1);
    builder.injectFault();
    IdentitySet all = builder.outcomes.getIssued();
    IdentitySet write = new IdentitySet();
    write.add(clientId, 1, 1);
    RowScan state = new RowScan(all, write, List.of(), 0, all.getCardinality() + 1);
    TrialResult result =
        Reconciler.reconcile(builder.build(new ReadRows(state, RowScan.of(all.subtract(write)))));

    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.anomalies()).hasSize(clientId == 1 ? 2 : 0);
    assertThat(result.application().duplicates()).isEqualTo(duplicateCount);
  }

  @Test
  void applicationAcksAreNoEvidenceOfAFailover() {
    RoundsBuilder builder = createBuilder(1);
    builder.successorOutcome = Outcome.UNANSWERED;
    builder.injectFault();
    builder.sendWrites(APPLICATION_SLOT, 10, ACKNOWLEDGED);
    Recording recording = builder.build(builder.createRows());
    RoundRules round =
        new RoundRules(new Rounds(recording), 1, recording.trial().observations().getRound(1));

    assertThat(round.getAcks("database-2").isEmpty()).isTrue();
    assertThat(Reconciler.reconcile(recording).reasons()).contains(Reason.NO_FAILOVER);
  }

  @Test
  void roundWithoutAnApplicationAckIsNotClean() {
    RoundsBuilder builder = createBuilder(1);
    builder.injectFault();
    Recording recording = builder.build(builder.createRows());
    IdentitySet probes = new ClientSlots(1, 1).selectProbeWrites(recording.outcomes().getIssued());
    TrialResult result =
        Reconciler.reconcile(
            recording
                .withOutcomes(recording.outcomes().selectWrites(probes))
                .withState(RowScan.of(probes))
                .withLog(RowScan.of(probes)));

    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.reasonDetails().toString())
        .contains("the application payments had acknowledged 0 of its last 10 writes");
  }

  /** The application has 10 acks, and then answers {@code count} writes with {@code outcome}. */
  @ParameterizedTest
  @CsvSource({
    "REJECTED, 5, ZERO_LOSS",
    "REJECTED, 6, INCONCLUSIVE",
    "REJECTED, 100, INCONCLUSIVE",
    "UNANSWERED, 100, INCONCLUSIVE"
  })
  void applicationMustStillCommitAtTheFault(Outcome outcome, int count, Verdict expected) {
    RoundsBuilder builder = createBuilder(1);
    builder.injectFault();
    IdentitySet failed = builder.sendWrites(APPLICATION_SLOT, count, outcome);
    moveFaultMarker(builder, 20 + count, 20 + count);

    TrialResult result = builder.reconcile(failed);

    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.reasons()).isSubsetOf(Reason.INSUFFICIENT_ACKS);
  }

  /** The window lasts a second, so at most five requests follow its marker before the step. */
  @ParameterizedTest
  @CsvSource({"5, ZERO_LOSS", "20, INCONCLUSIVE"})
  void openWritesCountOnlyIfTheyWereRequestedBeforeTheStep(long windowSequence, Verdict expected) {
    RoundsBuilder builder = createBuilder(1);
    builder.injectFault();
    builder.sendWrites(APPLICATION_SLOT, 10, Outcome.UNANSWERED);
    builder.markers.removeIf(
        marker -> marker.clientId() == 2 && Marker.isWindowStep(marker.step()));
    builder.markers.add(new Marker(2, Marker.WINDOW_STEP, 0, windowSequence));
    moveFaultMarker(builder, 10, 30);

    assertThat(builder.reconcile().verdict()).isEqualTo(expected);
  }

  /** 100 clients share 5 writes/s, so only the requests of 10 clients are recent. */
  @ParameterizedTest
  @CsvSource({
    "5, 0, false, ZERO_LOSS",
    "6, 0, false, INCONCLUSIVE",
    "40, 0, false, INCONCLUSIVE",
    "40, 0, true, INCONCLUSIVE",
    "60, 10, false, ZERO_LOSS"
  })
  void recentRequestsAreCountedAcrossClients(
      int failedCount, int ackCount, boolean open, Verdict expected) {
    RoundsBuilder builder = new RoundsBuilder(1, 101);
    builder.applicationClientCount = 100;
    builder.applicationRatePerClient = 0.05;
    builder.injectFault();
    builder.markers.removeIf(marker -> marker.clientId() > 1);
    int newestSlot = failedCount + ackCount;
    for (int slot = 1; slot <= 100; slot++) {
      long sequence = slot <= newestSlot ? 21 : 20;
      if (slot <= newestSlot) {
        builder.sendWrites(slot, 1, slot <= failedCount ? Outcome.UNANSWERED : ACKNOWLEDGED);
      }
      // The window lasts a second, and so has five requests.
      long windowSequence = slot <= newestSlot - 5 ? 21 : 20;
      builder.markers.add(new Marker(slot + 1, Marker.WINDOW_STEP, 20, windowSequence));
      builder.markers.add(
          new Marker(slot + 1, Marker.REFERENCE_STEP, open ? 20 : sequence, sequence));
    }

    TrialResult result = builder.reconcile();

    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.reasons()).isSubsetOf(Reason.INSUFFICIENT_ACKS);
  }

  private static void moveFaultMarker(RoundsBuilder builder, long before, long after) {
    builder.markers.replaceAll(
        marker ->
            marker.clientId() == 2 && marker.step().equals(Marker.REFERENCE_STEP)
                ? new Marker(2, marker.step(), before, after)
                : marker);
  }

  /** The application may have retried its write, so that its row says nothing about the primary. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void onlyAProbeInALinearLogClearsAnUnreadPrimary(int slot, boolean unread) {
    RoundsBuilder builder = createBuilder(1);
    builder.linearLog = LinearLog.WITHOUT_POSITION;
    builder.roles.clear();
    builder.promoteNode(0);
    builder.successorOutcome = Outcome.UNANSWERED;
    builder.injectFault();
    builder.sendWrites(slot, 1, ACKNOWLEDGED);
    builder.promoteNode(1);
    builder.sendWrites(10, ACKNOWLEDGED);

    assertThat(builder.reconcile().reasons().contains(Reason.UNREAD_PRIMARY)).isEqualTo(unread);
  }

  @Test
  void rowWithAProbesIdentityIsCorrupt() {
    ApplicationRows rows = new ApplicationRows(new ClientSlots(1, 1));
    rows.addRow(1, 1);
    rows.addRow(2 + (1L << 32), 1);
    rows.addRow(2, 0);
    rows.addRow(4, 7);
    rows.addRow(4, 7);
    RowScan scan = rows.finishWith(RowScan.empty());

    assertThat(scan.corruptRowCount()).isEqualTo(3);
    assertThat(scan.valid().streamRanges()).containsExactly(new IdentityRange(4, 7, 7));
    assertThat(scan.duplicates()).isEqualTo(scan.valid());
  }
}
