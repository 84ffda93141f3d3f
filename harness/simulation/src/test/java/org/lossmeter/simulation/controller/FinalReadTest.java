package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.ledger.DecisionCompression;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.PrimaryTimeline;
import org.lossmeter.rules.trial.RoleHistory;

class FinalReadTest {
  private final FakeTrial trial = new FakeTrial();

  @Test
  void waitsForASecondPromotionWithinTheSettleTime() {
    trial.electAt(13_000, "database-2", 2);
    trial.electAt(17_000, "database-3", 3);

    assertThat(trial.runRound().promotion().millis()).isBetween(17_000L, 17_200L);
    assertThat(trial.readNodes).containsExactly("database-3");
    assertThat(trial.getRead().startMillis()).isBetween(22_000L, 22_200L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"builtin", "external"})
  void waitsForAnElectionThatIsUnderWay(String manager) {
    FakeTrial electing = new FakeTrial("failover.manager=" + manager);
    electing.electAt(13_000, "database-2", 2);
    electing.runAt(
        15_000,
        () -> {
          electing.cluster.setReplica("database-3", 3, null);
          electing.cluster.electing = true;
        });
    electing.electAt(30_000, "database-3", 3);
    electing.runAt(30_000, () -> electing.cluster.electing = false);

    electing.runToRecording();

    assertThat(electing.readNodes).containsExactly("database-3");
  }

  @Test
  void readsAFormerPrimaryOfALowerTermAndRecordsItsSuccessor() {
    trial.electAt(13_000, "database-2", 2);
    trial.runAt(
        15_000,
        () -> {
          trial.cluster.removeNode("database-2");
          trial.cluster.setPrimary("database-1", 1, "second");
        });

    assertThat(trial.runToRecording().invalidity()).isNull();
    assertThat(trial.readNodes).containsExactly("database-1");
    assertThat(
            new PrimaryTimeline(
                    new RoleHistory(trial.getObservations().roles()), 10_000, Long.MAX_VALUE)
                .listSuccession())
        .containsExactly("database-1", "database-2", "database-1");
  }

  @Test
  void primaryThatHasNotAppliedItsLogIsNotRead() {
    trial.electAt(13_000, "database-2", 2);
    trial.cluster.preparationFailure = new IOException("the backlog remains");

    assertOutcomesRecordedWith(trial, Reason.FINAL_READ_FAILED);
    assertThat(trial.readNodes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void twoWritableNodesAreNotReadWhateverTheirTerms(long term) {
    trial.electAt(13_000, "database-2", 2);
    trial.runAt(15_000, () -> trial.cluster.setPrimary("database-1", term, "second"));

    assertOutcomesRecordedWith(trial, Reason.MULTIPLE_PRIMARIES);
    assertThat(trial.readNodes).isEmpty();
  }

  @Test
  void primaryThatReturnsWhileARequestToItHangsIsSeen() {
    trial.runAt(10_001, () -> trial.cluster.silentNodes.add("database-1"));
    trial.electAt(13_000, "database-2", 2);
    trial.runAt(
        14_000,
        () -> {
          trial.cluster.silentNodes.clear();
          trial.cluster.setPrimary("database-1", 1, "first");
        });

    assertOutcomesRecordedWith(trial, Reason.MULTIPLE_PRIMARIES);
  }

  @Test
  void repeatsAReadThatAPromotionOverlapped() {
    trial.electAt(13_000, "database-2", 2);
    trial.readListener = () -> trial.cluster.electPrimary("database-3", 3);

    trial.runToRecording();

    assertThat(trial.readNodes).containsExactly("database-2", "database-3");
    assertThat(trial.cluster.preparedNodes).isEqualTo(trial.readNodes);
    assertThat(trial.getRead().node()).isEqualTo("database-3");
  }

  @Test
  void failsIfThePrimaryRestartsDuringEveryRead() {
    trial.electAt(13_000, "database-2", 2);
    trial.readListener =
        () -> trial.cluster.setPrimary("database-2", 2, "process " + trial.readNodes.size());

    assertOutcomesRecordedWith(trial, Reason.FINAL_READ_FAILED);
  }

  /** A decision is limited to 1 MiB, and the samples are not. */
  @Test
  void decisionOfAFailedReadHoldsNoSamples() {
    trial.electAt(13_000, "database-2", 2);
    trial.readListener =
        () -> {
          throw new IllegalStateException("the table is missing");
        };
    assertOutcomesRecordedWith(trial, Reason.FINAL_READ_FAILED);

    List<String> decisions =
        trial.ledger.getDecisions().values().stream()
            .map(DecisionCompression::decompressValue)
            .map(value -> new String(value, StandardCharsets.UTF_8))
            .toList();
    assertThat(decisions).noneMatch(json -> json.contains("load_samples"));
  }

  @Test
  void failedReadNamesItsCause() {
    trial.electAt(13_000, "database-2", 2);
    trial.readListener =
        () -> {
          throw new IllegalStateException("the table is missing");
        };

    assertThat(assertOutcomesRecordedWith(trial, Reason.FINAL_READ_FAILED).detail())
        .endsWith("reading database-2 failed: the table is missing");
  }

  @Test
  void missingPrimaryOfAnAttachedClusterIsNoHarnessFailure() {
    FakeTrial attached =
        new FakeTrial(
            "database.type=postgresql",
            "database.cluster=staging",
            "failover.manager=external",
            "fault.steps=[{action: external, hook: stop, target: primary}]");
    attached.runAt(
        10_001,
        () ->
            List.of("database-1", "database-2", "database-3")
                .forEach(attached.cluster::removeNode));

    assertOutcomesRecordedWith(attached, Reason.NO_PRIMARY);
  }

  @Test
  void machineThatAnExternalStepTargetedIsNotLost() {
    FakeTrial external =
        new FakeTrial("fault.steps=[{action: external, hook: stop, target: primary}]");
    external.runAt(
        11_000,
        () -> {
          external.agent.reachable = false;
          List.of("database-1", "database-2", "database-3").forEach(external.cluster::removeNode);
        });

    assertOutcomesRecordedWith(external, Reason.NO_PRIMARY);
  }

  @Test
  void exitWithoutAStepIsAnUnplannedFault() {
    trial.electAt(13_000, "database-2", 2);
    trial.runAt(14_000, () -> trial.agent.exitedProcesses.add("database-3"));

    trial.runToRecording();

    assertThat(trial.getObservations().unplannedFaults())
        .extracting(UnplannedFault::describeFault)
        .containsExactly("database-3 exited without a fault step");
  }

  private static Invalidity assertOutcomesRecordedWith(FakeTrial trial, Reason expectedReason) {
    TrialRecord record = trial.runToRecording();
    Invalidity invalidity = Objects.requireNonNull(record.invalidity());
    assertThat(invalidity.reason()).isEqualTo(expectedReason);
    assertThat(invalidity.beforeFault()).isFalse();
    assertThat(record.seal()).isNotNull();
    assertThat(trial.streamsReplayed).isTrue();
    assertThat(trial.rowsIncluded).isFalse();
    return invalidity;
  }
}
