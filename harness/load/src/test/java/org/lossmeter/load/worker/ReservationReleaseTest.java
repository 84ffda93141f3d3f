package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.Callable;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.ledger.LedgerNodeMain;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.load.ReservationRelease;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkTable;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.SealedStream;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

class ReservationReleaseTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"missing", "truncated", "other identity", "negative mark", "stale mark"})
  void releasesNothingWithDamagedMarkFile(String damage) throws IOException {
    SimulatedWorker simulated =
        new SimulatedWorker(SimulatedWorker.createConfiguration(directory, 1));
    simulated.startLoad();
    simulated.runTicks(500);
    long wholeReservation = simulated.countUncoveredWrites(false);
    assertThat(simulated.countUncoveredWrites(true)).isLessThan(wholeReservation);

    Path file = Path.of(simulated.configuration.runtimeDirectory(), "worker-1.1.marks");
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    Files.delete(file);
    switch (damage) {
      case "truncated" -> Files.write(file, Arrays.copyOf(content.array(), content.limit() - 16));
      case "other identity" ->
          Files.write(file, content.put(content.limit() - 1, (byte) '2').array());
      case "negative mark" -> Files.write(file, content.putLong(Long.BYTES, -1).array());
      case "stale mark" -> Files.write(file, content.putLong(Long.BYTES, 1).array());
      default -> assertThat(damage).isEqualTo("missing");
    }
    assertThat(simulated.countUncoveredWrites(true)).isEqualTo(wholeReservation);
  }

  @Test
  @Timeout(60)
  void sealedLedgerIssuesExactlyWhatTerminatedWorkerSent() throws Exception {
    ProcessConfiguration configuration =
        SimulatedWorker.createConfiguration(
            directory, 1, "ledger.quorum_timeout=1m", "load.timeout=1m");
    AttemptPlan plan = configuration.plan();
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    EventLoopGroup agentGroup = EventLoops.createGroup(1, "agent");
    try (Dialer dialer = new Dialer(plan, "controller", new LinkTable())) {
      for (ProcessPlan node : plan.getProcesses(Role.LEDGER)) {
        resources.push(
            LedgerNodeMain.startServer(
                new ProcessContext(
                    SimulatedWorker.createConfiguration(directory, plan, node.name(), 1))));
      }
      LedgerSession session = LedgerSession.open(plan, dialer, 1);
      resources.push(session);
      session.awaitReady().get();
      SimulatedDatabase database = runWorkerWithoutDrain(configuration);

      ReservationRelease.releaseUnsent(configuration, dialer, agentGroup.next()).get();

      StreamReplay replay = new StreamReplay();
      for (SealedStream stream : session.seal().get().streams()) {
        session.readStream(stream, entry -> replay.acceptEntry(stream.name(), entry)).get();
      }
      IdentitySet sent = new IdentitySet();
      database
          .findLastSequences(write -> true)
          .forEach((clientId, last) -> sent.add(clientId, 1, last));
      assertThat(replay.buildOutcomes().getIdentities(Outcome.UNCOVERED)).isEqualTo(sent);
    } finally {
      EventLoops.shutDownGroup(agentGroup);
      CloseHelper.closeAll(resources);
    }
  }

  private static SimulatedDatabase runWorkerWithoutDrain(ProcessConfiguration configuration)
      throws Exception {
    SimulatedDatabase database = new SimulatedDatabase();
    EventLoopGroup group = EventLoops.createGroup(1, "worker");
    EventLoop loop = group.next();
    try (ProcessContext context = new ProcessContext(configuration)) {
      Worker worker = loop.submit(() -> Worker.start(context, database, null, loop)).get();
      Callable<Boolean> hasSentWrites =
          () -> {
            worker.startLoad(0);
            return database.writes.size() >= 300;
          };
      await().atMost(Duration.ofSeconds(40)).until(() -> loop.submit(hasSentWrites).get());
    } finally {
      EventLoops.shutDownGroup(group);
      group.terminationFuture().sync();
    }
    return database;
  }
}
