package org.lossmeter.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.ledger.LedgerCluster.awaitResult;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.ledger.network.LedgerServer;
import org.lossmeter.ledger.protocol.Limits;
import org.lossmeter.ledger.protocol.NodeState;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.SealedStream;
import org.lossmeter.storage.FileStorage;

/** Exercises the public API over real sockets and files. */
class LedgerSocketTest {
  @TempDir Path directory;
  private LedgerCluster cluster;

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void sealsCommittedEntriesWhileAMinorityNeverStarts(int nodeCount) throws IOException {
    startCluster(nodeCount, IntStream.rangeClosed(1, nodeCount / 2 + 1).toArray());
    IntStream.range(0, 20)
        .mapToObj(index -> cluster.openWriter("stream-" + index).appendEntries(100, 64))
        .toList()
        .forEach(LedgerCluster::awaitResult);

    SealEvidence seal = sealAndVerify();

    assertThat(seal.streams()).hasSize(20).allMatch(stream -> stream.entryCount() == 100);
    assertThat(seal.epoch()).isEqualTo(1);
  }

  @Test
  void keepsEverythingWhenEachDiskIsDamagedInTurnWithoutAController() throws IOException {
    startCluster(3, 1, 2, 3);
    try (LedgerSession session = cluster.openSession()) {
      awaitResult(session.decide("phase", new byte[] {7}));
    }
    NumberedStream stream = cluster.openWriter("stream");
    for (int number = 1; number <= 3; number++) {
      awaitResult(stream.appendEntries(1_000, 1_000));
      cluster.stopNodes(number);
      damageFile(number);
      awaitResult(stream.appendEntries(2_000, 1_000));
      cluster.startNodes(number);
      cluster.awaitInService(number);
    }

    SealEvidence seal = sealAndVerify();

    assertThat(seal.streams()).extracting(SealedStream::entryCount).containsExactly(9_000L);
    assertThat(seal.epoch()).isEqualTo(4);
    assertThat(awaitResult(cluster.openSession().recoverDecisions())).containsOnlyKeys("phase");
  }

  @Test
  void keepsEverythingWhenEachNodeIsReplacedWhileItsFormerProcessRuns() throws IOException {
    startCluster(3, 1, 2, 3);
    cluster.awaitInService(1, 2, 3);
    LedgerSession session = cluster.openSession();
    awaitResult(session.decide("phase", new byte[] {7}));
    NumberedStream stream = cluster.openWriter("stream");
    for (int number = 1; number <= 3; number++) {
      awaitResult(stream.appendEntries(2_000, 1_000));
      LedgerServer former = cluster.replaceNode(number);
      awaitResult(stream.appendEntries(1_000, 1_000));
      cluster.awaitInService(number);
      await().atMost(LedgerCluster.TIMEOUT).until(() -> former.getState() == NodeState.REPLACED);
    }

    assertThat(awaitResult(session.decide("phase", new byte[] {8}))).containsExactly(7);
    SealEvidence seal = sealAndVerify();
    assertThat(seal.streams()).extracting(SealedStream::entryCount).containsExactly(9_000L);
    assertThat(seal.epoch()).isEqualTo(4);
    assertThat(awaitResult(cluster.openSession().recoverDecisions())).containsOnlyKeys("phase");
  }

  @Test
  void readsACommittedRangeWithoutFencingItsWriter() throws IOException {
    startCluster(3, 1, 2);
    NumberedStream stream = cluster.openWriter("stream");
    awaitResult(stream.appendEntries(10, 8));
    List<Long> indexes = new ArrayList<>();

    awaitResult(
        cluster
            .openSession()
            .readCommitted("stream", 4, 7, entry -> indexes.add(ByteBuffer.wrap(entry).getLong())));
    awaitResult(stream.appendEntries(5, 8));

    assertThat(indexes).containsExactly(4L, 5L, 6L);
    assertThat(sealAndVerify().streams()).extracting(SealedStream::entryCount).containsExactly(15L);
  }

  @Test
  void measuresAnEndedStreamOnAnotherMajorityThanItsWriterUsed() throws IOException {
    startCluster(3, 1, 2, 3);
    awaitResult(cluster.openWriter("live").appendEntries(3, 8));
    cluster.awaitInService(3);
    cluster.stopNodes(3);
    awaitResult(cluster.openWriter("ended").appendEntries(10, 8));
    cluster.startNodes(3);
    cluster.awaitInService(3);
    cluster.stopNodes(1);

    assertThat(awaitResult(cluster.openSession().measureEndedStreams("ended"::equals)))
        .isEqualTo(Map.of("ended", 10L));
  }

  @Test
  void fencesAStreamThatIsOpenedAfterTheSeal() throws IOException {
    startCluster(3, 1, 2, 3);
    assertThat(sealAndVerify().streams()).isEmpty();

    NumberedStream stream = cluster.openWriter("late");
    CompletableFuture<Void> commit = stream.appendEntries(1, 8);

    awaitResult(stream.awaitFence());
    assertThat(commit).isNotDone();
  }

  @Test
  void givesAReplacementTheSameSealAndDecisions() throws IOException {
    startCluster(3, 1, 2, 3);
    awaitResult(cluster.openWriter("stream").appendEntries(3, Limits.MAX_VALUE_BYTES));
    LedgerSession first = cluster.openSession();
    SealEvidence expectedSeal = awaitResult(first.seal());
    byte[] expectedValue = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(expectedValue);
    awaitResult(first.decide("digest", expectedValue));

    assertThat(sealAndVerify()).isEqualTo(expectedSeal);
    assertThat(awaitResult(cluster.openSession().decide("digest", new byte[1])))
        .isEqualTo(expectedValue);
    assertThatThrownBy(() -> awaitResult(first.decide("other", new byte[1])))
        .hasCauseInstanceOf(SupersededException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsMajorityLossWhetherOrNotTheNodesReturnIntact(boolean restart) throws IOException {
    cluster = new LedgerCluster(directory, 3, /* quorumTimeoutSeconds= */ 2);
    cluster.startNodes(1, 2, 3);
    cluster.awaitInService(1, 2, 3);
    cluster.stopNodes(1, 2);
    if (restart) {
      cluster.startNodes(1, 2);
    }
    LedgerSession session = cluster.openSession();

    assertThatThrownBy(() -> awaitResult(session.seal()))
        .hasCauseInstanceOf(MajorityLostException.class);
    assertThat(awaitResult(session.awaitMajorityLoss()))
        .contains(restart ? "ledger-2 has restarted" : "ledger-2 refuses connections");
  }

  @Test
  void probeConfirmsAMajorityOnlyUntilItsFirstGap() throws IOException {
    startCluster(3, 1, 2, 3);
    LedgerSession session = cluster.openSession();
    awaitResult(session.awaitReady());

    assertThat(cluster.probeMajority(LedgerCluster.TIMEOUT)).isTrue();
    assertThat(awaitResult(session.decide("key", new byte[] {1}))).containsExactly(1);

    cluster.stopNodes(1, 2);
    cluster.startNodes(1, 2);
    assertThat(cluster.probeMajority(Duration.ofSeconds(1))).isFalse();
  }

  @Test
  void snapshotHasEveryCommittedEntryAndDisturbsNoWriter() throws IOException {
    startCluster(3, 1, 2);
    LedgerSession session = cluster.openSession();
    NumberedStream stream = cluster.openWriter("stream");
    awaitResult(stream.appendEntries(1_000, 64));
    awaitResult(cluster.openWriter("other").appendEntries(10, 64));
    cluster.startNodes(3);

    assertThat(cluster.readSnapshot("stream", LedgerCluster.TIMEOUT))
        .isEqualTo(new LedgerCluster.Snapshot(LongStream.range(0, 1_000).boxed().toList(), true));

    awaitResult(stream.appendEntries(1, 64));
    assertThat(awaitResult(session.decide("key", new byte[] {1}))).containsExactly(1);
  }

  @Test
  void snapshotWithoutAMajorityHasTheSurvivorsEntriesAndIsIncomplete() throws IOException {
    startCluster(3, 1, 2);
    awaitResult(cluster.openSession().awaitReady());
    awaitResult(cluster.openWriter("stream").appendEntries(10, 64));

    cluster.stopNodes(2);
    assertThat(cluster.readSnapshot("stream", Duration.ofSeconds(5)))
        .isEqualTo(new LedgerCluster.Snapshot(LongStream.range(0, 10).boxed().toList(), false));

    cluster.stopNodes(1);
    assertThat(cluster.readSnapshot("stream", Duration.ofSeconds(1)))
        .isEqualTo(new LedgerCluster.Snapshot(List.of(), false));
  }

  @Test
  void probeCountsNoExcludedNode() throws IOException {
    startCluster(3, 1, 2);
    awaitResult(cluster.openSession().awaitReady());

    assertThat(cluster.probeMajority(LedgerCluster.TIMEOUT, "ledger-3")).isTrue();
    assertThat(cluster.probeMajority(Duration.ofSeconds(1), "ledger-2")).isFalse();
  }

  /** A close that fails would halt the node's host, and with it the nodes of other attempts. */
  @Test
  @Tag("extended")
  void closeOutlastsAStalledDisk() throws Exception {
    startCluster(3, 1, 2);
    ProcessContext context = cluster.createContext(3);
    StalledStorage storage =
        new StalledStorage(
            FileStorage.open(cluster.getDataDirectory(3), directory.resolve("runtime-3")));
    LedgerServer server = new LedgerServer(context, storage.getStorage());
    storage.stallSyncs();
    cluster.openWriter("stream").appendEntries(100, 64);
    awaitResult(storage.stalledSync);

    CompletableFuture<Void> close = CompletableFuture.runAsync(() -> Uncheck.run(server::close));

    try {
      assertThatThrownBy(() -> close.get(11, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
    } finally {
      storage.resumeSyncs();
    }
    awaitResult(close);
  }

  @Test
  void failsOnlyTheOperationThatGotBadInput() throws IOException {
    startCluster(3, 1, 2, 3);
    awaitResult(cluster.openWriter("stream").appendEntries(2, 8));
    LedgerSession session = cluster.openSession();

    assertThatThrownBy(
            () -> awaitResult(session.decide("key", new byte[Limits.MAX_VALUE_BYTES + 1])))
        .hasMessageContaining("the limit is 1048576");
    assertThatThrownBy(
            () -> awaitResult(session.readStream(new SealedStream("stream", 2, "0"), entry -> {})))
        .hasMessageContaining("Digest mismatch");
    assertThat(awaitResult(session.decide("key", new byte[] {1}))).containsExactly(1);
  }

  @Test
  void failsPendingOperationsWhenClosed() throws IOException {
    cluster = new LedgerCluster(directory, 3, /* quorumTimeoutSeconds= */ 2);
    cluster.startNodes(1);
    LedgerSession session = cluster.openSession();
    CompletableFuture<Void> ready = session.awaitReady();

    session.close();

    assertThatThrownBy(() -> awaitResult(ready)).hasMessageContaining("closed");
  }

  private void startCluster(int nodeCount, int... startedNumbers) throws IOException {
    cluster = new LedgerCluster(directory, nodeCount, /* quorumTimeoutSeconds= */ 20);
    cluster.startNodes(startedNumbers);
    cluster.awaitInService(startedNumbers);
  }

  /** Node 1 gets an empty disk, node 2 an old one and node 3 a corrupt one. */
  private void damageFile(int number) throws IOException {
    Path file = cluster.getFile(number);
    byte[] content = Files.readAllBytes(file);
    switch (number) {
      case 1 -> Files.delete(file);
      case 2 -> Files.write(file, Arrays.copyOf(content, content.length / 2));
      default -> {
        content[content.length / 2] ^= 1;
        Files.write(file, content);
      }
    }
  }

  private SealEvidence sealAndVerify() {
    LedgerSession session = cluster.openSession();
    SealEvidence seal = awaitResult(session.seal());
    NumberedStream.verifyStreams(session, seal);
    return seal;
  }
}
