package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.FinalLoss;
import org.lossmeter.simulation.kernel.Simulator;

/** Each kill promotes the next node after 3 s, the first at 13 s. The log is not linear. */
class PublishedFindingsTest {
  private final FakeTrial trial = FakeTrial.ofRounds(3).electAfterEachKill();

  PublishedFindingsTest() {
    trial.cluster.linearLog = null;
    trial.cluster.setPrimary("database-1", 1, "first");
    trial.rows.readsPerPrimary = 2;
    trial.roundsRecorded = true;
  }

  @Test
  void writeThatTwoIntermediatePrimariesLackCountsOnce() {
    trial.readListener =
        () -> {
          boolean intermediate = countReads() % 2 == 1;
          trial.rows.absent = new IdentitySet();
          if (intermediate) {
            trial.rows.absent.add(1, 11, 30);
          }
        };
    trial.runToRecording();

    assertThat(listRounds())
        .extracting(round -> round.lossBounds().lower())
        .containsExactly(20L, 0L, 0L);
    assertThat(listUnsealedRounds())
        .extracting(round -> round.lossBounds().lower())
        .containsExactly(20L, 0L, 0L);
  }

  @Test
  void unreadPrimaryMayHaveLackedTheAcksOfEarlierRounds() {
    trial.rows.readsPerPrimary = 3;
    trial.rows.unobservedAckSequence = 250;
    trial.agent.restoreListener =
        () -> {
          if (trial.storedRows.size() == 4) {
            loseLedger();
          }
        };
    trial.runToAbort();

    RoundFindings second = listRounds().get(1);
    assertThat(second.reasons()).contains(Reason.UNREAD_PRIMARY);
    assertThat(second.acknowledged()).isEqualTo(200);
    assertThat(second.lossBounds()).isEqualTo(new LossBounds(0, 400));
  }

  @Test
  void deposedPrimaryLosesNoWriteOfItsPausedSuccessor() {
    trial.agent.killListener = () -> {};
    trial.runAt(10_500, () -> trial.cluster.setPrimary("database-1", 1, "first"));
    trial.runAt(13_000, () -> trial.cluster.setPrimary("database-2", 2, "first"));
    trial.runAt(15_000, () -> trial.cluster.silentNodes.add("database-2"));
    trial.runAt(19_000, () -> trial.cluster.silentNodes.clear());
    trial.runAt(20_000, () -> trial.cluster.setReplica("database-1", 2, "database-2"));
    trial.readListener =
        () -> {
          trial.rows.absent = new IdentitySet();
          if (trial.readNodes.get(trial.readNodes.size() - 1).equals("database-1")) {
            trial.rows.absent.add(1, 101, 150);
          }
        };
    trial.runToRecording();

    assertThat(trial.readNodes).containsOnly("database-2");
    assertThat(listRounds().get(0).finished()).isTrue();
    assertThat(listUnsealedRounds().get(0).finished()).isTrue();
    assertThat(trial.agent.segments.listFindingsOfEachPrefix())
        .allMatch(round -> round.lostWrites().isEmpty());
  }

  @Test
  void lossIsPublishedOnlyOnceAReplacementWouldKnowItsRead() {
    trial.rows.absent.add(1, 11, 30);
    trial.runAt(13_500, () -> trial.ledger.getProcess().pause(1_500 * Simulator.MILLISECOND));
    List<RoundFindings> beforeDecision = new ArrayList<>();
    List<RoundFindings> afterDecision = new ArrayList<>();
    trial.runAt(14_900, () -> beforeDecision.addAll(listRounds()));
    trial.runAt(15_100, () -> afterDecision.addAll(listRounds()));
    trial.runToRecording();

    assertThat(beforeDecision).isEmpty();
    assertThat(afterDecision)
        .extracting(RoundFindings::lossBounds)
        .containsExactly(new LossBounds(20, 20));
  }

  @Test
  void replacementPublishesTheLossThatItsPredecessorDecided() {
    trial.rows.absent.add(1, 11, 30);
    trial.runAt(13_500, () -> trial.agent.reachable = false);
    trial.runAt(
        14_500,
        () -> {
          assertThat(trial.agent.segments.listFindingsOfEachPrefix()).isEmpty();
          trial.agent.reachable = true;
          trial.startController();
        });
    trial.runAt(14_600, this::loseLedger);
    trial.runToAbort();

    assertThat(listRounds()).extracting(round -> round.lossBounds().lower()).containsExactly(20L);
  }

  @Test
  void slowEventsDelayAKnownLossByOneSecond() {
    trial.rows.absent.add(1, 11, 30);
    trial.runAt(13_500, () -> trial.agent.eventDelayMillis = 8_000);
    trial.runAt(15_300, this::loseLedger);
    trial.runToAbort();

    assertThat(listRounds()).extracting(round -> round.lossBounds().lower()).containsExactly(20L);
  }

  @Test
  void lossOfTheFinalReadOutlastsALedgerThatFailsBeforeTheCommit() {
    FakeTrial single = createTrialWithFinalLoss();
    single.staging =
        () -> {
          single.runAt(
              single.simulator.getNowMillis() + 100,
              () -> single.ledger.awaitMajorityLoss().complete("two nodes are dead"));
          return new CompletableFuture<>();
        };

    assertThat(single.runToAbort().reason()).isEqualTo(Reason.LEDGER_MAJORITY_LOST);
    assertThat(single.agent.segments.listFindings())
        .extracting(RoundFindings::lostWrites)
        .containsExactly(List.of(new IdentityRange(1, 81, 100)));
  }

  @Test
  void lossOfTheFinalReadOutlastsAFullDiskOfTheController() {
    FakeTrial single = createTrialWithFinalLoss();
    single.writtenChecksums =
        CompletableFuture.failedFuture(new IOException("No space left on device"));

    assertThat(single.runToAbort().detail()).contains("No space left");
    assertThat(single.agent.segments.listFindings())
        .extracting(RoundFindings::lostWrites)
        .containsExactly(List.of(new IdentityRange(1, 81, 100)));
  }

  @Test
  void lossOfTheFinalReadOutlastsAReplacementWhoseReadFails() {
    FakeTrial single = createTrialWithFinalLoss();
    replaceControllerAtStaging(single, () -> single.cluster.removeNode("database-2"));

    assertThat(single.runToAbort().reason()).isEqualTo(Reason.NO_PRIMARY);
    assertThat(single.agent.segments.listFindings())
        .extracting(RoundFindings::lostWrites)
        .containsExactly(List.of(new IdentityRange(1, 81, 100)));
  }

  @ParameterizedTest
  @CsvSource({"100, false, 20", "81, false, 20", "80, true, 20", "70, true, 30"})
  void repeatedFinalReadIsValidOnlyIfItFindsThePublishedLoss(
      long storedCount, boolean valid, long lostCount) {
    FakeTrial single = createTrialWithFinalLoss();
    replaceControllerAtStaging(single, () -> single.finalState = createState(storedCount));

    Invalidity invalidity = valid ? single.runToRecording().invalidity() : single.runToAbort();

    assertThat(RoundFindings.sumLossBounds(single.agent.segments.listFindings()).lower())
        .isEqualTo(lostCount);
    assertThat(invalidity == null ? null : invalidity.detail())
        .isEqualTo(valid ? null : FinalLoss.SMALLER_LOSS.detail());
  }

  @Test
  void agentThatMissedRoundsGetsThemWithTheNextOne() {
    FakeTrial longer = FakeTrial.ofRounds(5).electAfterEachKill();
    FakeAgent ledgerAgent = longer.moveToOwnAgent("ledger-3");
    longer.roundsRecorded = true;
    longer.rows.absent.add(1, 98, 100);
    longer.runAt(12_000, () -> ledgerAgent.reachable = false);
    longer.readListener = () -> ledgerAgent.reachable |= longer.storedRows.size() >= 3;

    longer.runToRecording();

    assertThat(ledgerAgent.segments.selectUnsealed().listFindings())
        .hasSize(4)
        .isEqualTo(longer.agent.segments.selectUnsealed().listFindings());
    assertThat(ledgerAgent.segments.selectUnsealed().listFindings().get(0).lossBounds().lower())
        .isEqualTo(3);
    assertThat(ledgerAgent.segments.listFindings())
        .isEqualTo(longer.agent.segments.listFindings())
        .extracting(round -> round.lossBounds().lower())
        .containsExactly(3L, 0L, 0L, 0L, 0L);
  }

  @Test
  void machineFailureThatOnlyAReplacementSeesExplainsNoFailedRestore() {
    List<Reason> beforeTakeover = new ArrayList<>();
    trial.rows.readsPerPrimary = 1;
    trial.cluster.restoreFailure = new IOException("diverged");
    trial.staging =
        () -> {
          trial.staging = Futures::createCompleted;
          beforeTakeover.addAll(listRounds().get(0).reasons());
          trial.agent.machineFault = UnplannedFault.Kind.AGENT_RESTARTED;
          trial.runAt(trial.simulator.getNowMillis() + 100, trial::startController);
          return new CompletableFuture<>();
        };

    trial.runToRecording();

    assertThat(beforeTakeover).contains(Reason.RESTORE_FAILED);
    assertThat(listRounds().get(0).reasons()).contains(Reason.RESTORE_FAILED);
    assertThat(listUnsealedRounds().get(0).reasons()).contains(Reason.RESTORE_FAILED);
  }

  private static FakeTrial createTrialWithFinalLoss() {
    FakeTrial single = FakeTrial.ofRounds(1).electAfterEachKill();
    single.sealedOutcomes.add(1, 1, 100, Outcome.ACKNOWLEDGED, "database-1");
    single.finalState = createState(80);
    return single;
  }

  private static RowScan createState(long rowCount) {
    IdentitySet stored = new IdentitySet();
    stored.add(1, 1, rowCount);
    return RowScan.of(stored);
  }

  private static void replaceControllerAtStaging(FakeTrial single, Runnable change) {
    single.staging =
        () -> {
          single.staging = Futures::createCompleted;
          change.run();
          single.runAt(single.simulator.getNowMillis() + 100, single::startController);
          return new CompletableFuture<>();
        };
  }

  private void loseLedger() {
    trial.ledger.awaitMajorityLoss().complete("two nodes are dead");
  }

  /** A complete read may repeat a read under the same name. */
  private long countReads() {
    return trial.readRequests.stream().map(ReadRequest::name).distinct().count();
  }

  private List<RoundFindings> listRounds() {
    return trial.agent.segments.listFindings();
  }

  /** Returns what the agent would report if the final read's segment had not arrived. */
  private List<RoundFindings> listUnsealedRounds() {
    return trial.agent.segments.selectUnsealed().listFindings();
  }
}
