package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.load.WorkerSamples;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.recording.history.LoadSample;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.history.ProbeSample;

/** The worker schedules 1,000 writes/s, and its writes time out after 2 s. */
class AdmissionProbeTest {
  @TempDir private Path directory;
  private SimulatedWorker simulated;
  private SimulatedDatabase database;

  @BeforeEach
  void createWorker() throws IOException {
    simulated =
        new SimulatedWorker(SimulatedWorker.createConfiguration(directory, 1, "load.timeout=2s"));
    database = simulated.database;
  }

  @Test
  void steadyLoadNeedsOneProbeAndFewSamples() {
    simulated.startLoad();
    simulated.runTicks(20_000);

    assertThat(database.probeCount).isEqualTo(1);
    assertThat(listSamples().loadSamples()).hasSizeLessThan(7);
    assertThat(listSamples().loadSamples().stream().mapToLong(LoadSample::countAcks).sum())
        .isEqualTo(simulated.getStatus().acknowledged());
  }

  @Test
  void probesOnItsOpenConnectionWhileCommitsWait() {
    startLoadAndStopAcks();
    simulated.runTicks(1_500);

    assertThat(database.probeCount).isBetween(14, 16);
    assertThat(database.probeConnectionCount).isEqualTo(1);
    ProbeSample probes = listFaultProbes().get(0);
    assertThat(listFaultProbes()).hasSize(1);
    assertThat(probes.reply()).isEqualTo(ProbeReply.ADMITTED);
    assertThat(probes.outstandingWriteCount()).isPositive();
    assertThat(probes.endMillis() - probes.sentMillis()).isBetween(1_200L, 1_400L);
  }

  @Test
  void writesWithWithheldRepliesAreNotOutstanding() {
    startLoadAndStopAcks();
    simulated.runTicks(500);
    database.connections.forEach(connection -> connection.stalled = true);
    simulated.runTicks(500);

    assertThat(listFaultProbes())
        .last()
        .extracting(ProbeSample::outstandingWriteCount)
        .isEqualTo(0L);
  }

  /** The network drops the replies on the load's connections, but not those to the probe. */
  @Test
  void connectionThatDropsRepliesIsNoEvidenceOfLoad() {
    database.probeResult =
        CompletableFuture.completedFuture(
            new AdmissionProbe.Result(ProbeReply.ADMITTED, null, /* replicaWait= */ true));
    startLoadAndStopAcks();
    simulated.runTicks(1_000);

    ProbeSample probes = listFaultProbes().get(0);
    assertThat(probes.replicaWait()).isTrue();
    KnownIssue.expectStatedLimit(
        "probe-misses-partial-stall",
        "expected: 0L",
        () -> assertThat(probes.outstandingWriteCount()).isZero());
  }

  @Test
  void lateReplyShowsAdmissionOnlyAtItsArrival() {
    startLoadAndStopAcks();
    database.probeResult = new CompletableFuture<>();
    simulated.runTicks(1_500);
    database.probeResult.complete(new AdmissionProbe.Result(ProbeReply.ADMITTED));

    long nowMillis = simulated.getNowMillis();
    assertThat(database.probeCount).isEqualTo(2);
    assertThat(listFaultProbes())
        .extracting(
            ProbeSample::reply, probe -> probe.sentMillis() == nowMillis, ProbeSample::endMillis)
        .containsExactly(
            tuple(ProbeReply.SILENT, false, nowMillis),
            tuple(ProbeReply.ADMITTED, true, nowMillis));
  }

  @Test
  void silentProbeIsReplacedOnlyAfterTheLoadHasReconnected() {
    startLoadAndStopAcks();
    database.probeResult = new CompletableFuture<>();
    simulated.runTicks(5_000);
    assertThat(database.probeConnectionCount).isEqualTo(1);

    database.finishCloses();
    simulated.runTicks(500);
    assertThat(database.probeConnectionCount).isEqualTo(2);
  }

  @Test
  void probeThatARouterSendsElsewhereShowsNoOutstandingWrite() {
    database.proxiedNode = Optional.of("database-2");
    startLoadAndStopAcks();
    database.probeResult =
        CompletableFuture.completedFuture(
            new AdmissionProbe.Result(ProbeReply.ADMITTED, "database-3"));
    simulated.runTicks(1_000);

    assertThat(listFaultProbes())
        .extracting(ProbeSample::node, ProbeSample::outstandingWriteCount)
        .containsExactly(tuple("database-3", 0L));
  }

  @Test
  void setupNamesAMissingGrant() {
    database.probeResult =
        CompletableFuture.failedFuture(new PermanentSetupException("the user needs LPUSHX"));
    simulated.runTicks(500);

    assertThat(simulated.getStatus().state()).isEqualTo(WorkerStatus.State.CONNECTING);
    assertThat(simulated.getStatus().setupFailure()).contains("database-1", "needs LPUSHX");
  }

  @Test
  void pauseOfTheWorkerIsASampleWithoutAcks() {
    simulated.startLoad();
    simulated.runTicks(1_000);
    simulated.advanceClock(3_000);
    simulated.runTicks(1_000);

    assertThat(listSamples().loadSamples())
        .filteredOn(sample -> sample.countDropped() > 0)
        .singleElement()
        .satisfies(
            sample -> {
              assertThat(sample.endMillis() - sample.startMillis()).isBetween(2_700L, 2_800L);
              assertThat(sample.offered() + sample.countAcks()).isZero();
            });
  }

  private void startLoadAndStopAcks() {
    simulated.startLoad();
    simulated.runTicks(1_000);
    simulated.databaseReplies = false;
  }

  private WorkerSamples listSamples() {
    return simulated.worker.listSamples(60_000, true).join();
  }

  private List<ProbeSample> listFaultProbes() {
    return listSamples().probeSamples().stream().filter(probe -> probe.sentMillis() > 500).toList();
  }
}
